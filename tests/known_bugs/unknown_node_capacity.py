"""An analysis that no node can hold must fail, also if the cluster has started without one node.

--control keeps one node running, which remembers the greatest memory capacity.
"""

import time

from harness import Cluster, require_condition, run_case, wait_until

LOT = {"kind": "parking", "target": "A", "start": [label * 2 + "." * 10 for label in "ABCDEFG"]}


def check_promise(arguments):
    cluster = Cluster(["64MiB"] * 3)
    time.sleep(3)
    restarted_ids = [1] if arguments.control else [1, 2]
    cluster.kill_nodes([0, *restarted_ids])
    cluster.start_nodes(restarted_ids)
    require_condition(wait_until(lambda: cluster.are_healthy([1, 2]), 60), "no healthy majority")
    job_id = cluster.submit_job(1, LOT, analyze="true")["id"]
    job = cluster.get_job(1, job_id, wait=20)
    return "larger node" in str(job), f"the job is {job['state']}: {job.get('waiting_reason')}"


run_case(check_promise)
