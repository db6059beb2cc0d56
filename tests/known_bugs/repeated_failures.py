"""A search must advance, and keep its work, while single nodes fail one after another.

Before each fault, all nodes are healthy and --period seconds have passed since the previous one.
--fault is `kill`, which keeps the disk, or `wipe`. --order is `cyclic` or `driver`.
--symptom is `stall` or `restart`. --control injects no fault.
"""

import shutil
import time

import rig

STALL_TIMEOUT_SECONDS = 45
MIN_LOST_POSITION_COUNT = 10_000_000


def check_promise(arguments):
    total_count = rig.read_expected_result(arguments.workload)["reachable_positions"]
    cluster = rig.Cluster(["1GiB"] * 3)
    job = cluster.submit_job(0, rig.read_workload(arguments.workload))
    fault_time = advance_time = time.monotonic()
    fault_count = max_position_count = restart_count = 0
    while job["state"] not in rig.ENDED_STATES:
        time.sleep(0.1)
        job = cluster.get_job(fault_count % 3, job["id"]) or job
        position_count = job.get("progress", {}).get("positions_so_far", 0)
        if position_count > max_position_count:
            max_position_count, advance_time = position_count, time.monotonic()
        summary = f"at {max_position_count / total_count:.1%}, after {fault_count} faults"
        # The first attempt of a job does not log this line.
        previous_count, restart_count = (
            restart_count,
            len(cluster.search_logs("starting at depth 0")),
        )
        has_lost_work = (
            restart_count > previous_count and max_position_count >= MIN_LOST_POSITION_COUNT
        )
        if arguments.symptom == "restart" and has_lost_work:
            return True, f"the search restarts at depth 0 {summary}"
        is_stalled = time.monotonic() - advance_time > STALL_TIMEOUT_SECONDS
        if arguments.symptom == "stall" and is_stalled:
            return True, f"the search reaches no new depth for {STALL_TIMEOUT_SECONDS} s {summary}"
        if (
            not arguments.control
            and time.monotonic() - fault_time >= arguments.period
            and fault_count < arguments.max_faults
            and max_position_count >= arguments.start_fraction * total_count
            and cluster.are_healthy(cluster.node_ids)
        ):
            fault_time, fault_count = time.monotonic(), fault_count + 1
            node_id = job.get("driver_id", 0) if arguments.order == "driver" else fault_count % 3
            cluster.kill_nodes([node_id])
            if arguments.fault == "wipe":
                shutil.rmtree(cluster.get_data_directory(node_id))
            cluster.start_nodes([node_id])
    return False, f"the job is {job['state']} after {fault_count} faults"


rig.run_case(
    check_promise,
    symptom="stall",
    workload="sliding-step-2g",
    fault="kill",
    order="cyclic",
    period=2.0,
    max_faults=1000,
    start_fraction=0.0,
)
