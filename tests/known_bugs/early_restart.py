"""A search must resume after its nodes are killed in its first second and keep their disks.

--control kills them 5 s later.
"""

import time

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["128MiB"] * 3)
    puzzle_text = harness.read_workload("sliding-step-2g")
    job_id = cluster.submit_job(0, puzzle_text, representation="positions")["id"]
    has_advanced = harness.wait_until(lambda: cluster.get_depth(0, job_id) > 0, 30)
    harness.require_condition(has_advanced, "the search has not left depth 0")
    if arguments.control:
        time.sleep(5)
    cluster.kill_nodes(cluster.node_ids)
    cluster.start_nodes(cluster.node_ids)
    lines = harness.wait_until(lambda: cluster.search_logs("(resuming|starting) at depth"), 60)
    harness.require_condition(lines, "the search has not recovered")
    return "starting at depth 0" in lines[0], lines[0]


harness.run_case(check_promise)
