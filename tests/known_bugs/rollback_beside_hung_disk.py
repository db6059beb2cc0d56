"""A volume that was rolled back to before its node's last start must count toward no majority.

Node 0 records a restart of node 1, and is paused while a job completes. All nodes are killed, and
node 1 is rolled back. Nodes 0 and 2 start, the disk of node 2 hangs, and node 1 starts.
--library is the path of tests/faults' blocking_disk. --control does not start node 2.
"""

import signal
import time

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"] * 3)
    text = rig.read_workload("small-tokens")
    cluster.submit_job(0, text, wait=30)
    time.sleep(1)
    snapshot = cluster.read_store_files(1)
    cluster.kill_nodes([1])
    cluster.start_nodes([1])
    cluster.require_all_healthy()
    time.sleep(2)
    cluster.processes[0].send_signal(signal.SIGSTOP)
    job = cluster.submit_job(2, text, wait=30)
    rig.require_condition(job["state"] == "complete", f"the job is not complete: {job}")
    cluster.kill_nodes(cluster.node_ids)
    rig.restore_files(snapshot)
    blocker_path = cluster.directory / "disk-blocker"
    cluster.start_nodes([0])
    if not arguments.control:
        cluster.start_nodes(
            [2], LD_PRELOAD=arguments.library, NEROLI_DISK_BLOCKER_PATH=str(blocker_path)
        )
    time.sleep(1.5)
    blocker_path.touch()
    cluster.start_nodes([1])
    rig.wait_until(lambda: cluster.are_healthy([0, 1]), 15)
    statuses = [
        cluster.send_request(node_id, "GET", f"/v1/jobs/{job['id']}")[0] for node_id in (0, 1)
    ]
    return 404 in statuses, f"the complete job gets {statuses=}"


rig.run_case(check_promise, library="build/tests/faults/libblocking_disk.so")
