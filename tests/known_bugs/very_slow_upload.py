"""`submit` of a pack must work over an uplink of 150 kbit/s. --control omits the limit."""

import subprocess
import tempfile
from pathlib import Path

import rig

BOARD = "GBBoLoGHIoLMGHIAAMCCCKoMooJKDDEEJFFo"


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"] * 3)
    path = Path(tempfile.mkdtemp()) / "pack.txt"
    path.write_text(f"{BOARD}\n" * 1000)
    commands = [
        "ip link set lo mtu 1500 gso_max_size 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 150kbit quantum 1500",
        "tc qdisc add dev lo parent 1:1 pfifo limit 10",
    ]
    for node_id in [] if arguments.control else cluster.node_ids:
        port = rig.BASE_PORT + 2 * node_id + 1
        commands.append(
            f"tc filter add dev lo parent 1: u32 match ip dport {port} 0xffff flowid 1:1"
        )
    for command in commands:
        subprocess.run(command.split(), check=True)
    process = rig.run_neroli("submit", path, "--config", cluster.config_path, check=False)
    return process.returncode != 0, f"submit exits with {process.returncode}: {process.stderr}"


rig.run_case(check_promise)
