"""`cluster up` must start its store beside the unreadable directory of another cluster.

--control makes that directory readable.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import harness


def check_promise(arguments):
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/var/lib"], check=True)
    directory = Path(tempfile.mkdtemp()) / "main"
    harness.run_neroli("cluster", "up", "--dir", directory, "--local", 1, "--memory=128MiB")
    harness.run_neroli("cluster", "down", "--dir", directory)
    service_directory = Path("/var/lib/neroli/0")
    (service_directory / "positions").mkdir(parents=True)
    (service_directory / "identity").write_text("cluster 0000000000000001 node 0")
    service_directory.chmod(0o700 if arguments.control else 0)

    # Only its capabilities let root search that directory.
    command = ["setpriv", "--bounding-set=-all", os.environ["NEROLI_BINARY"], "cluster", "up"]
    process = subprocess.run([*command, "--dir", directory], capture_output=True, text=True)
    return process.returncode != 0, f"up exits with {process.returncode}: {process.stderr.strip()}"


harness.run_case(check_promise)
