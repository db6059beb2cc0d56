"""Concurrent `cluster down` commands must all succeed. --control runs one at a time."""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rig


def check_promise(arguments):
    directory = Path(tempfile.mkdtemp()) / "cluster"
    rig.run_neroli("cluster", "init", "--dir", directory, "--local", 3)

    def stop_cluster(_):
        return rig.run_neroli("cluster", "down", "--dir", directory, check=False)

    with ThreadPoolExecutor(1 if arguments.control else 6) as pool:
        for _ in range(100):
            rig.run_neroli("cluster", "up", "--dir", directory, "--memory=128MiB", "--threads=1")
            for process in pool.map(stop_cluster, range(6)):
                if process.returncode != 0:
                    return True, process.stderr
    return False, "every command succeeded"


rig.run_case(check_promise)
