"""`cluster up` must refuse a store that a service has superseded, also after a move of its files.

The node stops without `down`, as in a reboot. --control omits the move to another directory.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import rig


def check_promise(arguments):
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/var/lib"], check=True)
    directory = Path(tempfile.mkdtemp())
    os.chdir(directory)
    binary, resources = os.environ["NEROLI_BINARY"], ["--threads=1", "--memory=128MiB"]
    rig.run_neroli("cluster", "up", "--dir", "main", "--local", 1, *resources)
    process_id = int(Path("main/node-0.pid").read_text())
    os.kill(process_id, signal.SIGTERM)
    has_exited = rig.wait_until(lambda: not Path(f"/proc/{process_id}/exe").exists(), 60)
    rig.require_condition(has_exited, "node 0 has not exited")

    service_directory, config_option = Path("/var/lib/neroli/0"), "--config=etc/cluster.toml"
    shutil.copytree("main", "etc")
    service = subprocess.Popen(
        [binary, "node", config_option, "--id=0", "--data-dir", service_directory, *resources],
        stderr=subprocess.DEVNULL,
    )
    puzzle_path = rig.WORKLOAD_DIRECTORY / "small-parking.toml"
    job_id = rig.run_neroli("submit", puzzle_path, config_option).stdout.strip()
    service.terminate()
    service.wait()
    service_directory.chmod(0)
    time.sleep(0.05)  # File times have the resolution of the kernel's tick.
    if not arguments.control:
        for path in list(Path("main/node-0").glob("jobs.db*")):
            shutil.copy(path, directory)
            path.unlink()
        Path("main/node-0/jobs.db").symlink_to(directory / "jobs.db")

    # Only its capabilities let root search that directory.
    command = ["setpriv", "--bounding-set=-all", binary, "cluster", "up", "--dir", "main"]
    process = subprocess.run(command, capture_output=True, text=True)
    if "may be outdated" in process.stderr:
        return False, "up refuses the store"
    rig.require_condition(process.returncode == 0, f"up failed: {process.stderr}")
    error = rig.run_neroli("status", job_id, config_option, check=False).stderr
    return "no job has this ID" in error, f"up starts the store, and status prints {error=}"


rig.run_case(check_promise)
