"""A complete job must not get 404 while only a minority of the nodes is faulty.

Node 2 is paused while the job is accepted. All nodes are killed, the volume of node 1 is rolled
back, and nodes 1 and 2 start. --control starts node 0 too.
"""

import shutil
import signal
import time

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"] * 3)
    text = rig.read_workload("small-tokens")
    cluster.submit_job(0, text, wait=30)
    time.sleep(1)
    snapshot_directory = cluster.directory / "snapshot"
    shutil.copytree(cluster.get_data_directory(1), snapshot_directory)
    cluster.processes[2].send_signal(signal.SIGSTOP)
    job = cluster.submit_job(0, text, wait=30)
    rig.require_condition(job["state"] == "complete", f"the job is not complete: {job}")
    cluster.kill_nodes(cluster.node_ids)
    # A rollback of the volume changes only contents: inodes and untouched files stay.
    for name in ("jobs.db", "jobs.db-wal", "jobs.db-meta"):
        shutil.copyfile(snapshot_directory / name, cluster.get_data_directory(1) / name)
    cluster.start_nodes(cluster.node_ids if arguments.control else [1, 2])
    rig.wait_until(lambda: cluster.are_healthy([1, 2]), 20)
    statuses = [
        cluster.send_request(node_id, "GET", f"/v1/jobs/{job['id']}")[0] for node_id in (1, 2)
    ]
    return 404 in statuses, f"the complete job gets {statuses=}"


rig.run_case(check_promise)
