"""A short, high-priority analysis must start while low-priority ones keep arriving.

--control submits none of those.
"""

import json
import time

import rig

PUZZLE = {
    "start": ["AA.BB", "AACBD", "EFGHI", ".FFHH", "JJKLL", "MMKNO"],
    "goal": ["....."] * 4 + ["...AA"] * 2,
}


def check_promise(arguments):
    cluster = rig.Cluster(["2GiB"])

    def submit_analysis(text, priority):
        return cluster.submit_job(0, text, analyze="true", force="true", priority=priority)["id"]

    low_ids = [
        submit_analysis(json.dumps(PUZZLE), "low") for _ in range(0 if arguments.control else 3)
    ]
    time.sleep(3)
    job_id = submit_analysis(rig.read_workload("small-over-128-bits"), "high")
    deadline = time.monotonic() + 40
    while (
        state := cluster.get_job(0, job_id, wait=0.2)["state"]
    ) not in rig.ENDED_STATES and time.monotonic() < deadline:
        for index, low_id in enumerate(low_ids):
            if cluster.get_job(0, low_id)["state"] in rig.ENDED_STATES:
                low_ids[index] = submit_analysis(json.dumps(PUZZLE), "low")
    return state == "queued", f"the analysis is {state}"


rig.run_case(check_promise)
