"""A killed node must serve all its jobs after a linked jobs.db has been moved without its log.

Like a node of 0.4.0, it has no jobs.db-location. --control keeps that file.
"""

import signal

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["64MiB"])
    link_path = cluster.get_data_directory(0) / "jobs.db"
    target_path = cluster.directory / "target.db"
    cluster.kill_nodes([0], signal.SIGTERM)
    link_path.symlink_to(link_path.rename(target_path))
    cluster.start_nodes([0])
    cluster.require_all_healthy()
    job_id = cluster.submit_job(0, harness.read_workload("small-parking"), wait=30)["id"]
    cluster.kill_nodes([0], signal.SIGKILL)
    if not arguments.control:
        link_path.with_name("jobs.db-location").unlink()
    target_path.replace(link_path)
    cluster.start_nodes([0])
    cluster.require_all_healthy()
    status, _ = cluster.send_request(0, "GET", f"/v1/jobs/{job_id}")
    return status != 200, f"the job gets {status=}"


harness.run_case(check_promise)
