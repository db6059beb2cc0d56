"""The puzzles of a load: fixed workloads, and new ones that are generated from a seed."""

import collections
import dataclasses
import functools
import json
import random
import string
import tomllib
from pathlib import Path

from history import Record
from puzzle_families import FAMILIES, format_grid

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
WORKLOAD_DIRECTORY = REPOSITORY_ROOT / "workloads"

Shape = tuple[tuple[int, int], ...]  # (row, column) offsets from the first cell in row-major order

SHAPE_WEIGHTS: dict[Shape, int] = {
    ((0, 0),): 4,
    ((0, 0), (0, 1)): 5,
    ((0, 0), (1, 0)): 5,
    ((0, 0), (0, 1), (0, 2)): 1,
    ((0, 0), (0, 1), (1, 0)): 1,
    ((0, 0), (1, -1), (1, 0)): 1,
    ((0, 0), (0, 1), (1, 0), (1, 1)): 2,
}


@dataclasses.dataclass(frozen=True)
class Puzzle:
    name: str
    definition: Record
    expected: Record | None = None


@dataclasses.dataclass(frozen=True)
class SizeClass:
    row_count: int
    column_count: int
    empty_count: int
    packing_counts: range  # The packing count is an upper bound of the reachable positions.


SMALL = SizeClass(5, 4, 3, range(5_000, 300_000))
MEDIUM = SizeClass(5, 5, 6, range(4_000_000, 12_000_000))


def load_workload(name: str) -> Puzzle:
    """`name` is a stem in `workloads/`, or an absolute one from generate_workload.py."""
    definition = tomllib.loads((WORKLOAD_DIRECTORY / f"{name}.toml").read_text())
    expected = json.loads((WORKLOAD_DIRECTORY / f"{name}.expected.json").read_text())
    return Puzzle(Path(name).name, definition, expected)


def load_small_workloads() -> list[Puzzle]:
    paths = [*WORKLOAD_DIRECTORY.glob("small-*.toml"), *WORKLOAD_DIRECTORY.glob("*-deep.toml")]
    return [load_workload(path.stem) for path in sorted(paths)]


def get_shape_mask(size: SizeClass, shape: Shape, cell: int) -> int | None:
    """Returns the bits of the cells that `shape` covers from `cell`, or None if it does not fit."""
    row, column = divmod(cell, size.column_count)
    cells = [(row + row_offset, column + column_offset) for row_offset, column_offset in shape]
    if all(r < size.row_count and 0 <= c < size.column_count for r, c in cells):
        return sum(1 << (r * size.column_count + c) for r, c in cells)
    return None


def count_packings(size: SizeClass, shapes: list[Shape]) -> int:
    """Counts the placements of `shapes`, of which the first differs from all others."""
    cell_count = size.row_count * size.column_count
    classes = [(shapes[0], 1), *collections.Counter(shapes[1:]).items()]
    classes.append((((0, 0),), size.empty_count))
    masks = [[get_shape_mask(size, shape, c) for shape, _ in classes] for c in range(cell_count)]

    @functools.cache
    def count_completions(occupied: int, remaining: tuple[int, ...]) -> int:
        cell = (~occupied & (occupied + 1)).bit_length() - 1
        if cell == cell_count:
            return 1
        return sum(
            count_completions(occupied | mask, (*remaining[:i], count - 1, *remaining[i + 1 :]))
            for i, (count, mask) in enumerate(zip(remaining, masks[cell], strict=True))
            if count and mask and not mask & occupied
        )

    return count_completions(0, tuple(count for _, count in classes))


def generate_pieces(generator: random.Random, size: SizeClass) -> list[tuple[Shape, int]]:
    """Returns (shape, mask) pairs that fill all but `size.empty_count` cells, largest first."""
    cells = range(size.row_count * size.column_count)
    occupied = sum(1 << cell for cell in generator.sample(cells, size.empty_count))
    pieces = []
    for cell in cells:
        masks = {shape: get_shape_mask(size, shape, cell) for shape in SHAPE_WEIGHTS}
        fitting = [(shape, mask) for shape, mask in masks.items() if mask and not mask & occupied]
        if fitting:
            weights = [SHAPE_WEIGHTS[shape] for shape, _ in fitting]
            pieces += generator.choices(fitting, weights)
            occupied |= pieces[-1][1]
    return sorted(pieces, key=lambda piece: -len(piece[0]))


def format_masks(size: SizeClass, masks: list[int]) -> str:
    symbols = {
        divmod(cell, size.column_count): label
        for label, mask in zip(string.ascii_uppercase, masks, strict=False)
        for cell in range(mask.bit_length())
        if mask >> cell & 1
    }
    return format_grid(size.row_count, size.column_count, symbols)


def generate_puzzle(name: str, size: SizeClass) -> Puzzle:
    """Returns a sliding puzzle that depends only on `name` and `size`. It may be unsolvable."""
    generator = random.Random(name)
    while True:
        pieces = generate_pieces(generator, size)
        if count_packings(size, [shape for shape, _ in pieces]) in size.packing_counts:
            break
    target_shape, target_mask = pieces[0]
    masks = [
        get_shape_mask(size, target_shape, cell)
        for cell in range(size.row_count * size.column_count)
    ]
    goal_mask = generator.choice([mask for mask in masks if mask and not mask & target_mask])
    definition = {
        "kind": "sliding",
        "metric": generator.choice(["step", "slide", "piece"]),
        "start": format_masks(size, [mask for _, mask in pieces]),
        "goal": format_masks(size, [goal_mask]),
    }
    return Puzzle(name, definition)


def generate_small_puzzle(seed: int, index: int) -> Puzzle:
    """Consecutive indices give puzzles of different families."""
    name = f"small-{seed}-{index}"
    family = ("sliding", "tiles", "parking", "large-board")[index % 4]
    if family == "sliding":
        return generate_puzzle(name, SMALL)
    return Puzzle(name, FAMILIES[family](random.Random(name), 100_000))
