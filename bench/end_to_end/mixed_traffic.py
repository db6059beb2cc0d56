"""Times concurrent jobs on a running cluster, checks their answers and prints JSON lines."""

import argparse
import contextlib
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

from end_to_end.cluster import BenchmarkError, Cluster, Json, Session
from end_to_end.latency import LatencyProbe, get_percentile
from end_to_end.workload import WORKLOAD_DIRECTORY, Workload, check_job, load_workload

REPOSITORY = WORKLOAD_DIRECTORY.parent
MEDIUM_WORKLOADS = ["sliding-step-100m", "untuned-sliding-6x7", "sliding-skewed"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/mixed_traffic", description=__doc__)
    add = parser.add_argument
    add("measurements", nargs="+", choices=("burst", "medium", "small"))
    add("--config", type=Path, required=True, help="the cluster.toml of an idle cluster")
    add("--binary", type=Path, default=REPOSITORY / "build" / "neroli")
    add("--burst", nargs="+", default=["sliding-step-2g"], metavar="WORKLOAD")
    add("--burst-size", type=int, default=100, help="jobs that are submitted at once")
    add("--one-core-seconds", type=float, help="the mean time of --burst on one busy machine")
    add("--background", default="sliding-step-40g", help="a workload that outlasts the others")
    add("--warm-up", type=float, default=5, help="seconds for which it first runs alone")
    add("--medium", nargs="+", default=MEDIUM_WORKLOADS, metavar="WORKLOAD")
    add("--repeats", type=int, default=3, help="runs of each --medium workload")
    add("--pack", type=Path, default=REPOSITORY / "examples" / "lots.txt", help="one lot per line")
    add("--pack-size", type=int, default=12_000, help="its lines are repeated up to this count")
    add("--timeout", type=float, default=600, help="seconds for each job or command")
    return parser.parse_args()


class MixedTraffic:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.binary = arguments.binary.absolute()
        self.cluster = Cluster(arguments.config)
        self.tag = f"bench-{uuid.uuid4().hex}"

    def run_command(self, *words: object) -> list[Json]:
        command = [
            self.binary,
            *words,
            "--config",
            self.arguments.config,
            "--tag",
            self.tag,
            "--json",
        ]
        process = subprocess.run(
            list(map(str, command)),
            capture_output=True,
            text=True,
            timeout=self.arguments.timeout,
            check=False,
        )
        if process.returncode != 0:
            raise BenchmarkError(process.stderr)
        return [json.loads(line) for line in process.stdout.splitlines()]

    def open_session(self, node_index: int) -> contextlib.closing[Session]:
        return contextlib.closing(Session(self.cluster, node_index, self.arguments.timeout))

    @contextlib.contextmanager
    def run_background_job(self) -> Iterator[None]:
        [job] = self.run_command("submit", load_workload(self.arguments.background).path, "--force")
        time.sleep(self.arguments.warm_up)
        yield
        if job["id"] not in [cancelled["id"] for cancelled in self.run_command("cancel")]:
            raise BenchmarkError("the --background job ended during the measurement")

    def measure_burst(self) -> Json:
        """Submits all jobs in one batch, and times the last result."""
        names = itertools.islice(itertools.cycle(self.arguments.burst), self.arguments.burst_size)
        workloads = list(map(load_workload, names))
        with self.open_session(0) as session:
            status = session.send_request("GET", "/v1/cluster")
        machine_count = len(status["nodes"]) + len(status["workers"])
        start_time = time.monotonic()
        jobs = self.run_command("solve", *(workload.path for workload in workloads), "--force")
        seconds = time.monotonic() - start_time
        for workload, job in zip(workloads, jobs, strict=True):
            check_job(self.binary, workload, job)
        row = {
            "job_count": len(jobs),
            "machine_count": machine_count,
            "seconds": seconds,
            "recoveries": sum(job["statistics"]["recoveries"] for job in jobs),
        }
        if one_core_seconds := self.arguments.one_core_seconds:
            row["time_over_ideal"] = seconds * machine_count / (len(jobs) * one_core_seconds)
        return row

    def time_jobs(self, workload: Workload) -> list[float]:
        times = []
        for node_index in range(self.arguments.repeats):
            with self.open_session(node_index) as session:
                start_time = time.monotonic()
                job = session.solve_puzzle(workload.name, workload.puzzle)
                times.append(time.monotonic() - start_time)
            check_job(self.binary, workload, job)
        return times

    def measure_medium(self) -> Json:
        """Times each workload alone and beside the background job."""
        workloads = list(map(load_workload, self.arguments.medium))
        alone = {
            workload.name: statistics.median(self.time_jobs(workload)) for workload in workloads
        }
        with self.run_background_job():
            beside = {workload.name: self.time_jobs(workload) for workload in workloads}
        ratios = sorted(seconds / alone[name] for name in beside for seconds in beside[name])
        return {
            "p50_slowdown": get_percentile(ratios, 50),
            "p99_slowdown": get_percentile(ratios, 99),
            "alone_seconds": alone,
            "beside_seconds": beside,
        }

    def measure_small(self) -> Json:
        """Times Huarong Dao beside the background job, until a pack has ended."""
        lines = [
            line for line in self.arguments.pack.read_text().splitlines() if line and line[0] != "#"
        ]
        probe = LatencyProbe(
            self.cluster, load_workload("small-huarong-dao-piece"), 20, self.arguments.timeout
        )
        with tempfile.TemporaryDirectory() as directory, self.run_background_job():
            pack = Path(directory, "pack.txt")
            pack.write_text(
                "\n".join(itertools.islice(itertools.cycle(lines), self.arguments.pack_size))
            )
            start_time = time.monotonic()
            probe.start()
            try:
                self.run_command("solve", pack, "--force")
                pack_seconds = time.monotonic() - start_time
            finally:
                probe.stop()
        return probe.summarize_samples(self.binary) | {"pack_seconds": pack_seconds}


def main() -> int:
    traffic = MixedTraffic(parse_arguments())
    try:
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(traffic.run_command, "cancel")
            for name in traffic.arguments.measurements:
                row = getattr(traffic, f"measure_{name}")()
                print(json.dumps({"measurement": name} | row), flush=True)
    except (BenchmarkError, OSError, subprocess.TimeoutExpired) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    return 0
