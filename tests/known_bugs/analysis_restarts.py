"""An analysis must end although later searches keep arriving, with idle gaps between them.

Alone, it fails for lack of memory within seconds. --control submits no other job.
"""

import json
import time

import rig

PUZZLE = {
    "start": ["AABCC", "AABDE", "FGHIE", "JGGI.", ".KKLM", "NNOLL"],
    "goal": ["....."] * 4 + ["...AA"] * 2,
}


def check_promise(arguments):
    cluster = rig.Cluster(["96MiB"], thread_count=2)
    other_text = rig.read_workload("sliding-slide-30m")
    job_id = cluster.submit_job(0, json.dumps(PUZZLE), analyze="true", priority="high")["id"]
    deadline, complete_count = time.monotonic() + 40, 0
    while time.monotonic() < deadline:
        state = cluster.get_job(0, job_id, wait=1)["state"]
        if state in rig.ENDED_STATES:
            return False, f"the analysis has {state=}"
        if not arguments.control:
            job = cluster.submit_job(0, other_text, force="true", priority="low", wait=30)
            complete_count += job["state"] == "complete"
    return True, f"the analysis has not ended, while {complete_count} later jobs completed"


rig.run_case(check_promise)
