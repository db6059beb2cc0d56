"""A list by `optimal_moves` must have every complete job before the unfinished ones.

A pack takes consecutive microseconds as its submission times, so a job of a concurrent request can
have one of them too. --control submits the unfinished jobs after the pack.
"""

import concurrent.futures

import rig

JOB_COUNT = 1000
SMALL_PUZZLE = {"metric": "step", "start": "A....", "goal": "....A"}


def count_misplaced_jobs(cluster, tag, is_control):
    large_entry = {
        "text": rig.read_workload("sliding-step-40g"),
        "representation": "positions",
        "tag": tag,
    }
    small_entries = [{"puzzle": SMALL_PUZZLE, "tag": tag}] * JOB_COUNT

    def submit_large_jobs(node_id):
        for _ in range(20):
            cluster.submit_batch(node_id, [large_entry])
            if pack.done():
                break

    with concurrent.futures.ThreadPoolExecutor(5) as executor:
        pack = executor.submit(cluster.submit_batch, 0, small_entries, wait=30)
        if is_control:
            pack.result()
        list(executor.map(submit_large_jobs, (1, 2, 1, 2)))
    states, query = [], {"tag": tag, "sort": "optimal_moves", "limit": 500}
    while query.get("cursor", True):
        _, page = cluster.send_request(0, "GET", "/v1/jobs", **query)
        states += [job["state"] for job in page["jobs"]]
        query["cursor"] = page["next_cursor"]
    rig.require_condition(states.count("complete") == JOB_COUNT, "the pack is not complete")
    rig.run_neroli("cancel", "--tag", tag, "--config", cluster.config_path)
    return states[JOB_COUNT:].count("complete")


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"] * 3)
    cluster.submit_batch(0, [{"puzzle": SMALL_PUZZLE}], wait=30)
    for trial in range(60):
        if misplaced_count := count_misplaced_jobs(cluster, f"trial-{trial}", arguments.control):
            break
    return (
        misplaced_count > 0,
        f"{trial=}: {misplaced_count} complete jobs follow an unfinished one",
    )


rig.run_case(check_promise)
