"""SIGTERM must cause no recovery of a job that starts while the node waits for its analysis.

--control submits the job before the signal.
"""

import time

import rig

ANALYZED_WORKLOAD = "sliding-slide-30m"


def check_promise(arguments):
    cluster = rig.Cluster(["512MiB"] * 3)
    total_count = rig.read_expected_result(ANALYZED_WORKLOAD)["reachable_positions"]
    analysis_id = cluster.submit_job(0, rig.read_workload(ANALYZED_WORKLOAD), analyze="true")["id"]
    is_analyzing = rig.wait_until(
        lambda: cluster.get_position_count(0, analysis_id) >= total_count, 60
    )
    rig.require_condition(is_analyzing, "the analysis did not start")
    if not arguments.control:
        cluster.processes[0].terminate()
        time.sleep(0.5)
    job_id = cluster.submit_job(0, rig.read_workload("sliding-piece-150m"))["id"]
    if arguments.control:
        time.sleep(1)
        cluster.processes[0].terminate()
    cluster.processes[0].wait()
    statistics = rig.wait_until(lambda: cluster.get_job(1, job_id).get("statistics"), 120)
    recoveries = statistics["recoveries"]
    return recoveries > 0, f"{recoveries=} after SIGTERM"


rig.run_case(check_promise)
