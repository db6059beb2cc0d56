#!/usr/bin/env python3
"""Runs clang-tidy on C++ files, except on translation units that have passed unchanged before.

A pass is recorded under a hash of clang-tidy's version and configuration, the compile command, and
the text of the source and of every file that it includes. Paths are hashed relative to the
repository, so that clones and worktrees share the cache.
"""

import argparse
import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
COMPILE_COMMANDS_PATH = REPOSITORY_ROOT / "build-lint/compile_commands.json"
CACHE_DIRECTORY = Path(os.getenv("XDG_CACHE_HOME") or Path.home() / ".cache") / "neroli/clang-tidy"


@dataclass
class TranslationUnit:
    source: str
    # Empty if the lint preset does not compile the source. clang-tidy then infers a command.
    command: str = ""
    # The source and every file that it includes, directly or not.
    input_paths: frozenset[str] = frozenset()


def read_translation_units(job_count: int) -> dict[str, TranslationUnit]:
    """Returns the translation units of the lint preset, by the path of their source."""
    commands = {
        entry["file"]: entry["command"] for entry in json.loads(COMPILE_COMMANDS_PATH.read_text())
    }
    scan_output = subprocess.check_output(
        [
            "clang-scan-deps-19",
            "--format=experimental-full",
            f"--compilation-database={COMPILE_COMMANDS_PATH}",
            "-j",
            str(job_count),
        ]
    )
    units = {}
    for scanned_unit in json.loads(scan_output)["translation-units"]:
        scan = scanned_unit["commands"][0]
        source = scan["input-file"]
        input_paths = frozenset(os.path.normpath(path) for path in scan["file-deps"])
        units[source] = TranslationUnit(source, commands[source], input_paths)
    return units


def select_units(
    units: dict[str, TranslationUnit], paths: list[str], has_all_includers: bool
) -> list[TranslationUnit]:
    """Returns units that cover `paths`, the largest first so that none runs alone at the end."""
    sources = (path for path in paths if path.endswith(".cc"))
    selected = {source: units.get(source, TranslationUnit(source)) for source in sources}
    for header in (path for path in paths if path.endswith(".h")):
        includers = {unit.source: unit for unit in units.values() if header in unit.input_paths}
        if has_all_includers:
            selected |= includers
        elif includers and selected.keys().isdisjoint(includers):
            unit = min(includers.values(), key=lambda unit: len(unit.input_paths))
            selected[unit.source] = unit
    return sorted(selected.values(), key=lambda unit: -os.path.getsize(unit.source))


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def get_cache_path(unit: TranslationUnit, tool_description: str) -> Path:
    lines = [unit.command, *(f"{path} {hash_file(path)}" for path in unit.input_paths)]
    relative_lines = sorted(line.replace(str(REPOSITORY_ROOT), ".") for line in lines)
    key_text = "\n".join([tool_description, *relative_lines])
    return CACHE_DIRECTORY / hashlib.sha256(key_text.encode()).hexdigest()


def check_unit(program: str, unit: TranslationUnit, cache_path: Path) -> bool:
    """Runs clang-tidy, and either prints its findings or records the pass at `cache_path`."""
    result = subprocess.run(
        [program, "--quiet", "-p", str(COMPILE_COMMANDS_PATH.parent), unit.source],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )
    if result.returncode != 0:
        print(result.stdout, end="", flush=True)
        return False
    # If an input was edited after it was hashed, the pass is that of another text.
    is_unchanged = all(hash_file(path) == hash_file.__wrapped__(path) for path in unit.input_paths)
    if unit.command and is_unchanged:
        cache_path.touch()
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+")
    parser.add_argument("--program", default="clang-tidy", help="the path of clang-tidy")
    parser.add_argument("--jobs", type=int, default=1, help="clang-tidy processes at once")
    parser.add_argument(
        "--all-includers",
        action="store_true",
        help="check a header in every source that includes it, instead of in one",
    )
    arguments = parser.parse_args()

    paths = [os.path.abspath(file) for file in arguments.files]
    units = read_translation_units(arguments.jobs)
    selected_units = select_units(units, paths, arguments.all_includers)

    version = subprocess.check_output([arguments.program, "--version"], text=True)
    tool_description = version + (REPOSITORY_ROOT / ".clang-tidy").read_text()
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    cache_paths = [get_cache_path(unit, tool_description) for unit in selected_units]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        checks = [
            executor.submit(check_unit, arguments.program, unit, cache_path)
            for unit, cache_path in zip(selected_units, cache_paths, strict=True)
            if not cache_path.exists()
        ]
    failed_count = sum(not check.result() for check in checks)
    cached_count = len(selected_units) - len(checks)
    print(f"clang-tidy: {len(checks)} checked, {cached_count} cached, {failed_count} failed")
    return 1 if failed_count else 0


if __name__ == "__main__":
    sys.exit(main())
