"""A search must not start again without a fault.

The goal lies just behind a door that a row of forced moves opens, beside an independent 15-puzzle.
--control narrows the free rows behind the door.
"""

import harness


def create_puzzle(corridor_length, free_width):
    width = corridor_length + 3
    start = [["#"] * (width - free_width) + ["."] * free_width for _ in range(2)]
    start.append(["#"] * (width - 1) + ["."])
    start.append([".", *(f"c{index}" for index in range(corridor_length)), "D", "D"])
    start.append(["#"] * (width - 1) + ["P"])
    start.append(["#"] * (width - 6) + [f"q{index}" for index in range(6)])
    start.append(["#"] * width)
    for row in range(4):
        tiles = [f"t{row}x{column}" if row or column else "." for column in range(4)]
        start.append(tiles + ["#"] * (width - 4))
    goal = [["."] * width for _ in start]
    goal[0][width - free_width] = "P"
    return {
        "distinct": True,
        "metric": "piece",
        "start": list(map(" ".join, start)),
        "goal": list(map(" ".join, goal)),
    }


def check_promise(arguments):
    puzzle = create_puzzle(corridor_length=16, free_width=2 if arguments.control else 9)
    job = harness.solve_puzzle(puzzle, "--solution-only", "--memory", "64MiB")
    recoveries = job["statistics"]["recoveries"]
    return recoveries > 0, f"{recoveries=} without a fault"


harness.run_case(check_promise)
