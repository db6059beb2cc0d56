"""A job with forced matrices must search before it fails for its max_seconds.

The tables of another job fill the nodes' table budget. --control gives the nodes 1 GiB.
"""

import json
import tomllib

import rig


def create_puzzle(index):
    """Returns the workload with other labels, so that the jobs share no tables."""
    puzzle = tomllib.loads(rig.read_workload("sliding-step-40g"))
    for field in ("start", "goal"):
        puzzle[field] = [
            " ".join(f"{cell}{index}" if cell.isalpha() else cell for cell in row)
            for row in puzzle[field].split()
        ]
    return json.dumps(puzzle)


def check_promise(arguments):
    cluster = rig.Cluster(["1GiB" if arguments.control else "384MiB"] * 3)
    first_id = cluster.submit_job(0, create_puzzle(0), representation="matrices")["id"]
    rig.require_condition(
        rig.wait_until(lambda: cluster.get_depth(0, first_id) >= 10, 60), "no progress"
    )
    job = cluster.submit_job(0, create_puzzle(1), representation="matrices", max_seconds=4, wait=60)
    depth = cluster.get_depth(0, job["id"])
    is_violated = "max_seconds" in job.get("error", "") and depth == 0
    return is_violated, f"the job is {job['state']} at {depth=}: {job.get('error')}"


rig.run_case(check_promise)
