"""`cluster up` must not start its old store after systemd has run the node with another one.

The directory is then copied without its modification times. --control preserves them.
"""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import rig


def check_promise(arguments):
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/var/lib"], check=True)
    directory, service_directory = (Path(tempfile.mkdtemp()) / name for name in ("main", "etc"))
    resources = ["--memory=128MiB", "--threads=1"]
    config = ["--config", directory / "cluster.toml"]
    rig.run_neroli("cluster", "init", "--dir", directory, "--local", 1, *resources)
    shutil.copytree(directory, service_directory)
    rig.run_neroli("cluster", "up", "--dir", directory)
    rig.run_neroli("cluster", "down", "--dir", directory)

    command = [os.environ["NEROLI_BINARY"], "node", "--id=0", "--data-dir=/var/lib/neroli/0"]
    command += ["--config", service_directory / "cluster.toml", *resources]
    service = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    rig.run_neroli("solve", rig.WORKLOAD_DIRECTORY / "small-axes.toml", *config, "--timeout=60")
    service.terminate()
    service.wait()
    original_directory = directory.rename(directory.with_name("original"))
    copy_option = "-a" if arguments.control else "-r"
    subprocess.run(["cp", copy_option, original_directory, directory], check=True)

    if rig.run_neroli("cluster", "up", "--dir", directory, check=False).returncode != 0:
        return False, "up refuses"
    is_job_listed = "complete" in rig.run_neroli("jobs", *config).stdout
    return not is_job_listed, f"up exits with 0, and {is_job_listed=}"


rig.run_case(check_promise)
