"""SIGTERM of the only node that holds the matrices must cost no recovery.

--control has equal nodes.
"""

import signal

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["512MiB"] + ["512MiB" if arguments.control else "64MiB"] * 2)
    puzzle_text = harness.read_workload("sliding-piece-150m")
    job_id = cluster.submit_job(0, puzzle_text, representation="matrices")["id"]
    harness.require_condition(
        harness.wait_until(lambda: cluster.get_position_count(0, job_id) >= 2e7, 60), "no progress"
    )
    cluster.kill_nodes([0], signal.SIGTERM)
    cluster.start_nodes([0])
    statistics = harness.wait_until(lambda: cluster.get_job(1, job_id).get("statistics"), 100)
    harness.require_condition(statistics, "the job is not complete")
    recovery_count = statistics["recoveries"]
    return recovery_count > 0, f"{recovery_count=}"


harness.run_case(check_promise)
