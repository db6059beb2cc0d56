"""`--solution-only` must not fail for positions beyond the solution's depth.

Under 2,000 positions lie within the goal's depth of 2. --control searches single positions.
"""

import rig

FREE_CAR_COUNT = 10


def check_promise(arguments):
    grid = [["."] * (FREE_CAR_COUNT + 4) for _ in range(8)]
    for column in range(FREE_CAR_COUNT):
        grid[0][column] = grid[1][column] = f"v{column}"
    grid[3][FREE_CAR_COUNT - 1 : FREE_CAR_COUNT + 2] = ["#", "A", "A"]
    grid[2][-1] = grid[3][-1] = "B"
    job = rig.solve_puzzle(
        {"kind": "parking", "target": "A", "start": list(map(" ".join, grid))},
        *("--solution-only", "--max-positions", "1e6", "--memory", "512MiB"),
        *("--representation", "positions" if arguments.control else "labels"),
    )
    return job["state"] == "failed", f"the job is {job['state']}: {job.get('error')}"


rig.run_case(check_promise)
