"""SIGTERM during an analysis that outlasts the stop's 60 s must not repeat the search.

The driver's analysis shares one core with busy loops. --control starts none.
"""

import os
import subprocess
import time

import rig

WORKLOAD = "sliding-piece-150m"
BUSY_LOOP_COUNT = 12


def share_core_with_busy_loops(process_id):
    """Uses the lowest priority, so that concurrent tests keep their share of the core."""
    core = max(os.sched_getaffinity(0))
    thread_ids = [int(name) for name in os.listdir(f"/proc/{process_id}/task")]
    thread_ids += [
        subprocess.Popen(["sh", "-c", "while :; do :; done"]).pid for _ in range(BUSY_LOOP_COUNT)
    ]
    for thread_id in thread_ids:
        os.setpriority(os.PRIO_PROCESS, thread_id, 19)
        os.sched_setaffinity(thread_id, {core})


def check_promise(arguments):
    total_count = rig.read_expected_result(WORKLOAD)["reachable_positions"]
    cluster = rig.Cluster(["1GiB"] * 3)
    job_id = cluster.submit_job(0, rig.read_workload(WORKLOAD), analyze="true")["id"]
    is_analyzing = rig.wait_until(lambda: cluster.get_position_count(0, job_id) >= total_count, 60)
    rig.require_condition(is_analyzing, "the analysis did not start")
    time.sleep(1)
    if not arguments.control:
        share_core_with_busy_loops(cluster.processes[0].pid)
    start_time = time.monotonic()
    cluster.processes[0].terminate()
    is_repeated = rig.wait_until(
        lambda: 0 < cluster.get_position_count(1, job_id) < total_count, 80
    )
    elapsed_seconds = round(time.monotonic() - start_time)
    return (
        is_repeated and elapsed_seconds >= 60,
        f"after {elapsed_seconds=}, the search {is_repeated=}",
    )


rig.run_case(check_promise)
