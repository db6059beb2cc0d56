"""A list by `optimal_moves` must start with the complete job that has the most moves.

5,000 complete jobs alternate with as many queued ones. --control has 500 of each.
"""

import rig


def create_corridor(move_count):
    return {"metric": "step", "start": "A" + "." * move_count, "goal": "." * move_count + "A"}


def check_promise(arguments):
    cluster = rig.Cluster(["2GiB"])
    long_entry, short_entry = ({"puzzle": create_corridor(count)} for count in (31, 1))
    cluster.submit_batch(0, [long_entry, short_entry], wait=30)
    large_entry = {"text": rig.read_workload("sliding-step-40g"), "representation": "positions"}
    complete_count = 1
    for _ in range(1 if arguments.control else 10):
        entries = cluster.submit_batch(0, [large_entry, long_entry] * 500)
        complete_count += sum(entry["job"]["state"] == "complete" for entry in entries)
    # The one short solution must follow all long ones.
    query, move_counts = {"sort": "optimal_moves", "limit": 500}, []
    while 1 not in move_counts:
        _, page = cluster.send_request(0, "GET", "/v1/jobs", **query)
        move_counts += [job.get("result", {}).get("optimal_moves") for job in page["jobs"]]
        query["cursor"] = page["next_cursor"]
    late_count = complete_count - move_counts[: move_counts.index(1)].count(31)
    return late_count > 0, f"{late_count} of {complete_count} jobs of 31 moves follow one of 1 move"


rig.run_case(check_promise)
