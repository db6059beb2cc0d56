"""SIGTERM of all nodes must add no recovery to the jobs that they have not started.

--control restarts only one node.
"""

import signal
import tomllib

import harness

# An upper bound on the jobs that start after their state is read, and are running at the signal.
MAX_RUNNING_JOB_COUNT = 8


def check_promise(arguments):
    cluster = harness.Cluster(["512MiB"] * 3)
    puzzle = tomllib.loads(harness.read_workload("sliding-deep"))
    entries = cluster.submit_batch(0, [{"puzzle": puzzle, "force": True}] * 900)
    jobs = [cluster.get_job(0, entry["job"]["id"]) for entry in entries[-90:]]
    queued_ids = [job["id"] for job in jobs if job["state"] == "queued"]
    harness.require_condition(queued_ids, "no job is queued")
    restarted_ids = [0] if arguments.control else cluster.node_ids
    cluster.kill_nodes(restarted_ids, signal.SIGTERM)
    cluster.start_nodes(restarted_ids)
    cluster.require_all_healthy()
    recovered_count = 0
    for job_id in queued_ids:
        statistics = cluster.get_job(1, job_id, wait=50).get("statistics")
        harness.require_condition(statistics, f"{job_id=} is not complete")
        recovered_count += statistics["recoveries"] > 0
    summary = f"{recovered_count=} of {len(queued_ids)} queued jobs"
    return recovered_count > MAX_RUNNING_JOB_COUNT, summary


harness.run_case(check_promise)
