"""The time in which the driver is suspended must not count toward `max_seconds`."""

import signal
import time

import rig

MAX_SECONDS = 30


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"] * 3)
    text = rig.read_workload("sliding-step-100m")
    job_id = cluster.submit_job(0, text, max_seconds=MAX_SECONDS)["id"]
    has_advanced = rig.wait_until(lambda: cluster.get_position_count(0, job_id) > 5_000_000, 20)
    rig.require_condition(has_advanced, "the search does not advance")
    if not arguments.control:
        processes = [cluster.processes[node_id] for node_id in (0, 1)]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(MAX_SECONDS + 2)
        for process in processes:
            process.send_signal(signal.SIGCONT)
    job = rig.wait_until(lambda: cluster.get_job(2, job_id, wait=60), 60)
    return job["state"] == "failed", f"the job is {job['state']}: {job.get('error')}"


rig.run_case(check_promise)
