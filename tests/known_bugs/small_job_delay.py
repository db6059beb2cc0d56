"""A job of 838 positions must not wait for 80 earlier large jobs. --control submits three."""

import time

import rig

TIMEOUT_SECONDS = 2


def check_promise(arguments):
    cluster = rig.Cluster(["2GiB"] * 3, thread_count=2)
    for _ in range(3 if arguments.control else 80):
        cluster.submit_job(0, rig.read_workload("sliding-step-40g"), representation="positions")
    time.sleep(5)
    state = cluster.submit_job(0, rig.read_workload("small-parking"), wait=TIMEOUT_SECONDS)["state"]
    return state not in rig.ENDED_STATES, f"the small job is {state} after {TIMEOUT_SECONDS} s"


rig.run_case(check_promise)
