"""After all nodes were healthy for several passes of the scrub, a majority must be able to start.

The jobs.db-meta of the idle node 0 is overwritten. All nodes are killed, and nodes 0 and 1 start.
"""

import time

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"] * 3)
    cluster.submit_job(0, rig.read_workload("small-tokens"), wait=30)
    time.sleep(2)
    if not arguments.control:
        with (cluster.get_data_directory(0) / "jobs.db-meta").open("r+b") as file:
            file.write(b"damaged!")
    time.sleep(5)
    cluster.require_all_healthy()
    cluster.kill_nodes(cluster.node_ids)
    cluster.start_nodes([0, 1])
    is_healthy = rig.wait_until(lambda: cluster.are_healthy([0, 1]), 20)
    return not is_healthy, f"the majority has {is_healthy=}"


rig.run_case(check_promise)
