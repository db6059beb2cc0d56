"""`cluster up` must not start a copy that lacks a job of the data directory that ran last.

The copy is taken while `neroli node` runs, and its source is renamed after the stop.
--control omits the renaming.
"""

import shutil
import signal

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["128MiB"])
    puzzle = harness.read_workload("small-parking")
    cluster.submit_job(0, puzzle, wait=60)
    cluster_directory, data_directory = cluster.config_path.parent, cluster.get_data_directory(0)
    shutil.copytree(
        data_directory, cluster_directory / "node-0", ignore=shutil.ignore_patterns("positions")
    )
    job = cluster.submit_job(0, puzzle, wait=60)
    cluster.kill_nodes([0], signal.SIGTERM)
    if not arguments.control:
        data_directory.rename(cluster.directory / "renamed")

    options = ["--dir", cluster_directory, "--threads=1", "--memory=128MiB"]
    process = harness.run_neroli("cluster", "up", *options, check=False)
    if "may be outdated" in process.stderr:
        return False, "up refuses the copy"
    harness.require_condition(process.returncode == 0, f"up failed: {process.stderr}")
    status, _ = cluster.send_request(0, "GET", f"/v1/jobs/{job['id']}")
    return status == 404, f"up starts the copy, and a {job['state']} job gets {status=}"


harness.run_case(check_promise)
