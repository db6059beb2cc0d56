"""A high-priority analysis must not wait for the end of a low-priority search."""

import time

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["128MiB"] * 3)
    if not arguments.control:
        cluster.submit_job(0, harness.read_workload("sliding-step-40g"), priority="low")
        time.sleep(12)
    text = harness.read_workload("sliding-slide-30m")
    state = cluster.submit_job(0, text, analyze="true", priority="high", wait=40)["state"]
    harness.require_condition(state in ("queued", "complete"), f"the job has {state=}")
    return state == "queued", f"the analysis is {state}"


harness.run_case(check_promise)
