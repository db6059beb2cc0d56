#!/usr/bin/env python3
"""Plants each bug of planted_bugs.toml in a copy of the sources, and runs seeds until one fails."""

import argparse
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from run_seeds import run_seeds, split_seeds

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUGS = tomllib.loads(Path(__file__).with_name("planted_bugs.toml").read_text())


def find_first_failure(program: Path, max_seed: int, process_count: int) -> str | None:
    """Returns the report of the lowest failing seed, from batches of growing size."""
    first_seed = 1
    with ThreadPoolExecutor(process_count) as pool:
        while first_seed <= max_seed:
            seeds = range(first_seed, min(3 * first_seed + 100, max_seed + 1))
            chunks = split_seeds(seeds, process_count)
            for summary in list(pool.map(lambda chunk: run_seeds(program, chunk, True), chunks)):
                if summary.failures:
                    return summary.failures[0]
            first_seed = seeds.stop
    return None


def detect_bug(directory: Path, name: str, max_seed: int, process_count: int) -> bool:
    """Builds and runs the copy in `directory` with one bug, and restores the copy."""
    bug = BUGS[name]
    path = directory / bug["file"]
    source = path.read_text()
    if source.count(bug["original"]) != 1:
        print(f"{name}: STALE: the original text does not occur exactly once in {bug['file']}")
        return False
    path.write_text(source.replace(bug["original"], bug["replacement"]))
    target = "job_protocols_test" if "test" in bug else "simulate_cluster"
    build_command = ["ninja", "--quiet", "-C", "build", f"-j{process_count}", target]
    subprocess.run(build_command, cwd=directory, check=True)
    path.write_text(source)
    if "test" in bug:
        command = ["build/job_protocols_test", f"--gtest_filter={bug['test']}"]
        process = subprocess.run(command, cwd=directory, capture_output=True, check=False)
        print(f"{name}: {'found' if process.returncode else 'NOT FOUND'} by {bug['test']}")
        return process.returncode != 0
    failure = find_first_failure(directory / "build/simulate_cluster", max_seed, process_count)
    print(f"{name}: {failure or f'NOT FOUND in {max_seed} seeds'}", flush=True)
    return failure is not None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="default: every bug")
    parser.add_argument("--max-seed", type=int, default=20_000, help="default: 20000")
    parser.add_argument("--processes", type=int, default=4, help="default: 4")
    arguments = parser.parse_args()
    if unknown_names := [name for name in arguments.names if name not in BUGS]:
        parser.error(f"planted_bugs.toml has no bug named {unknown_names[0]}")

    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "neroli"
        shutil.copytree(REPOSITORY_ROOT, directory, ignore=shutil.ignore_patterns(".git", "build*"))
        configure_command = [
            "cmake",
            "-S",
            ".",
            "-B",
            "build",
            "-G",
            "Ninja",
            "-DCMAKE_CXX_FLAGS=-w",
        ]
        subprocess.run(configure_command, cwd=directory, check=True, stdout=subprocess.DEVNULL)
        results = [
            detect_bug(directory, name, arguments.max_seed, arguments.processes)
            for name in arguments.names or BUGS
        ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
