#!/usr/bin/env python3
"""Checks that a simulation seed or a test detects each bug of planted_bugs.toml.

Requires an up-to-date build/ with its tests. Changes neither that directory nor the sources.
"""

import argparse
import json
import re
import resource
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from run_seeds import run_seeds, split_seeds

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY_ROOT / "build"
BUGS = tomllib.loads(Path(__file__).with_name("planted_bugs.toml").read_text())
# Most bugs fail within one chunk. The seeds of a rarer one run in parallel, so that it is not last.
SEED_CHUNK_SIZE = 100
MAX_PROCESSES_PER_BUG = 8
# A process that reaches this limit is killed, which detects nothing. Without a bug, each needs
# under a third of it.
MAX_PROCESS_CPU_SECONDS = 180


class UndetectedBugError(Exception):
    """The bug cannot be planted, or no failure is attributable to it."""


def run_build_command(command: list[str], output_path: Path) -> None:
    """Runs a compiler or linker `command` of the build, with its output at `output_path`."""
    command[command.index("-o") + 1] = str(output_path)
    if subprocess.run(command, cwd=BUILD_DIRECTORY, check=False).returncode != 0:
        raise UndetectedBugError(f"cannot build {output_path.name}")


def compile_bug(bug: dict, directory: Path) -> list[Path]:
    """Copies the bug's files to `directory`, plants it there and returns the object files."""
    path = REPOSITORY_ROOT / bug["file"]
    text = path.read_text() if path.exists() else ""
    replacements = {bug["original"]: bug["replacement"]}
    if "removed_check" in bug:
        replacements[bug["removed_check"]] = "CHECK(true"
    for original, replacement in replacements.items():
        if text.count(original) != 1:
            raise UndetectedBugError(f"{original!r} does not occur exactly once in {bug['file']}")
        text = text.replace(original, replacement)
    sources = bug.get("sources", [bug["file"]])
    for name in {bug["file"], *sources}:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(REPOSITORY_ROOT / name, directory / name)
    (directory / bug["file"]).write_text(text)
    return [compile_copy(source, directory) for source in sources]


def compile_copy(source: str, directory: Path) -> Path:
    """Compiles the copy of `source` in `directory`, whose headers precede the repository's."""
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    path = REPOSITORY_ROOT / source
    [entry] = [entry for entry in entries if Path(entry["file"]).resolve() == path]
    command = [*shlex.split(entry["command"]), "-w", "-iquote", str(directory / "src")]
    command[command.index(entry["file"])] = str(directory / source)
    object_path = directory / f"{source}.o"
    run_build_command(command, object_path)
    return object_path


def link_program(program: Path, object_paths: list[Path]) -> None:
    """Links the target that `program` is named after. `object_paths` supersede its libraries."""
    shell_command = subprocess.check_output(
        ["ninja", "-t", "commands", "-s", program.name], cwd=BUILD_DIRECTORY, text=True
    )
    [link_command] = [part for part in shell_command.split("&&") if f" -o {program.name} " in part]
    linker, *arguments = shlex.split(link_command)
    run_build_command([linker, *map(str, object_paths), *arguments], program)


def detect_by_test(program: Path, test_name: str) -> str:
    command = [program, f"--gtest_filter={test_name}", "--gtest_fail_fast"]
    status = subprocess.run(command, capture_output=True, check=False).returncode
    if status == 0:
        raise UndetectedBugError(f"{test_name} passes")
    if status == -signal.SIGKILL:
        raise UndetectedBugError(f"{test_name} is killed without a failure")
    return f"{test_name} fails"


def find_first_failure(program: Path, max_seed: int) -> str:
    """Returns the output of the lowest seed that fails."""
    seeds, process_count = range(1, max_seed + 1), 1
    while seeds:
        batch = seeds[: process_count * SEED_CHUNK_SIZE]
        with ThreadPoolExecutor(process_count) as pool:
            for summary in pool.map(
                lambda chunk: run_seeds(program, chunk, stops_at_failure=True),
                split_seeds(batch, process_count),
            ):
                if summary.failures:
                    return summary.failures[0]
        seeds, process_count = seeds[len(batch) :], min(process_count + 1, MAX_PROCESSES_PER_BUG)
    raise UndetectedBugError(f"{max_seed} seeds pass")


def detect_by_seeds(program: Path, max_seed: int) -> str:
    failure = find_first_failure(program, max_seed)
    if f"CRASHED ({-signal.SIGKILL})" in failure:
        raise UndetectedBugError(f"a process is killed without a failure: {failure}")
    seed = int(re.match(r"seed=(\d+)", failure)[1])
    if run_seeds(BUILD_DIRECTORY / program.name, range(seed, seed + 1)).failures:
        raise UndetectedBugError(f"seed {seed} also fails without the bug: {failure}")
    return failure


def detect_bug(name: str, max_seed: int) -> bool:
    """Prints the failure that the bug causes, or the reason why there is none."""
    bug = BUGS[name]
    with tempfile.TemporaryDirectory() as directory:
        try:
            program = Path(directory) / bug.get("program", "simulate_cluster")
            link_program(program, compile_bug(bug, Path(directory)))
            if "test" in bug:
                failure = detect_by_test(program, bug["test"])
            else:
                failure = detect_by_seeds(program, max_seed)
        except UndetectedBugError as error:
            print(f"{name}: NOT DETECTED: {error}", flush=True)
            return False
    print(f"{name}: detected: {failure}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="default: every bug")
    parser.add_argument("--max-seed", type=int, default=20_000, help="default: 20000")
    parser.add_argument("--processes", type=int, default=4, help="default: 4")
    arguments = parser.parse_args()
    if unknown_names := [name for name in arguments.names if name not in BUGS]:
        parser.error(f"planted_bugs.toml has no bug named {unknown_names[0]}")

    resource.setrlimit(resource.RLIMIT_CPU, (MAX_PROCESS_CPU_SECONDS, MAX_PROCESS_CPU_SECONDS))
    names = arguments.names or BUGS
    with ThreadPoolExecutor(arguments.processes) as pool:
        results = list(pool.map(lambda name: detect_bug(name, arguments.max_seed), names))
    print(f"{sum(results)} of {len(results)} bugs detected")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
