"""A search must resume after the only node gets SIGTERM in its first 20 s.

--control sends the signal after 30 s.
"""

import signal
import time

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["512MiB"])
    puzzle_text = harness.read_workload("sliding-step-40g")
    job_id = cluster.submit_job(0, puzzle_text, representation="positions")["id"]
    has_advanced = harness.wait_until(lambda: cluster.get_depth(0, job_id) > 0, 30)
    harness.require_condition(has_advanced, "the search has not left depth 0")
    time.sleep(30 if arguments.control else 3)
    cluster.kill_nodes([0], signal.SIGTERM)
    cluster.start_nodes([0])
    lines = harness.wait_until(lambda: cluster.search_logs("(resuming|starting) at depth"), 60)
    harness.require_condition(lines, "the search has not recovered")
    return "starting at depth 0" in lines[0], lines[0]


harness.run_case(check_promise)
