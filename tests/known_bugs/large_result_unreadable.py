"""Every node must be able to return a complete job.

A node of 1 GiB solves a puzzle of about 30,000 moves with labels of 64 characters, and a node of
128 MiB reads the job. With --case solve, `solve` gets such a puzzle between two small ones.
--control uses labels of 4 characters.
"""

import json
import os
import subprocess

import rig


def create_ring_puzzle(label_length, column_count=30, lane_count=8):
    ring = []
    for lane in range(lane_count):
        cells = [(2 * lane, column) for column in range(2, column_count)][:: -1 if lane % 2 else 1]
        ring += cells + [(2 * lane + 1, cells[-1][1])] * (lane + 1 < lane_count)
    last_row = 2 * lane_count - 2
    ring += [(last_row, 1)] + [(row, 0) for row in range(last_row, -1, -1)] + [(0, 1)]

    def format_grid(pieces):
        symbols = dict.fromkeys(ring, ".")
        symbols |= {cell: f"p{index}".ljust(label_length, "x") for index, cell in enumerate(pieces)}
        return [
            " ".join(symbols.get((row, column), "#") for column in range(column_count))
            for row in range(last_row + 1)
        ]

    start, goal = format_grid(ring[:-1]), format_grid([ring[len(ring) // 2]])
    return json.dumps({"metric": "step", "start": start, "goal": goal})


def check_pack(label_length):
    directory = rig.write_puzzle(json.loads(create_ring_puzzle(label_length, lane_count=6))).parent
    for name in ("a", "z"):
        (directory / f"{name}.toml").write_text(rig.read_workload("small-tokens"))
    command = [
        os.environ["NEROLI_BINARY"],
        "solve",
        directory,
        "--json",
        "--threads",
        "1",
        "--memory",
        "64MiB",
    ]
    try:
        output = subprocess.run(command, capture_output=True, timeout=30).stdout
    except subprocess.TimeoutExpired as error:
        output = error.stdout or b""
    result_count = output.count(b'"optimal_moves"')
    return result_count == 1, f"within 30 s, solve prints {result_count=} of 3"


def check_promise(arguments):
    label_length = 4 if arguments.control else 64
    if arguments.case == "solve":
        return check_pack(label_length)
    cluster = rig.Cluster(["1GiB", "1GiB", "128MiB"])
    job = cluster.submit_job(0, create_ring_puzzle(label_length), wait=60)
    rig.require_condition(job["state"] == "complete", f"the job is {job['state']}")
    status, reply = cluster.send_request(2, "GET", f"/v1/jobs/{job['id']}")
    is_violated = "cannot free" in str(reply.get("error"))
    return is_violated, f"the complete job gets {status=}: {reply.get('error')}"


rig.run_case(check_promise, case="read")
