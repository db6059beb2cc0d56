"""A queue that a large node accepts must not take the small nodes beyond --memory.

Node 0 has 2 GiB, and gets batches of large jobs until it refuses one. --control gives it 64 MiB.
"""

import tomllib

import rig

MEMORY_MEBIBYTES = 64


def check_promise(arguments):
    memory_size = f"{MEMORY_MEBIBYTES}MiB"
    cluster = rig.Cluster([memory_size if arguments.control else "2GiB", memory_size, memory_size])
    entry = {
        "puzzle": tomllib.loads(rig.read_workload("sliding-step-40g")),
        "representation": "positions",
    }

    def get_peak():
        return max(map(cluster.get_peak_rss_mebibytes, (1, 2)))

    for _ in range(50):
        if (
            cluster.submit_batch(0, [entry] * 1000)[-1]["status"] != 202
            or get_peak() > MEMORY_MEBIBYTES
        ):
            break
    is_violated = rig.wait_until(lambda: get_peak() > MEMORY_MEBIBYTES, 5)
    return is_violated, f"peak RSS {get_peak():.1f} of {MEMORY_MEBIBYTES} MiB"


rig.run_case(check_promise)
