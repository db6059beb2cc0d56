#!/usr/bin/env python3
"""Prints each include in src/ that src/dependencies.toml does not allow, and each type that two
headers define, and then exits with 1."""

import re
import sys
import tomllib
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "src"


def list_allowed_directories(dependencies: dict[str, list[str]], directory: str) -> list[str]:
    allowed = [directory]
    for current in allowed:
        allowed.extend(name for name in dependencies.get(current, []) if name not in allowed)
    return allowed


def list_violations() -> list[str]:
    dependencies = tomllib.loads((SOURCE_DIRECTORY / "dependencies.toml").read_text())
    violations = []
    for path in sorted([*SOURCE_DIRECTORY.rglob("*.h"), *SOURCE_DIRECTORY.rglob("*.cc")]):
        if path.name.endswith(("_test.cc", "test_helpers.h")):
            continue
        relative_path = path.relative_to(SOURCE_DIRECTORY)
        allowed = list_allowed_directories(dependencies, str(relative_path.parent))
        for directory, name in re.findall(r'^#include "(.+)/(.+)"', path.read_text(), re.MULTILINE):
            if directory not in allowed and (SOURCE_DIRECTORY / directory).is_dir():
                violations.append(f"src/{relative_path} may not include {directory}/{name}")
    return violations


def list_duplicate_types() -> list[str]:
    """The linker silently merges the inline functions of two types with one name."""
    repository = SOURCE_DIRECTORY.parent
    first_paths: dict[tuple[str, str], Path] = {}
    duplicates = []
    for path in sorted([*SOURCE_DIRECTORY.rglob("*.h"), *(repository / "tests").rglob("*.h")]):
        text = path.read_text()
        namespace = " ".join(re.findall(r"^namespace (\S+) \{$", text, re.MULTILINE))
        for name in re.findall(r"^(?:struct|class) (\w+)(?: final)? [:{]", text, re.MULTILINE):
            if (first_path := first_paths.setdefault((namespace, name), path)) != path:
                duplicates.append(f"{first_path} and {path} both define {name}")
    return duplicates


if __name__ == "__main__":
    sys.exit("\n".join(list_violations() + list_duplicate_types()) or 0)
