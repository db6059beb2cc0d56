"""A node must start on a full disk if the position files of a running job hold enough space.

--control cancels the job before the start.
"""

import contextlib
import shutil
import signal
import subprocess

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["96MiB"] * 3)
    cluster.kill_nodes([0], signal.SIGTERM)
    data_directory = cluster.get_data_directory(0)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "tmpfs", data_directory], check=True
    )
    cluster.start_nodes([0])
    cluster.require_all_healthy()
    # The checkpoint of these records extends the database at the next start.
    for _ in range(30):
        cluster.submit_job(0, harness.read_workload("small-parking"), wait=30)
    text = harness.read_workload("sliding-step-2g")
    job_id = cluster.submit_job(1, text, representation="positions")["id"]

    def count_position_bytes():
        with contextlib.suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in data_directory.glob("positions/[0-9a-f]*"))
        return 0

    harness.wait_until(lambda: count_position_bytes() > 2 << 20, 90)
    cluster.kill_nodes([0])
    position_bytes = count_position_bytes()
    harness.require_condition(position_bytes > 1 << 20, f"{position_bytes=} is below 1 MiB")
    (data_directory / "filler").write_bytes(bytes(shutil.disk_usage(data_directory).free))
    if arguments.control:
        harness.run_neroli("cancel", job_id, "--config", cluster.config_path)
    cluster.start_nodes([0])
    process = cluster.processes[0]
    has_outcome = harness.wait_until(lambda: process.poll() or cluster.are_healthy([0]), 60)
    harness.require_condition(has_outcome, "node 0 has neither exited nor become healthy")
    return bool(process.poll()), f"{position_bytes=}, errors={cluster.search_logs('disk is full')}"


harness.run_case(check_promise)
