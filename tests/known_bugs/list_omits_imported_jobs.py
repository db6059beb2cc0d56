"""A list by `reachable_positions` must have every job, also during an import.

Between two pages, an import completes 5 cancelled jobs. --control imports before the first page.
"""

import rig

CANCELLED_JOB_COUNT = 5


def submit_jobs(cluster, job_count, **query):
    text = rig.read_workload("sliding-slide-30m")
    entries = [
        {"text": text, "idempotency_key": f"key-{index}", "tag": "pack"}
        for index in range(job_count)
    ]
    return [entry["job"] for entry in cluster.submit_batch(0, entries, **query)]


def check_promise(arguments):
    source = rig.Cluster(["256MiB"], base_port=rig.BASE_PORT + 100)
    for job_count in (1, CANCELLED_JOB_COUNT):
        jobs = submit_jobs(source, job_count, wait=60)
        rig.require_condition(jobs[-1]["state"] == "complete", "the source's job is not complete")
    backup_path = source.directory / "backup.json"
    rig.run_neroli("export", backup_path, "--config", source.config_path)

    cluster = rig.Cluster(["256MiB"])
    config_option = ["--config", cluster.config_path]
    jobs = [cluster.submit_job(0, rig.read_workload("small-tokens"), wait=30) for _ in range(5)]
    jobs += submit_jobs(cluster, CANCELLED_JOB_COUNT)
    rig.run_neroli("cancel", "--tag", "pack", *config_option)
    if arguments.control:
        rig.run_neroli("import", backup_path, *config_option)
    _, page = cluster.send_request(0, "GET", "/v1/jobs", sort="reachable_positions", limit=3)
    rig.run_neroli("import", backup_path, *config_option)
    listed_jobs = page["jobs"]
    while cursor := page["next_cursor"]:
        _, page = cluster.send_request(
            0, "GET", "/v1/jobs", sort="reachable_positions", limit=100, cursor=cursor
        )
        listed_jobs += page["jobs"]
    missing_ids = {job["id"] for job in jobs} - {job["id"] for job in listed_jobs}
    return bool(missing_ids), f"the list omits {len(missing_ids)} of {len(jobs)} jobs"


rig.run_case(check_promise)
