#!/usr/bin/env python3
"""Writes a new puzzle to STEM.toml and the reference's result to STEM.expected.json."""

import argparse
import json
import random
from pathlib import Path

import puzzles
from history import Record
from oracle import DEFAULT_BINARY, Oracle
from puzzle_families import FAMILIES


def generate_definition(family: str, generator: random.Random, max_count: int) -> Record:
    if family == "sliding":
        size = puzzles.SizeClass(5, 5, 7, range(max_count // 3, max_count))
        return puzzles.generate_puzzle(str(generator.getrandbits(32)), size).definition
    return FAMILIES[family](generator, max_count)


def format_toml_value(value: object) -> str:
    if not isinstance(value, dict):
        return json.dumps(value)  # The other JSON values are also TOML values.
    return "{" + ", ".join(f"{key} = {json.dumps(item)}" for key, item in value.items()) + "}"


def write_workload(stem: Path, definition: Record, expected: Record) -> None:
    text = "".join(f"{key} = {format_toml_value(value)}\n" for key, value in definition.items())
    Path(f"{stem}.toml").write_text(text)
    Path(f"{stem}.expected.json").write_text(json.dumps(expected))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("family", choices=["sliding", *FAMILIES])
    parser.add_argument("stem", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--max-positions", type=int, default=150_000_000)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()

    oracle, generator = Oracle(arguments.binary, arguments.threads), random.Random(arguments.seed)
    max_count = arguments.max_positions
    while True:
        definition = generate_definition(arguments.family, generator, max_count)
        if 5 * oracle.estimate_position_count(definition, max_count) >= max_count:
            break
    expected = oracle.get_expected_result({"definition": definition, "expected": None})
    write_workload(arguments.stem, definition, expected)
    print(f"{arguments.stem}: {expected['reachable_positions']} positions")


if __name__ == "__main__":
    main()
