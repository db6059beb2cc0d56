"""A complete job must get 200 or 503, never 404, from nodes whose volumes were rolled back.

All nodes are killed after the job, and nodes 1 and 2 start. With --case majority, both are rolled
back. With --case minority, only node 1 is, and node 2 was paused while the job was accepted.
--control starts node 0 too.
"""

import signal
import time

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["256MiB"] * 3)
    text = harness.read_workload("small-tokens")
    cluster.submit_job(0, text, wait=30)
    time.sleep(1)
    snapshot = cluster.read_store_files(1)
    if arguments.case == "majority":
        snapshot |= cluster.read_store_files(2)
    else:
        cluster.processes[2].send_signal(signal.SIGSTOP)
    job = cluster.submit_job(0, text, wait=30)
    harness.require_condition(job["state"] == "complete", f"the job is not complete: {job}")
    cluster.kill_nodes(cluster.node_ids)
    harness.restore_files(snapshot)
    cluster.start_nodes(cluster.node_ids if arguments.control else [1, 2])
    harness.wait_until(lambda: cluster.are_healthy([1, 2]), 20)
    statuses = [
        cluster.send_request(node_id, "GET", f"/v1/jobs/{job['id']}")[0] for node_id in (1, 2)
    ]
    return 404 in statuses, f"the complete job gets {statuses=}"


harness.run_case(check_promise, case="minority")
