"""`cluster up` must not start a store that a node of a copied cluster.toml has outdated.

--control runs that node from the original file.
"""

import shutil

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["128MiB"])
    cluster.kill_nodes([0])
    directory = cluster.config_path.parent
    if not arguments.control:
        copy_directory = shutil.copytree(directory, cluster.directory / "copy")
        cluster.config_path = copy_directory / "cluster.toml"
    data_directory = cluster.directory / "other"
    cluster.get_data_directory = lambda node_id: data_directory
    cluster.start_nodes([0])
    cluster.require_all_healthy()
    job = cluster.submit_job(0, harness.read_workload("small-parking"), wait=60)
    cluster.kill_nodes([0])

    options = ["--dir", directory, "--threads=1", "--memory=128MiB"]
    process = harness.run_neroli("cluster", "up", *options, check=False)
    if "also a job store" in process.stderr:
        return False, "up refuses the store"
    harness.require_condition(process.returncode == 0, f"up failed: {process.stderr}")
    status, _ = cluster.send_request(0, "GET", f"/v1/jobs/{job['id']}")
    return status == 404, f"a {job['state']} job gets {status=}"


harness.run_case(check_promise)
