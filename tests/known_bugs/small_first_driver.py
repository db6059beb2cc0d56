"""A job that its first driver passes to a larger node must report no recovery.

--control submits it to the large node.
"""

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["512MiB", "64MiB", "64MiB"])
    node_id = 0 if arguments.control else 1
    puzzle_text = rig.read_workload("sliding-piece-150m")
    job_id = cluster.submit_job(node_id, puzzle_text, representation="matrices")["id"]
    statistics = rig.wait_until(lambda: cluster.get_job(0, job_id).get("statistics"), 100)
    rig.require_condition(statistics, "the job is not complete")
    recovery_count = statistics["recoveries"]
    return recovery_count > 0, f"{recovery_count=}"


rig.run_case(check_promise)
