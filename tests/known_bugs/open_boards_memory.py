"""40 jobs with very many moves per position must not take a node beyond --memory.

Each has two unit pieces on an empty board of 32 x 32 cells. --control submits one.
"""

import json

import rig

MEMORY_MEBIBYTES = 128


def create_puzzle(index):
    rows = [["."] * 32 for _ in range(32)]
    rows[0][:2] = [f"A{index}", f"B{index}"]
    return json.dumps({"metric": "piece", "distinct": True, "start": list(map(" ".join, rows))})


def check_promise(arguments):
    cluster = rig.Cluster([f"{MEMORY_MEBIBYTES}MiB"] * 3, thread_count=2)
    for index in range(1 if arguments.control else 40):
        cluster.submit_job(0, create_puzzle(index))

    def get_peak():
        return max(map(cluster.get_peak_rss_mebibytes, cluster.node_ids))

    is_violated = rig.wait_until(lambda: get_peak() > MEMORY_MEBIBYTES, 15)
    return is_violated, f"peak RSS {get_peak():.1f} of {MEMORY_MEBIBYTES} MiB"


rig.run_case(check_promise)
