"""The job of a single node must survive corrupt spill pages in five separate attempts.

--control corrupts them in two attempts.
"""

import contextlib
import os

import rig


def corrupt_spill_files(data_directory):
    for path in data_directory.glob("positions/.temporary-*"):
        # The file can be empty or deleted.
        with contextlib.suppress(OSError, IndexError), path.open("r+b", buffering=0) as file:
            offset = file.seek(-1, os.SEEK_END)
            os.pwrite(file.fileno(), bytes([(file.read(1)[0] + 1) % 256]), offset)


def check_promise(arguments):
    cluster = rig.Cluster(["64MiB"])
    text = rig.read_workload("sliding-step-100m")
    job_id = cluster.submit_job(0, text, representation="positions")["id"]

    def has_ended():
        return cluster.get_job(0, job_id).get("state") in rig.ENDED_STATES

    def inject_corruption():
        if len(cluster.search_logs("attempt ended")) >= (2 if arguments.control else 5):
            return True
        corrupt_spill_files(cluster.get_data_directory(0))
        return has_ended()

    rig.require_condition(rig.wait_until(inject_corruption, 140), "too few attempts have ended")
    rig.wait_until(has_ended, 5)
    job = cluster.get_job(0, job_id)
    return job["state"] == "failed", f"the job is {job['state']}: {job.get('error')}"


rig.run_case(check_promise)
