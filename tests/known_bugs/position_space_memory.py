"""Six searches of 224 distinct pieces on 32x32 cells must not take a node beyond --memory.

--control has one search.
"""

import json

import harness

MEMORY_MEBIBYTES = 64
SIDE = 32
PIECE_COUNT = 224


def format_puzzle(wall_index):
    cells = [f"p{index}" if index < PIECE_COUNT else "." for index in range(SIDE * SIDE)]
    cells[wall_index] = "#"
    start = [cells[index : index + SIDE] for index in range(0, len(cells), SIDE)]
    return json.dumps({"metric": "push", "distinct": True, "start": start})


def check_promise(arguments):
    cluster = harness.Cluster([f"{MEMORY_MEBIBYTES}MiB"], thread_count=2)
    jobs = [
        cluster.submit_job(0, format_puzzle(wall_index=-1 - index), max_seconds=2)
        for index in range(1 if arguments.control else 6)
    ]
    for job in jobs:
        state = cluster.get_job(0, job["id"], wait=60).get("state")
        harness.require_condition(state == "failed", f"a job with max_seconds=2 has {state=}")
    peak = cluster.get_peak_rss_mebibytes(0)
    return peak > MEMORY_MEBIBYTES, f"peak RSS {peak:.0f} of {MEMORY_MEBIBYTES} MiB"


harness.run_case(check_promise)
