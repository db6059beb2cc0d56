"""A job of few positions must not wait for two jobs of its size class that wait for a share.

The last job stops at max_positions. --control omits the two jobs.
"""

import time

import harness

TIMEOUT_SECONDS = 10


def check_promise(arguments):
    cluster = harness.Cluster(["64MiB"])
    long_puzzle = harness.read_workload("sliding-step-40g")
    cluster.submit_job(0, long_puzzle, priority="high", representation="positions")
    time.sleep(1)
    for _ in range(10):
        cluster.submit_job(0, harness.read_workload("sliding-step-100m"))
    puzzle = harness.read_workload("sliding-slide-30m")
    for _ in range(0 if arguments.control else 2):
        cluster.submit_job(0, puzzle)
    time.sleep(5)
    state = cluster.submit_job(0, puzzle, max_positions=1000, wait=TIMEOUT_SECONDS)["state"]
    return state not in harness.ENDED_STATES, f"the small job is {state} after {TIMEOUT_SECONDS} s"


harness.run_case(check_promise)
