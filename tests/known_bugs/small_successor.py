"""SIGTERM of a driver must not discard the search if its successor cannot hold the matrices.

The successor depends on the job ID, so up to six jobs are tried. --control has equal nodes.
"""

import signal

import rig


def is_search_discarded(memory_sizes):
    cluster = rig.Cluster(memory_sizes)
    job_id = cluster.submit_job(
        0, rig.read_workload("sliding-piece-2g"), representation="matrices"
    )["id"]
    rig.require_condition(
        rig.wait_until(lambda: cluster.get_depth(0, job_id) >= 42, 90), "no progress"
    )
    depth = cluster.get_depth(0, job_id)
    cluster.kill_nodes([0], signal.SIGTERM)
    cluster.start_nodes([0])

    def has_restarted():
        return bool(cluster.search_logs("no node has a snapshot|starting again|replay 100.0%"))

    rig.wait_until(lambda: has_restarted() or cluster.get_depth(1, job_id) > depth + 4, 60)
    cluster.kill_nodes(cluster.node_ids)
    return has_restarted()


def check_promise(arguments):
    memory_sizes = ["512MiB", "512MiB" if arguments.control else "64MiB", "512MiB"]
    is_discarded = any(is_search_discarded(memory_sizes) for _ in range(6))
    return is_discarded, f"after SIGTERM, the search {is_discarded=}"


rig.run_case(check_promise)
