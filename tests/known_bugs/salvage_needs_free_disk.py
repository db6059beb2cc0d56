"""A node must recover by itself after one of its store files is deleted.

Node 2 has a store of 7 MB, and --free-kibibytes on its volume.
--control leaves the volume unfilled.
"""

import os
import shutil
import subprocess
import time

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"] * 3)
    text = rig.read_workload("small-tokens")
    cluster.submit_job(0, text, wait=30)
    directory = cluster.get_data_directory(2)
    cluster.kill_nodes([2])
    shutil.rmtree(directory)
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", directory], check=True)
    cluster.start_nodes([2])
    cluster.require_all_healthy()
    for _ in range(6):
        cluster.submit_batch(0, [{"text": text}] * 1000, wait=30)
    time.sleep(2)
    if not arguments.control:
        volume = os.statvfs(directory)
        (directory / "filler").write_bytes(
            b"x" * (volume.f_bavail * volume.f_bsize - arguments.free_kibibytes * 1024)
        )
    cluster.require_all_healthy()
    (directory / arguments.file).unlink()
    time.sleep(2)
    is_healthy = rig.wait_until(lambda: cluster.are_healthy([2]), 20)
    sizes = {path.name: path.stat().st_size for path in directory.glob("jobs.db*")}
    return not is_healthy, f"{is_healthy=}, {sizes=}, {cluster.search_logs('error')[-1:]}"


rig.run_case(check_promise, file="jobs.db", free_kibibytes=2000)
