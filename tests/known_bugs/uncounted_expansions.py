"""`positions_expanded` must count the work of a sole member that is killed.

The driver of a narrow search is killed after half of the positions. --control kills no node.
"""

import harness

WORKLOAD = "untuned-sliding-10x10"


def check_promise(arguments):
    total_count = harness.read_expected_result(WORKLOAD)["reachable_positions"]
    cluster = harness.Cluster(["1GiB"] * 3)
    job_id = cluster.submit_job(0, harness.read_workload(WORKLOAD))["id"]
    has_advanced = harness.wait_until(
        lambda: cluster.get_position_count(1, job_id) > total_count / 2, 60
    )
    harness.require_condition(has_advanced, "the search was not seen beyond half of the positions")
    if not arguments.control:
        cluster.kill_nodes([0])
    expansion_count = cluster.get_job(1, job_id, wait=60)["statistics"]["positions_expanded"]
    has_restarted = bool(cluster.search_logs("starting at depth 0"))
    is_violated = has_restarted and expansion_count < 1.4 * total_count
    return (
        is_violated,
        f"{has_restarted=}, and {expansion_count} expansions of {total_count} positions",
    )


harness.run_case(check_promise)
