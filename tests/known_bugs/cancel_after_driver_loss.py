"""A cancelled job must keep its `progress`, also if its driver was killed just before."""

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"] * 3)
    job_id = cluster.submit_job(0, rig.read_workload("sliding-step-2g"))["id"]
    has_advanced = rig.wait_until(lambda: cluster.get_position_count(1, job_id) > 20_000_000, 60)
    rig.require_condition(has_advanced, "the search does not advance")
    driver_id = cluster.get_job(1, job_id)["driver_id"]
    node_id = (driver_id + 1) % 3
    if not arguments.control:
        cluster.kill_nodes([driver_id])
    _, job = cluster.send_request(node_id, "POST", f"/v1/jobs/{job_id}/cancel")
    rig.require_condition(job.get("state") == "cancelled", f"the job is not cancelled: {job}")
    has_progress = rig.wait_until(lambda: "progress" in cluster.get_job(node_id, job_id), 10)
    return not has_progress, f"the cancelled job has {has_progress=}"


rig.run_case(check_promise)
