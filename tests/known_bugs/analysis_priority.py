"""A high-priority analysis must not wait for the end of a low-priority search."""

import time

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["128MiB"] * 3)
    if not arguments.control:
        cluster.submit_job(0, rig.read_workload("sliding-step-40g"), priority="low")
        time.sleep(12)
    text = rig.read_workload("sliding-slide-30m")
    state = cluster.submit_job(0, text, analyze="true", priority="high", wait=40)["state"]
    rig.require_condition(state in ("queued", "complete"), f"the job has {state=}")
    return state == "queued", f"the analysis is {state}"


rig.run_case(check_promise)
