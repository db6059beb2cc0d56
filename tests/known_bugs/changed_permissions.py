"""A majority with intact disks must serve after a stop of all nodes.

All nodes are killed, `chmod -R` changes the data directory of node 1, and node 0 stays down.
--control omits the `chmod`.
"""

import subprocess

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"] * 3)
    cluster.submit_job(1, rig.read_workload("small-tokens"), wait=30)
    cluster.require_all_healthy()
    cluster.kill_nodes(cluster.node_ids)
    if not arguments.control:
        subprocess.run(["chmod", "-R", "go-rwx", cluster.get_data_directory(1)], check=True)
    cluster.start_nodes([1, 2])
    is_healthy = rig.wait_until(lambda: cluster.are_healthy([1, 2]), 25)
    return not is_healthy, f"{is_healthy=} within 25 s: {cluster.search_logs('is a copy')}"


rig.run_case(check_promise)
