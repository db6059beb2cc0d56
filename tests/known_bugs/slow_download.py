"""`jobs --limit 0` must work over a link of 400 kbit/s. --control omits the limit."""

import subprocess
import tempfile
from pathlib import Path

import rig

BOARD = "HAAIHAAIJBBKJNOKP@@Q"


def check_promise(arguments):
    cluster = rig.Cluster(["2GiB"])
    path = Path(tempfile.mkdtemp()) / "pack.txt"
    path.write_text(f"{BOARD}\n" * 500)
    rig.run_neroli("solve", path, "--config", cluster.config_path)
    commands = [
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root tbf rate 400kbit burst 8kb latency 300ms",
    ]
    for command in [] if arguments.control else commands:
        subprocess.run(command.split(), check=True)
    process = rig.run_neroli("jobs", "--limit", 0, "--config", cluster.config_path, check=False)
    return process.returncode != 0, f"jobs exits with {process.returncode}: {process.stderr}"


rig.run_case(check_promise)
