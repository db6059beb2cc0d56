"""A job's search time must survive its driver's stop during the search of a removal.

--control stops another node.
"""

import signal
import time

import harness

PUZZLE_TEXT = harness.read_workload("sliding-skewed")


def check_promise(arguments):
    cluster = harness.Cluster(["512MiB"] * 3)
    position_count = harness.read_expected_result("sliding-skewed")["reachable_positions"]
    job_id = cluster.submit_job(0, PUZZLE_TEXT, analyze="true", representation="positions")["id"]
    has_counts = harness.wait_until(
        lambda: cluster.get_position_count(0, job_id) == position_count, 600
    )
    harness.require_condition(has_counts, "the job's own search has not ended")
    time.sleep(2)
    job = cluster.get_job(0, job_id)
    cluster.kill_nodes([(job["driver_id"] + arguments.control) % 3], signal.SIGTERM)

    def get_seconds():
        later_job = cluster.get_job((job["driver_id"] + 2) % 3, job_id)
        return later_job.get("progress", {}).get("elapsed_seconds")

    earlier_seconds, seconds = (
        job["progress"]["elapsed_seconds"],
        harness.wait_until(get_seconds, 60),
    )
    return seconds < earlier_seconds, f"elapsed_seconds went from {earlier_seconds} to {seconds}"


harness.run_case(check_promise)
