"""A job of 838 positions must not wait for 60 earlier large jobs. --control submits three."""

import time

import rig

TIMEOUT_SECONDS = 10


def check_promise(arguments):
    cluster = rig.Cluster(["128MiB"])
    for _ in range(3 if arguments.control else 60):
        cluster.submit_job(0, rig.read_workload("sliding-step-40g"))
    time.sleep(5)
    state = cluster.submit_job(0, rig.read_workload("small-parking"), wait=TIMEOUT_SECONDS)["state"]
    return state not in rig.ENDED_STATES, f"the small job is {state} after {TIMEOUT_SECONDS} s"


rig.run_case(check_promise)
