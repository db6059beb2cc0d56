"""Forced matrices must not take a node beyond --memory. --control leaves the choice to `auto`.

One block of this open board has tables of about the node's whole memory for runs.
"""

import json

import rig

MEMORY_MEBIBYTES = 64
PUZZLE = {
    "metric": "piece",
    "start": ["BB#....", "D......", "CC.....", "CA#....", "EE#...."],
    "goal": [".......", "....D..", ".......", ".......", "......."],
}


def check_promise(arguments):
    cluster = rig.Cluster([f"{MEMORY_MEBIBYTES}MiB"])
    representation = "auto" if arguments.control else "matrices"
    cluster.submit_job(0, json.dumps(PUZZLE), representation=representation, wait=60)
    peak = cluster.get_peak_rss_mebibytes(0)
    return peak > MEMORY_MEBIBYTES, f"peak RSS {peak:.1f} of {MEMORY_MEBIBYTES} MiB"


rig.run_case(check_promise)
