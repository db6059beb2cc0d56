"""A search must advance while each of 3 nodes in turn loses its disk.

Before each fault, all nodes are healthy and --period seconds have passed since the previous one.
--control injects no fault.
"""

import shutil
import time

import harness

STALL_TIMEOUT_SECONDS = 45


def check_promise(arguments):
    total_count = harness.read_expected_result(arguments.workload)["reachable_positions"]
    cluster = harness.Cluster(["1GiB"] * 3)
    job = cluster.submit_job(0, harness.read_workload(arguments.workload))
    fault_time = advance_time = time.monotonic()
    fault_count = max_position_count = 0
    while job["state"] not in harness.ENDED_STATES:
        time.sleep(0.1)
        job = cluster.get_job(fault_count % 3, job["id"]) or job
        position_count = job.get("progress", {}).get("positions_so_far", 0)
        if position_count > max_position_count:
            max_position_count, advance_time = position_count, time.monotonic()
        if time.monotonic() - advance_time > STALL_TIMEOUT_SECONDS:
            summary = f"at {max_position_count / total_count:.1%}, after {fault_count} faults"
            return True, f"the search reaches no new depth for {STALL_TIMEOUT_SECONDS} s {summary}"
        if (
            not arguments.control
            and time.monotonic() - fault_time >= arguments.period
            and cluster.are_healthy(cluster.node_ids)
        ):
            fault_time, fault_count = time.monotonic(), fault_count + 1
            node_id = fault_count % 3
            cluster.kill_nodes([node_id])
            shutil.rmtree(cluster.get_data_directory(node_id))
            cluster.start_nodes([node_id])
    return False, f"the job is {job['state']} after {fault_count} faults"


harness.run_case(check_promise, workload="sliding-step-2g", period=2.0)
