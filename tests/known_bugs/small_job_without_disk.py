"""A small job must not fail because another job fills the memory of a node that cannot spill.

The data directory of the only node is on tmpfs. --control omits the large jobs.
"""

import concurrent.futures
import signal
import subprocess
import time

import harness

DURATION_SECONDS = 40
CLIENT_COUNT = 4


def check_promise(arguments):
    cluster = harness.Cluster(["64MiB"], thread_count=8)
    cluster.kill_nodes([0], signal.SIGTERM)
    data_directory = cluster.get_data_directory(0)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", data_directory], check=True)
    cluster.start_nodes([0])
    cluster.require_all_healthy()
    small_texts = [
        harness.read_workload(name) for name in ("small-wide-board", "small-over-128-bits")
    ]
    large_text = harness.read_workload("parking-slide-2g")

    def solve_small_job(index):
        return cluster.submit_job(0, small_texts[index % 2], force="true", wait=10)

    deadline = time.monotonic() + DURATION_SECONDS
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        while time.monotonic() < deadline:
            if not arguments.control:
                cluster.submit_job(0, large_text, representation="positions")
            for job in executor.map(solve_small_job, range(CLIENT_COUNT)):
                if job["state"] == "failed":
                    return True, f"a small job has failed: {job['error']}"
    return False, "no small job has failed"


harness.run_case(check_promise)
