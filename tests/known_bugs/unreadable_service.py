"""`cluster up` must start its store beside the unreadable directory of a service without jobs.

--control makes that directory readable.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

import rig


def check_promise(arguments):
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/var/lib"], check=True)
    directory = Path(tempfile.mkdtemp()) / "main"
    rig.run_neroli("cluster", "up", "--dir", directory, "--local", 1, "--memory=128MiB")
    rig.run_neroli("cluster", "down", "--dir", directory)
    time.sleep(0.1)  # Exceeds the resolution of modification times.
    Path("/var/lib/neroli/0").mkdir(0o700 if arguments.control else 0, parents=True)

    # Only its capabilities let root search that directory.
    command = ["setpriv", "--bounding-set=-all", os.environ["NEROLI_BINARY"], "cluster", "up"]
    process = subprocess.run([*command, "--dir", directory], capture_output=True, text=True)
    return process.returncode != 0, f"up exits with {process.returncode}: {process.stderr.strip()}"


rig.run_case(check_promise)
