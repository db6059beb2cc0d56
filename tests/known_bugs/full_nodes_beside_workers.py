"""A job must complete on a worker if the nodes' disks are full before its search spreads.

--control gives the nodes 4 MiB, which lasts until the search has reached the worker.
"""

import os
import subprocess

import harness


def check_promise(arguments):
    disk_size = "4MiB" if arguments.control else "1MiB"
    cluster = harness.Cluster(["64MiB"] * 3, thread_count=2, node_options=["--disk", disk_size])
    command = [os.environ["NEROLI_BINARY"], "worker", "--config", cluster.config_path]
    command += ["--address", "127.0.0.1:7500", "--data-dir", cluster.directory / "worker"]
    command += ["--threads", "2", "--memory", "256MiB", "--disk", "1GiB"]
    with (cluster.directory / "worker.log").open("ab") as log:
        subprocess.Popen(command, stdout=log, stderr=log)
    has_joined = harness.wait_until(
        lambda: cluster.send_request(0, "GET", "/v1/cluster")[1].get("workers"), 30
    )
    harness.require_condition(has_joined, "the worker has not joined")
    job_id = cluster.submit_job(0, harness.read_workload("untuned-parking-9x9"))["id"]
    has_ended = harness.wait_until(
        lambda: cluster.get_job(0, job_id).get("state") in harness.ENDED_STATES, 300
    )
    harness.require_condition(has_ended, "the job has not ended")
    job = cluster.get_job(0, job_id)
    return job["state"] != "complete", f"state={job['state']} error={job.get('error')}"


harness.run_case(check_promise)
