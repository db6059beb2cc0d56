#!/usr/bin/env python3
"""Writes new puzzles with thin walls, stops, gates, carrying and pushing, for run_combined.py.

Each STEM.expected.json has the result, the `hardest_start` and the `analysis` of a search of single
positions on one node without faults. `analysis` is absent if that search is slow. With --reference,
the result is that of `neroli reference`, which takes minutes per puzzle.
"""

import argparse
import json
import random
from collections.abc import Iterator
from pathlib import Path

from generate_workload import write_workload
from history import Record
from oracle import DEFAULT_BINARY, Oracle
from puzzle_families import LABELS, METRICS, Cell, format_grid, list_cells, list_placements
from puzzles import SHAPE_WEIGHTS

FAMILIES = ("walls", "yard", "carry", "push", "lot", "tiles")
CARRIER_SHAPE = [(0, 0), (0, 2), (1, 0), (1, 1), (1, 2)]
CAR_SHAPES = [[(0, 0), (0, 1)], [(0, 0), (1, 0)]] * 2
CAR_SHAPES += [[(0, 0), (0, 1), (0, 2)], [(0, 0), (1, 0), (2, 0)]]
MAX_ANALYSIS_SECONDS = 8

Piece = list[Cell]


def pack_pieces(
    generator: random.Random, cells: set[Cell], first_shape: Piece, shapes: list[Piece]
) -> list[Piece]:
    """Adds random shapes to the first one until none fits, and returns them in that order."""
    pieces = [generator.choice(list_placements(first_shape, cells))]
    free_cells = cells - set(pieces[0])
    for shape in generator.choices(shapes, k=20 * len(cells)):
        if placements := list_placements(shape, free_cells):
            pieces.append(generator.choice(placements))
            free_cells -= set(pieces[-1])
    return pieces


def choose_thin_walls(
    generator: random.Random, cells: set[Cell], pieces: list[Piece], count: int
) -> dict[Cell, str]:
    """No wall divides one of `pieces`."""
    walls = {}
    for row, column in generator.sample(sorted(cells), count):
        symbol, neighbor = generator.choice([("R", (row, column + 1)), ("D", (row + 1, column))])
        if not any((row, column) in piece and neighbor in piece for piece in pieces):
            walls[row, column] = symbol
    return walls


def generate_definitions(family: str, generator: random.Random) -> Iterator[Record]:
    """Yields one design with ever fewer pieces. The first piece is the goal's."""
    sides = {"lot": (8, 10), "tiles": (3, 5)}.get(family, (5, 7))
    row_count, column_count = generator.randint(*sides), generator.randint(*sides)
    cells = set(list_cells(row_count, column_count))
    shapes = [list(shape) for shape, weight in SHAPE_WEIGHTS.items() for _ in range(weight)]
    shapes = {"lot": CAR_SHAPES, "tiles": [[(0, 0)]]}.get(family, generator.sample(shapes, 6))
    first_shapes = {"carry": CARRIER_SHAPE, "lot": CAR_SHAPES[0], "tiles": [(0, 0)]}
    first_shape = first_shapes.get(family, list_cells(2, 2))
    pieces = pack_pieces(generator, cells, first_shape, shapes)
    goals = [generator.choice(list_placements(first_shape, cells))]
    symbols: dict[Cell, str] = {}
    metric = "push" if family == "push" else generator.choice(METRICS)
    definition: Record = {"carry": True} if family == "carry" else {}
    if family == "lot":
        metric = generator.choice(METRICS[:2])
        definition["kind"] = "parking"
        goals = [[(pieces[0][0][0], column_count - offset) for offset in (2, 1)]]
    elif family == "tiles":
        metric = generator.choice([*METRICS, "push"])
        goals = [[cell] for cell in generator.sample(sorted(cells), generator.randint(5, 7))]
    elif family == "yard":
        gate_column = generator.randrange(column_count - 1)
        for column in range(column_count):
            symbols[row_count, column] = "-" if 0 <= column - gate_column < 2 else "#"
        goal_column = generator.randrange(column_count - 1)
        goals = [[(row_count + 2 + row, goal_column + column) for row, column in first_shape]]
        row_count += 4

    def format_cells(cell_symbols: dict[Cell, str]) -> str:
        return format_grid(row_count, column_count, cell_symbols)

    def label_cells(labeled_pieces: list[Piece]) -> dict[Cell, str]:
        pairs = zip(LABELS, labeled_pieces, strict=False)
        return {cell: label for label, piece in pairs for cell in piece}

    walls = choose_thin_walls(generator, cells, pieces + goals, generator.randint(1, 3))
    definition |= {"metric": metric, "thin_walls": format_cells(walls)}
    definition["goal"] = format_cells(label_cells(goals))
    if metric != "step" and family != "yard":
        stops = {cell for cell in sorted(cells) if generator.random() < 0.7}
        stops |= {pieces[0][0], goals[0][0]}
        definition["stops"] = {"A": format_cells(dict.fromkeys(stops, "+"))}
    for count in range(min(len(pieces), len(LABELS)), len(goals), -1):
        yield definition | {"start": format_cells(symbols | label_cells(pieces[:count]))}


def find_definition(family: str, generator: random.Random, oracle: Oracle, counts: range) -> Record:
    """Most random goals are unreachable, so this keeps only a part of the unsolvable designs."""
    while True:
        for definition in generate_definitions(family, generator):
            job = oracle.solve_puzzle(definition, [f"--max-positions={counts[-1]}"])
            result = job.get("result")
            if result is None or result["reachable_positions"] in counts:
                break
        else:
            continue
        if result and (result["solvable"] or generator.random() < 0.15):
            return definition


def compute_expected_fields(definition: Record, oracle: Oracle) -> Record:
    job = oracle.solve_puzzle(definition, ["--representation=positions", "--hardest-start"])
    options = ["--representation=positions", "--analyze", f"--max-seconds={MAX_ANALYSIS_SECONDS}"]
    job = oracle.solve_puzzle(definition, options) | job
    return job["result"] | {key: job[key] for key in ("hardest_start", "analysis") if key in job}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=FAMILIES)
    parser.add_argument("--min-positions", type=int, default=4_000_000)
    parser.add_argument("--max-positions", type=int, default=40_000_000)
    parser.add_argument("--reference", action="store_true")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()

    oracle = Oracle(arguments.binary, arguments.threads)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for family in arguments.families:
        name = f"{family}-{arguments.seed}"
        counts = range(arguments.min_positions, arguments.max_positions + 1)
        definition = find_definition(family, random.Random(name), oracle, counts)
        expected = compute_expected_fields(definition, oracle)
        if arguments.reference:
            expected |= oracle.get_expected_result({"definition": definition, "expected": None})
        write_workload(arguments.output_directory / name, definition, expected)
        fields = ("reachable_positions", "optimal_moves")
        print(name, json.dumps({key: expected[key] for key in fields}), flush=True)


if __name__ == "__main__":
    main()
