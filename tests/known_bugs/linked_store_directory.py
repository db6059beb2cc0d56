"""A running node must recover from the loss of the directory that its jobs.db links into.

--control creates the directory again.
"""

import signal

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["64MiB"] * 3)
    cluster.kill_nodes([0], signal.SIGTERM)
    target_directory = cluster.directory / "target"
    target_directory.mkdir()
    link_path = cluster.get_data_directory(0) / "jobs.db"
    link_path.symlink_to(link_path.rename(target_directory / "jobs.db"))
    cluster.start_nodes([0])
    cluster.require_all_healthy()
    target_directory.rename(cluster.directory / "removed")
    errors = harness.wait_until(lambda: cluster.search_logs("was deleted or replaced"), 60)
    harness.require_condition(errors, "node 0 has not detected the loss of its store")
    if arguments.control:
        target_directory.mkdir()
    is_healthy = harness.wait_until(lambda: link_path.exists() and cluster.are_healthy([0]), 8)
    return not is_healthy, f"{is_healthy=}, has_directory={target_directory.exists()}"


harness.run_case(check_promise)
