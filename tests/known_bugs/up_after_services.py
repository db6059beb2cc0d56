"""`cluster up` must not start a directory whose nodes have run as an empty cluster.

The nodes run with their own data directories, as under systemd, and stop. --control runs
`cluster status` while they run.
"""

import signal

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"] * 3)
    directory_option = ["--dir", cluster.config_path.parent]
    job = cluster.submit_job(0, rig.read_workload("small-tokens"), wait=30)
    if arguments.control:
        rig.run_neroli("cluster", "status", *directory_option)
    cluster.kill_nodes(cluster.node_ids, signal.SIGTERM)
    options = ["--threads", 1, "--memory", "256MiB"]
    process = rig.run_neroli("cluster", "up", *directory_option, *options, check=False)
    if process.returncode != 0:
        return False, f"`cluster up` refuses: {process.stderr}"
    status, _ = cluster.send_request(0, "GET", f"/v1/jobs/{job['id']}")
    return status == 404, f"`cluster up` exits with 0, and the earlier job gets {status=}"


rig.run_case(check_promise)
