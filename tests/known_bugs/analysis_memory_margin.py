"""An analysis must not fail for memory on a node that then completes the same analysis."""

from rig import Cluster, read_workload, run_case


def check_promise(arguments):
    cluster = Cluster(["96MiB" if arguments.control else arguments.memory], thread_count=2)
    text = read_workload("sliding-slide-30m")
    states = []
    for _ in range(4):
        job = cluster.submit_job(0, text, analyze="true", solution_only="true", force="true")
        states.append(cluster.get_job(0, job["id"], wait=30)["state"])
    return {"failed", "complete"} <= set(states), f"equal jobs have {states=}"


run_case(check_promise, memory="68MiB")
