"""Two of three nodes must become healthy after an upgrade of cleanly closed, linked stores.

The stores have format version 2, and a log whose records they contain is beside each link.
--control omits that log.
"""

import contextlib
import signal
import sqlite3

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["64MiB"] * 3)
    cluster.submit_job(0, harness.read_workload("small-parking"), wait=30)
    link_paths = [cluster.get_data_directory(node_id) / "jobs.db" for node_id in range(2)]
    logs = [path.with_name("jobs.db-wal").read_bytes() for path in link_paths]
    cluster.kill_nodes([0, 1, 2], signal.SIGTERM)
    for node_id, link_path in enumerate(link_paths):
        with contextlib.closing(sqlite3.connect(link_path)) as database:
            database.executescript("DROP TABLE format_version_3; PRAGMA user_version = 2")
        for name in ("jobs.db-meta", "jobs.db-origin"):
            link_path.with_name(name).unlink()
        link_path.symlink_to(link_path.rename(cluster.directory / f"target-{node_id}.db"))
        if not arguments.control:
            link_path.with_name("jobs.db-wal").write_bytes(logs[node_id])
    cluster.start_nodes([0, 1])
    is_healthy = harness.wait_until(lambda: cluster.are_healthy([0, 1]), 20)
    return not is_healthy, f"nodes 0 and 1 have {is_healthy=}"


harness.run_case(check_promise)
