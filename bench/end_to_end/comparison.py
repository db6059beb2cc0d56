"""Runs two builds alternately, and prints their ratios of time and memory, worst first."""

import argparse
import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from end_to_end.cluster import BenchmarkError, Json, Session, run_local_cluster
from end_to_end.workload import Workload, check_job, load_workload

NODE_MEMORY = "4GiB"
JOB_TIMEOUT_SECONDS = 900
MIN_RUN_SECONDS = 0.5  # A shorter job is repeated for this long, and its median counts.


@dataclass(frozen=True)
class Case:
    workload: Workload
    interface: str  # "cli" or "http"
    nodes: int
    threads: int
    options: tuple[str, ...] = ()  # Only for "cli", as is `copies`.
    copies: int = 1

    @property
    def label(self) -> str:
        name = self.workload.name + (f"*{self.copies}" if self.copies > 1 else "")
        return " ".join([name, self.interface, f"{self.nodes}x{self.threads}", *self.options])


@dataclass(frozen=True)
class Run:
    seconds: float
    job: Json

    @property
    def memory_mib(self) -> float:
        return float(self.job["statistics"]["peak_node_memory_bytes"]) / 2**20


@dataclass(frozen=True)
class Comparison:
    label: str
    old_seconds: list[float]
    new_seconds: list[float]
    old_memory_mib: float
    new_memory_mib: float

    @property
    def time_ratio(self) -> float:
        return statistics.median(self.new_seconds) / statistics.median(self.old_seconds)

    @property
    def memory_ratio(self) -> float:
        return self.new_memory_mib / self.old_memory_mib


class CorePool:
    """Gives concurrent cases disjoint cores, as far as the process has enough. Thread-safe."""

    def __init__(self) -> None:
        self.free_cores = sorted(os.sched_getaffinity(0))
        self.core_count = len(self.free_cores)
        self.condition = threading.Condition()

    @contextlib.contextmanager
    def reserve_cores(self, count: int) -> Iterator[None]:
        """Confines the calling thread, and the processes that it starts, to `count` cores."""
        count = min(count, self.core_count)
        with self.condition:
            self.condition.wait_for(lambda: len(self.free_cores) >= count)
            cores, self.free_cores = self.free_cores[:count], self.free_cores[count:]
        try:
            os.sched_setaffinity(0, cores)
            yield
        finally:
            with self.condition:
                self.free_cores += cores
                self.condition.notify_all()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/compare", description=__doc__)
    add = parser.add_argument
    add("old", type=Path, help="the program to compare against")
    add("new", type=Path, help="the program to judge")
    add("--cases", type=Path, default=Path(__file__).resolve().parents[1] / "comparison.toml")
    add("--select", default="", metavar="REGEX", help="only the cases whose row matches")
    add("--repeats", type=int, default=3, help="runs of each program per case (default: 3)")
    add("--max-ratio", type=float, help="exit with 1 if a time ratio is greater")
    arguments = parser.parse_args()
    if arguments.repeats < 1:
        parser.error("--repeats must be positive")
    return arguments


def load_cases(path: Path, pattern: str) -> list[Case]:
    cases = []
    for group in tomllib.loads(path.read_text())["groups"]:
        names, options = group.pop("workloads"), tuple(group.pop("options", ()))
        cases += [Case(load_workload(name), options=options, **group) for name in names]
    return [case for case in cases if re.search(pattern, case.label)]


def time_job(solve_puzzle: Callable[[], Json]) -> Run:
    runs: list[Run] = []
    while sum(run.seconds for run in runs) < MIN_RUN_SECONDS:
        start_time = time.monotonic()
        job = solve_puzzle()
        runs.append(Run(time.monotonic() - start_time, job))
    return Run(statistics.median(run.seconds for run in runs), runs[0].job)


def run_solve_command(command: list[str]) -> Json:
    """Returns the last job that `command` prints."""
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        raise BenchmarkError(f"exit status {process.returncode}: {process.stderr.strip()}")
    job: Json = json.loads(process.stdout.splitlines()[-1])
    return job


def run_case(binary: Path, case: Case) -> Run:
    """Times the whole `solve` command, or the requests to a new cluster. Checks the answer."""
    workload = case.workload
    resources = [f"--threads={case.threads}", f"--memory={NODE_MEMORY}"]
    if case.interface == "cli":
        command = [str(binary), "solve", *[str(workload.path)] * case.copies, *resources]
        command += [f"--nodes={case.nodes}", "--force", "--json", *case.options]
        run = time_job(lambda: run_solve_command(command))
    else:
        with (
            run_local_cluster(binary, [f"--local={case.nodes}", *resources]) as cluster,
            contextlib.closing(Session(cluster, 0, JOB_TIMEOUT_SECONDS)) as session,
        ):
            run = time_job(lambda: session.solve_puzzle(workload.name, workload.puzzle))
    check_job(binary, workload, run.job)
    return run


def compare_case(arguments: argparse.Namespace, case: Case, pool: CorePool) -> Comparison | None:
    """Returns None, after printing the cause, if a run fails or the results differ."""
    old_runs, new_runs = [], []
    try:
        with pool.reserve_cores(case.nodes * case.threads):
            for _ in range(arguments.repeats):
                old_runs.append(run_case(arguments.old.absolute(), case))
                new_runs.append(run_case(arguments.new.absolute(), case))
        if any(run.job["result"] != old_runs[0].job["result"] for run in old_runs + new_runs):
            raise BenchmarkError("the results differ")
    except (BenchmarkError, subprocess.CalledProcessError) as error:
        print(f"FAILED {case.label}: {error}", file=sys.stderr)
        return None
    return Comparison(
        case.label,
        [run.seconds for run in old_runs],
        [run.seconds for run in new_runs],
        statistics.median(run.memory_mib for run in old_runs),
        statistics.median(run.memory_mib for run in new_runs),
    )


def format_seconds(seconds: list[float]) -> str:
    return f"{statistics.median(seconds):.3g} ({max(seconds):.3g})"


def print_comparisons(comparisons: list[Comparison]) -> None:
    row = "{:>5} {:>6} {:>17} {:>17} {:>8} {:>8}  {}".format
    print(row("time", "memory", "old s (worst)", "new s (worst)", "old MiB", "new MiB", "case"))
    for comparison in sorted(comparisons, key=lambda item: -item.time_ratio):
        print(
            row(
                f"{comparison.time_ratio:.2f}",
                f"{comparison.memory_ratio:.2f}",
                format_seconds(comparison.old_seconds),
                format_seconds(comparison.new_seconds),
                round(comparison.old_memory_mib),
                round(comparison.new_memory_mib),
                comparison.label,
            )
        )
    for name, ratios in (
        ("time", {item.label: item.time_ratio for item in comparisons}),
        ("memory", {item.label: item.memory_ratio for item in comparisons}),
    ):
        worst_label = max(ratios, key=ratios.__getitem__)
        print(
            f"{name} ratio of {len(ratios)} cases: "
            f"geometric mean {statistics.geometric_mean(ratios.values()):.2f}, "
            f"worst {ratios[worst_label]:.2f} ({worst_label})"
        )


def main() -> int:
    arguments = parse_arguments()
    pool = CorePool()
    try:
        cases = load_cases(arguments.cases, arguments.select)
        with ThreadPoolExecutor(pool.core_count) as executor:
            outcomes = list(executor.map(lambda case: compare_case(arguments, case, pool), cases))
    except OSError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    comparisons = [outcome for outcome in outcomes if outcome]
    if not comparisons:
        print(f"error: none of {len(cases)} selected cases has completed", file=sys.stderr)
        return 1
    print_comparisons(comparisons)
    worst_ratio = max(comparison.time_ratio for comparison in comparisons)
    is_too_slow = arguments.max_ratio is not None and worst_ratio > arguments.max_ratio
    return 1 if is_too_slow or len(comparisons) < len(cases) else 0
