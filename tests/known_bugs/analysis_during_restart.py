"""An analysis must not fail while the only node that can hold it restarts."""

import time

from rig import Cluster, run_case

LOT = {"kind": "parking", "target": "A", "start": [label * 2 + "." * 10 for label in "ABCDEFG"]}


def check_promise(arguments):
    cluster = Cluster(["1GiB", "64MiB", "64MiB"])
    job_id = cluster.submit_job(0, LOT, analyze="true")["id"]
    if not arguments.control:
        cluster.kill_nodes([0])
        time.sleep(12)
        cluster.start_nodes([0])
    job = cluster.get_job(1, job_id, wait=60)
    return job["state"] == "failed", f"the job is {job['state']}: {job.get('error')}"


run_case(check_promise)
