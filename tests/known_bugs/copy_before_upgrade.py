"""A complete job must get 200 or 503, never 404, beside a store that is restored before an upgrade.

Node 2 is down while the job is accepted. All nodes stop with stores of format version 2, an earlier
copy is written over the database of node 1, and nodes 1 and 2 start. --control restores the copy as
a new file.
"""

import shutil
import signal

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["256MiB"] * 3)
    text = harness.read_workload("small-tokens")
    cluster.submit_job(0, text, wait=30)
    cluster.kill_nodes(cluster.node_ids, signal.SIGTERM)
    data_directory = cluster.get_data_directory(1)
    copy_directory = shutil.copytree(data_directory, cluster.directory / "copy")
    harness.convert_store_to_version_2(copy_directory)
    cluster.start_nodes([0, 1])
    is_healthy = harness.wait_until(lambda: cluster.are_healthy([0, 1]), 30)
    harness.require_condition(is_healthy, "nodes 0 and 1 are not healthy")
    job = cluster.submit_job(0, text, wait=30)
    harness.require_condition(job["state"] == "complete", f"the job is not complete: {job}")
    cluster.kill_nodes([0, 1])
    for node_id in cluster.node_ids:
        harness.convert_store_to_version_2(cluster.get_data_directory(node_id))
    if arguments.control:
        (data_directory / "jobs.db").unlink()
    shutil.copyfile(copy_directory / "jobs.db", data_directory / "jobs.db")
    cluster.start_nodes([1, 2])
    harness.wait_until(lambda: cluster.are_healthy([1, 2]), 20)
    status, _ = cluster.send_request(1, "GET", f"/v1/jobs/{job['id']}")
    return status == 404, f"the complete job gets {status=}"


harness.run_case(check_promise)
