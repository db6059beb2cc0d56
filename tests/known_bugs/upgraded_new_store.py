"""After an upgrade, a majority must serve the jobs, also if one store is newer than its latest job.

The disk of node 1 is replaced after the only job, and the node catches up. Nodes 0 and 1 then start
on stores of format version 2. --control replaces no disk.
"""

import shutil
import signal

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["256MiB"] * 3)
    job_id = cluster.submit_job(0, harness.read_workload("small-tokens"), wait=30)["id"]
    if not arguments.control:
        cluster.kill_nodes([1])
        shutil.rmtree(cluster.get_data_directory(1))
        cluster.start_nodes([1])
        cluster.require_all_healthy()
    cluster.kill_nodes(cluster.node_ids, signal.SIGTERM)
    for node_id in cluster.node_ids:
        harness.convert_store_to_version_2(cluster.get_data_directory(node_id))
    cluster.start_nodes([0, 1])
    harness.wait_until(lambda: cluster.are_healthy([0, 1]), 20)
    status, _ = cluster.send_request(0, "GET", f"/v1/jobs/{job_id}")
    cluster.start_nodes([2])
    cluster.require_all_healthy()
    harness.require_condition(cluster.get_job(1, job_id), f"{job_id=} is missing with all nodes up")
    return status != 200, f"{status=} while node 2 is down"


harness.run_case(check_promise)
