"""Waits for the threads of other nodes must not count toward `max_seconds`.

--control runs the jobs one after another.
"""

import tomllib

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["512MiB"] * 3)
    text = rig.read_workload("untuned-sliding-9x9")
    solo_job = rig.solve_puzzle(tomllib.loads(text), "--nodes", 1)
    max_seconds = round(2.2 * solo_job["statistics"]["elapsed_seconds"], 1)
    options = {"force": "true", "max_seconds": max_seconds, "wait": 60 if arguments.control else 0}
    job_ids = [cluster.submit_job(index % 3, text, **options)["id"] for index in range(12)]
    jobs = [cluster.get_job(0, job_id, wait=60) for job_id in job_ids]
    errors = [job["error"] for job in jobs if "error" in job]
    return bool(errors), f"{max_seconds=}, {errors=}"


rig.run_case(check_promise)
