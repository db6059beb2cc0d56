"""An analysis must not fail for memory on a node that then completes the same analysis."""

from harness import Cluster, read_workload, run_case


def check_promise(arguments):
    cluster = Cluster(["96MiB" if arguments.control else arguments.memory], thread_count=2)
    text = read_workload("sliding-slide-30m")
    states = []
    options = {"analyze": "true", "solution_only": "true", "force": "true"}
    # Only concurrent analyses are repeated.
    for job_count in (1, 4):
        jobs = [cluster.submit_job(0, text, **options) for _ in range(job_count)]
        states += [cluster.get_job(0, job["id"], wait=30)["state"] for job in jobs]
    return {"failed", "complete"} <= set(states), f"equal jobs have {states=}"


run_case(check_promise, memory="68MiB")
