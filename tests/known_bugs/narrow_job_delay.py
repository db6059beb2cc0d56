"""A job of few positions must not wait for 60 earlier large jobs, whatever its forecast.

The 15-puzzle is one move from its goal. --control submits three large jobs.
"""

import json
import time

import harness

TIMEOUT_SECONDS = 10
PUZZLE = {
    "distinct": True,
    "start": ["ABCD", "EFGH", "IJKL", "MN.O"],
    "goal": ["ABCD", "EFGH", "IJKL", "MNO."],
}


def check_promise(arguments):
    cluster = harness.Cluster(["128MiB"])
    for _ in range(3 if arguments.control else 60):
        cluster.submit_job(0, harness.read_workload("sliding-step-40g"))
    time.sleep(5)
    job = cluster.submit_job(0, json.dumps(PUZZLE), solution_only="true", wait=TIMEOUT_SECONDS)
    state = job["state"]
    return state not in harness.ENDED_STATES, f"the small job is {state} after {TIMEOUT_SECONDS} s"


harness.run_case(check_promise)
