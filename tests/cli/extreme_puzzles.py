"""Seeded puzzles whose successors, goals, lanes or classes are near the documented limits."""

SIZE = 32


def create_grid(row_count, column_count, cell="."):
    return [[cell] * column_count for _ in range(row_count)]


def format_grid(grid):
    return "\n".join(" ".join(row) for row in grid)


def create_sparse_board(generator):
    """Each position has up to 200,000 successors, and a goal is near or far."""
    piece_count = generator.choice([8, 60, 255])
    cells = generator.sample([divmod(cell, SIZE) for cell in range(SIZE * SIZE)], piece_count + 3)
    start, goal = create_grid(SIZE, SIZE), create_grid(SIZE, SIZE)
    for index, (row, column) in enumerate(cells[3:]):
        start[row][column] = f"p{index}"
    for index, (row, column) in enumerate(cells[: generator.randint(1, 3)]):
        goal[row][column] = f"p{index}"
    return {
        "start": start,
        "goal": format_grid(goal),
        "distinct": generator.random() < 0.7,
        "metric": generator.choice(["piece", "piece", "slide", "step", "push"]),
    }


def create_carriers(generator):
    """Each position has up to millions of successors."""
    start, goal = create_grid(SIZE, SIZE), create_grid(SIZE, SIZE)
    for index in range(generator.choice([2, 8, 16])):
        tiles = [f"t{index}x{column}" for column in range(8)]
        start[2 * index][:10] = [f"C{index}", *tiles, f"C{index}"]
    for index in range(generator.randint(1, 2)):
        goal[SIZE - 1 - index][SIZE - 1] = f"t{index}x0"
    return {"start": start, "goal": format_grid(goal), "carry": True, "distinct": True}


def create_long_lanes(generator):
    lane_count, crossing_count = generator.choice([2, 3, 8]), generator.choice([0, 3, 20])
    return create_lanes(generator, lane_count, 4, crossing_count, generator.choice([1, 8, 64]))


def create_lanes(generator, lane_count, car_count, crossing_count, goal_count):
    """A column of 4 cars has 20,475 placements. Horizontal cars can cross the columns."""
    crossing_rows = generator.sample(range(SIZE), crossing_count)

    def place_columns():
        grid = create_grid(SIZE, lane_count + 2)
        for column in range(lane_count):
            for index, offset in enumerate(
                sorted(generator.sample(range(SIZE - car_count), car_count))
            ):
                row = offset + index
                grid[row][column] = grid[row + 1][column] = f"v{column}x{index}"
        return grid

    start = place_columns()
    for row in crossing_rows:
        start[row][-2:] = [f"h{row}"] * 2
    return {
        "kind": "parking",
        "metric": generator.choice(["step", "slide"]),
        "start": start,
        "goal": [format_grid(place_columns()) for _ in range(goal_count)],
    }


def create_blockers(generator):
    return create_blocked_lot(generator.choice([5, 7, 12]), generator.choice([6, 19, SIZE]))


def create_blocked_lot(blocker_count, row_count):
    """The optimal depth has (row_count - 2) ** blocker_count goal positions."""
    start = create_grid(row_count, blocker_count + 2)
    start[-1][:2] = ["A", "A"]
    for index in range(blocker_count):
        start[-1][index + 2] = start[-2][index + 2] = f"v{index}"
    return {"kind": "parking", "start": start}


def create_overlapping_goals(generator):
    return create_independent_cars(
        generator, generator.choice([22, SIZE]), generator.choice([3, 5])
    )


def create_independent_cars(generator, car_count, row_count, goal_sizes=(1, 2, 6)):
    """Each of 64 goals places a few of the cars."""
    labels = [f"v{column}" for column in range(car_count)]
    goals = []
    for _ in range(64):
        goal = create_grid(row_count, len(labels))
        for column in generator.sample(range(len(labels)), generator.choice(goal_sizes)):
            row = generator.randrange(1, row_count - 1)
            goal[row][column] = goal[row + 1][column] = labels[column]
        goals.append(format_grid(goal))
    start = [labels, labels, *create_grid(row_count - 2, len(labels))]
    return {"kind": "parking", "start": start, "goal": sorted(set(goals))}


def create_many_classes(generator):
    return create_paired_lot(generator.choice([2, 3, 4]), generator.randint(1, 24))


def create_paired_lot(lane_count, goal_row):
    """Long lanes stand beside 112 classes of immobile cars."""
    start, goal = create_grid(SIZE, SIZE, "#"), create_grid(SIZE, SIZE)
    for column in range(lane_count):
        for row in range(SIZE):
            start[row][column] = f"v{column}x{row // 2}" if row < 8 else "."
    for index in range(224):
        row, column = 2 * (index % 16), 5 + index // 16
        start[row][column] = start[row + 1][column] = f"f{index}"
    goal[goal_row][0] = goal[goal_row + 1][0] = "v0x0"
    pairs = [[f"f{index}", f"f{index + 1}"] for index in range(0, 224, 2)]
    return {"kind": "parking", "start": start, "goal": format_grid(goal), "interchangeable": pairs}


def create_crowded_tray(generator):
    """Dominoes and tiles leave few empty cells, and many goals place one of them each."""
    size = generator.choice([6, 12, 18])
    start = create_grid(size, size)
    tiles = []
    for row in range(size):
        for column in range(0, size, 2):
            label = f"p{row}x{column}"
            if generator.random() < 0.4:
                start[row][column : column + 2] = [label, label + "b"]
                tiles.append(label)
            elif generator.random() < 0.9:
                start[row][column : column + 2] = [label, label]
    goals = set()
    for _ in range(generator.choice([1, 200])):
        goal = create_grid(size, size)
        goal[generator.randrange(size)][generator.randrange(size)] = generator.choice(tiles[:3])
        goals.add(format_grid(goal))
    metric = generator.choice(["piece", "slide", "step", "push"])
    return {"start": start, "goal": sorted(goals), "metric": metric}


def create_ring():
    """253 distinct tiles circle beside a goal piece that is on its goal in every other position."""
    ring = []
    for row in range(0, 15, 2):
        columns = list(range(2, 31))[:: -1 if row % 4 else 1]
        ring += [(row, column) for column in columns] + [(row + 1, columns[-1])]
    ring[-1:] = [(14, 1), *((row, 0) for row in range(14, -1, -1)), (0, 1)]
    start, goal = create_grid(17, 31, "#"), create_grid(17, 31)
    for index, (row, column) in enumerate(ring):
        start[row][column] = "." if index < 3 else f"p{index}"
    start[16][:2] = ["Z", "."]
    goal[16][1] = "Z"
    return {"start": start, "goal": format_grid(goal), "metric": "step", "distinct": True}


PUZZLE_FACTORIES = (
    create_sparse_board,
    create_carriers,
    create_long_lanes,
    create_blockers,
    create_overlapping_goals,
    create_many_classes,
    create_crowded_tray,
)
