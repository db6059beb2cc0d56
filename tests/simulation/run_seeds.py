#!/usr/bin/env python3
"""Runs a range of simulation seeds in parallel, and continues after a seed that crashes."""

import argparse
import os
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

REQUIRED_PROBES_PATH = Path(__file__).with_name("required_probes.txt")
# Each process solves the puzzle pool again, so chunks are large.
MAX_CHUNK_SIZE = 2500
# The rarest required probes occur once in about 600 seeds, and any change redraws those seeds.
EXTRA_SEED_BATCH_SIZE = 250
MAX_EXTRA_SEED_COUNT = 5000


@dataclass
class Summary:
    """The outcome of a range of seeds."""

    failures: list[str] = field(default_factory=list)
    totals: Counter[str] = field(default_factory=Counter)
    probes: Counter[str] = field(default_factory=Counter)

    def add_summary(self, other: "Summary") -> None:
        self.failures += other.failures
        self.totals += other.totals
        self.probes += other.probes


def run_seeds(program: Path, seeds: range, stops_at_failure: bool = False) -> Summary:
    """Runs `seeds` in one process, and the rest in another one after each crash."""
    summary = Summary()
    next_seed = seeds.start
    while next_seed < seeds.stop and not (stops_at_failure and summary.failures):
        command = [str(program), str(next_seed), str(seeds.stop - next_seed)]
        command += ["--stop-at-failure"] * stops_at_failure
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        for line in process.stdout.splitlines():
            if line.startswith("probe "):
                _, name, count = line.split()
                summary.probes[name] += int(count)
                continue
            next_seed += 1
            counts = re.findall(r" (jobs|faults|events|seconds)=(\d+)", line.split(" FAILED")[0])
            summary.totals.update({name: int(count) for name, count in counts}, seeds=1)
            if not line.endswith(" ok"):
                summary.failures.append(line)
        if process.returncode not in (0, 1) or not process.stdout:
            details = " ".join(process.stderr.split())
            summary.failures.append(f"seed={next_seed} CRASHED ({process.returncode}) {details}")
            next_seed += 1
    return summary


def split_seeds(seeds: range, process_count: int) -> list[range]:
    """Returns consecutive ranges, at least one per process if there are enough seeds."""
    chunk_size = min(MAX_CHUNK_SIZE, -(-len(seeds) // process_count))
    return [seeds[index : index + chunk_size] for index in range(0, len(seeds), chunk_size)]


def run_seeds_in_parallel(program: Path, seeds: range, process_count: int) -> Summary:
    """Prints the failures of each chunk when it ends."""
    chunks = split_seeds(seeds, process_count)
    total = Summary()
    with ThreadPoolExecutor(process_count) as pool:
        for summary in pool.map(lambda chunk: run_seeds(program, chunk), chunks):
            for failure in summary.failures:
                print(failure, flush=True)
            total.add_summary(summary)
    return total


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the path of simulate_cluster")
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    parser.add_argument(
        "--processes",
        type=int,
        default=min(len(os.sched_getaffinity(0)), 8),
        help="default: one per core, at most 8",
    )
    parser.add_argument(
        "--require-probes",
        action="store_true",
        help=f"add up to {MAX_EXTRA_SEED_COUNT} seeds until they reach every probe of "
        f"{REQUIRED_PROBES_PATH.name}, and fail otherwise",
    )
    arguments = parser.parse_args()
    if min(arguments.first_seed, arguments.seed_count, arguments.processes) < 1:
        parser.error("first_seed, seed_count and --processes must be positive")

    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    program = arguments.program.resolve()
    summary = run_seeds_in_parallel(program, seeds, arguments.processes)
    required_probes = REQUIRED_PROBES_PATH.read_text().split() if arguments.require_probes else []
    for first_seed in range(seeds.stop, seeds.stop + MAX_EXTRA_SEED_COUNT, EXTRA_SEED_BATCH_SIZE):
        if summary.failures or summary.probes.keys() >= set(required_probes):
            break
        extra_seeds = range(first_seed, first_seed + EXTRA_SEED_BATCH_SIZE)
        summary.add_summary(run_seeds_in_parallel(program, extra_seeds, arguments.processes))
    for name, count in sorted(summary.probes.items()):
        print(f"probe {name} {count}")
    missing_probes = [name for name in required_probes if name not in summary.probes]
    for name in missing_probes:
        print(f"FAILED: no seed reaches the probe {name}")
    totals = " ".join(f"{name}={count}" for name, count in summary.totals.items())
    print(f"{totals} failures={len(summary.failures)}")
    return 1 if summary.failures or missing_probes else 0


if __name__ == "__main__":
    sys.exit(main())
