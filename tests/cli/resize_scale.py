"""Resizes a local cluster through a list of sizes under load, and prints the longest requests.

    resize_scale.py [--faults] [--large-job PUZZLE] 9 64 9

With --faults, one node at a time is killed, paused or wiped, and the command is killed too.
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
import unittest
from pathlib import Path

from resize_case import ResizeCase
from support import BINARY


class ScaleRun(ResizeCase):
    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__("run_sizes")
        self.arguments = arguments
        self.random = random.Random(arguments.seed)

    def resize_with_fault(self, node_count: int) -> None:
        """Injects one fault into a running command, and repairs it after the command has ended."""
        command = subprocess.Popen(
            [BINARY, "cluster", "resize", "--dir", "main", "--local", str(node_count)],
            cwd=self.directory,
            env=self.environment,
            stdout=subprocess.DEVNULL,
        )
        phase = self.random.choice(["joining", "joint", "leaving"])
        while command.poll() is None and f'"{phase}"' not in self.config.read_text():
            time.sleep(0.001)
        node_id = self.random.choice(self.read_config()["nodes"])["id"]
        fault = self.random.choice(["kill", "pause", "wipe"])
        print(f"  {fault} node {node_id} in the phase {phase}")
        process_id = None
        with contextlib.suppress(OSError, ValueError):
            process_id = int((self.config.parent / f"node-{node_id}.pid").read_text())
            os.kill(process_id, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        if self.random.random() < 0.5:
            command.kill()
        command.wait()
        if fault == "wipe" and process_id:
            shutil.rmtree(self.config.parent / f"node-{node_id}", ignore_errors=True)
        if fault == "pause" and process_id:
            time.sleep(self.random.uniform(0, 3))
            with contextlib.suppress(OSError):
                os.kill(process_id, signal.SIGCONT)

    def run_sizes(self) -> None:
        first_count, *node_counts = self.arguments.node_counts
        self.start_cluster("main", first_count, ("--threads", 1, "--memory", "160MiB"))
        if puzzle := self.arguments.large_job:
            job_id = self.run_neroli(
                "submit", puzzle, "--representation", "positions"
            ).stdout.strip()
        load = self.start_load()
        time.sleep(2)
        print(f"{first_count} nodes: longest job {load.max_seconds:.2f} s")
        for node_count in node_counts:
            load.max_seconds = 0
            start_time = time.monotonic()
            if self.arguments.faults:
                self.resize_with_fault(node_count)
            self.run_cluster("resize", "--local", node_count)
            seconds = time.monotonic() - start_time
            time.sleep(1)
            print(f"{node_count} nodes after {seconds:.1f} s: longest job {load.max_seconds:.2f} s")
            self.run_cluster("up")
            load.max_seconds = 0
            time.sleep(2)
            print(f"{node_count} nodes, stable: longest job {load.max_seconds:.2f} s", flush=True)
        self.assert_jobs_survive(load)
        print(f"{len(load.job_ids)} jobs are complete and correct")
        if puzzle:
            print("the large job is", self.get_job(job_id)["state"])
            (job,) = self.run_json("result", job_id, "--wait")
            self.assert_expected_result(puzzle, job["result"])
            print("it is correct, with recoveries =", job["statistics"]["recoveries"])


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("node_counts", type=int, nargs="+")
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--large-job", type=lambda text: Path(text).resolve())
    return 0 if unittest.TextTestRunner().run(ScaleRun(parser.parse_args())).wasSuccessful() else 1


if __name__ == "__main__":
    raise SystemExit(main())
