"""Random puzzles of the families that have their own key encoding or move generator.

Each function returns a definition with at most `max_count` positions, which may be unsolvable.
"""

import math
import random
import string
from collections.abc import Callable

from history import Record

Cell = tuple[int, int]  # (row, column)

LABELS = string.ascii_uppercase + string.ascii_lowercase
METRICS = ("step", "slide", "piece")


def format_grid(row_count: int, column_count: int, symbols: dict[Cell, str]) -> str:
    return "\n".join(
        "".join(symbols.get((row, column), ".") for column in range(column_count))
        for row in range(row_count)
    )


def list_cells(row_count: int, column_count: int) -> list[Cell]:
    return [(row, column) for row in range(row_count) for column in range(column_count)]


def list_placements(shape: list[Cell], free_cells: set[Cell]) -> list[list[Cell]]:
    """Precondition: `shape` contains the offset (0, 0)."""
    placements = ([(row + r, column + c) for r, c in shape] for row, column in sorted(free_cells))
    return [cells for cells in placements if free_cells.issuperset(cells)]


def generate_tiles(generator: random.Random, max_count: int) -> Record:
    """One-cell pieces, most of them distinct."""
    while True:
        row_count, column_count = generator.randint(2, 4), generator.randint(3, 7)
        cells = list_cells(row_count, column_count)
        empty_count, identical_count = generator.randint(1, 3), generator.randint(1, 4)
        count = math.factorial(len(cells))
        count //= math.factorial(empty_count) * math.factorial(identical_count)
        if (
            max_count // 20 <= count <= max_count
            and len(cells) >= empty_count + identical_count + 3
        ):
            break
    labels = LABELS[: len(cells) - empty_count]

    def format_random_grid(count: int) -> str:
        symbols = dict(zip(generator.sample(cells, count), labels, strict=False))
        return format_grid(row_count, column_count, symbols)

    return {
        "metric": generator.choice(METRICS),
        "distinct": True,
        "interchangeable": [list(labels[-identical_count:])] if identical_count > 1 else [],
        "start": format_random_grid(len(labels)),
        "goal": format_random_grid(generator.randint(3, len(labels) - identical_count)),
    }


def generate_parking(generator: random.Random, max_count: int) -> Record:
    """The lot's side follows from `max_count`, which is only an estimate above a million."""
    side = 6 if max_count <= 1_000_000 else generator.randint(8, 9)
    cells = set(list_cells(side, side))
    target_row = generator.randrange(side)
    symbols = {(target_row, 0): "A", (target_row, 1): "A"}
    occupied_count = generator.uniform(0.55, 0.8) * side * side
    for label in LABELS[1:]:
        line = [(0, offset) for offset in range(generator.choice([2, 2, 3]))]
        shape = generator.choice([line, [cell[::-1] for cell in line]])
        placements = list_placements(shape, cells - symbols.keys())
        if placements and len(symbols) < occupied_count:
            symbols |= dict.fromkeys(generator.choice(placements), label)
    return {
        "kind": "parking",
        "target": "A",
        "metric": generator.choice(METRICS[:2]),
        "start": format_grid(side, side, symbols),
    }


def generate_board(
    generator: random.Random, max_count: int, sides: range, wall_share: float, axis_share: float
) -> Record:
    """Adds pieces while the product of their placement counts stays within `max_count`."""
    row_count, column_count = generator.choice(sides), generator.choice(sides)
    cells = list_cells(row_count, column_count)
    symbols = dict.fromkeys(generator.sample(cells, int(wall_share * len(cells))), "#")
    open_cells = set(cells) - symbols.keys()
    definition: Record = {"horizontal": [], "vertical": []}
    count, shape = 1, [(0, 0)]
    for label in string.ascii_uppercase:
        if generator.random() < 0.7:
            shape = list_cells(generator.randint(1, 3), generator.randint(1, 3))
            shape = shape[: generator.randint(1, len(shape))]
        placements = list_placements(shape, open_cells)
        free_placements = list_placements(shape, open_cells - symbols.keys())
        if not free_placements:
            continue
        start = generator.choice(free_placements)
        axis = generator.randrange(2) if generator.random() < axis_share else None
        if axis is not None:
            placements = [item for item in placements if item[0][axis] == start[0][axis]]
        if count * len(placements) > max_count:
            continue
        count *= len(placements)
        symbols |= dict.fromkeys(start, label)
        if axis is not None:
            definition[("horizontal", "vertical")[axis]].append(label)
        goal = dict.fromkeys(generator.choice(placements), label)
        definition.setdefault("goal", format_grid(row_count, column_count, goal))
    return definition | {"start": format_grid(row_count, column_count, symbols)}


def generate_large_board(generator: random.Random, max_count: int) -> Record:
    """A board of over 64 cells with walls. Half of the pieces move on one axis."""
    definition = generate_board(generator, max_count, range(9, 21), generator.uniform(0, 0.2), 0.5)
    return definition | {"metric": generator.choice(METRICS)}


def generate_open_board(generator: random.Random, max_count: int) -> Record:
    """A few pieces that reach almost every cell in one move: 500 to 3,000 moves per position."""
    return generate_board(generator, max_count, range(14, 33), 0.02, 0) | {"metric": "piece"}


FAMILIES: dict[str, Callable[[random.Random, int], Record]] = {
    "tiles": generate_tiles,
    "parking": generate_parking,
    "large-board": generate_large_board,
    "open-board": generate_open_board,
}
