"""A driver must stop soon after SIGTERM, also if half of the nodes have stopped before it.

--control stops only one node before it.
"""

import time

import harness

STOP_TIMEOUT_SECONDS = 25


def check_promise(arguments):
    cluster = harness.Cluster(["512MiB"] * 6)
    puzzle_text = harness.read_workload("sliding-step-2g")
    cluster.submit_job(0, puzzle_text, representation="positions")
    has_share = harness.wait_until(lambda: cluster.search_logs(r"node-0\].*its share"), 60)
    harness.require_condition(has_share, "node 0 does not drive a search with a share")
    time.sleep(1)
    for node_id in range(1, 2 if arguments.control else 4):
        cluster.processes[node_id].terminate()
        cluster.processes[node_id].wait()
    driver = cluster.processes[0]
    driver.terminate()
    has_stopped = harness.wait_until(lambda: driver.poll() is not None, STOP_TIMEOUT_SECONDS)
    return not has_stopped, f"has_stopped={bool(has_stopped)}"


harness.run_case(check_promise)
