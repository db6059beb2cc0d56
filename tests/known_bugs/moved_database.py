"""A killed node must serve all its jobs after jobs.db has been moved without its log.

--case link moves an empty database behind a symbolic link, and --case unlink moves one with a job
back. --control stops the node cleanly, which leaves no log.
"""

import signal

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["64MiB"])
    link_path = cluster.get_data_directory(0) / "jobs.db"
    target_path = cluster.directory / "target.db"
    signal_number = signal.SIGTERM if arguments.control else signal.SIGKILL
    cluster.kill_nodes([0], signal_number if arguments.case == "link" else signal.SIGTERM)
    link_path.symlink_to(link_path.rename(target_path))
    cluster.start_nodes([0])
    if arguments.case == "link":
        is_healthy = rig.wait_until(lambda: cluster.are_healthy([0]), 8)
        has_salvaged = any(cluster.directory.rglob("*.corrupt*"))
        return not is_healthy, f"{is_healthy=}, {has_salvaged=}"

    cluster.require_all_healthy()
    job_id = cluster.submit_job(0, rig.read_workload("small-parking"), wait=30)["id"]
    cluster.kill_nodes([0], signal_number)
    target_path.replace(link_path)
    cluster.start_nodes([0])
    cluster.require_all_healthy()
    status, _ = cluster.send_request(0, "GET", f"/v1/jobs/{job_id}")
    return status != 200, f"the job gets {status=}"


rig.run_case(check_promise, case="link")
