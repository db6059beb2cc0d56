"""A complete job must get 200 or 503, never 404, beside a restored store of format version 2.

Node 2 is down while the job is accepted. All nodes are killed, node 1 gets its earlier store, and
nodes 1 and 2 start. --control restores a store of version 3.
"""

import contextlib
import shutil
import signal
import sqlite3

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"] * 3)
    text = rig.read_workload("small-tokens")
    cluster.submit_job(0, text, wait=30)
    cluster.kill_nodes([1], signal.SIGTERM)
    data_directory = cluster.get_data_directory(1)
    copy_directory = shutil.copytree(data_directory, cluster.directory / "copy")
    if not arguments.control:
        with contextlib.closing(sqlite3.connect(copy_directory / "jobs.db")) as database:
            database.executescript("DROP TABLE format_version_3; PRAGMA user_version = 2")
        for name in ("jobs.db-meta", "jobs.db-origin"):
            (copy_directory / name).unlink()
    cluster.kill_nodes([0, 2])
    cluster.start_nodes([0, 1])
    is_healthy = rig.wait_until(lambda: cluster.are_healthy([0, 1]), 30)
    rig.require_condition(is_healthy, "nodes 0 and 1 are not healthy")
    job = cluster.submit_job(0, text, wait=30)
    rig.require_condition(job["state"] == "complete", f"the job is not complete: {job}")
    cluster.kill_nodes([0, 1])
    shutil.rmtree(data_directory)
    copy_directory.rename(data_directory)
    cluster.start_nodes([1, 2])
    rig.wait_until(lambda: cluster.are_healthy([1, 2]), 20)
    status, _ = cluster.send_request(1, "GET", f"/v1/jobs/{job['id']}")
    return status == 404, f"the complete job gets {status=}"


rig.run_case(check_promise)
