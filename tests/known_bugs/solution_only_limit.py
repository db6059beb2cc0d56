"""`--solution-only` must not fail for positions beyond the solution's depth.

The goal's depth is 2, and the limit is above 2^30. --control uses a lower one.
"""

import rig

FREE_CAR_COUNT = 12


def check_promise(arguments):
    grid = [["."] * (FREE_CAR_COUNT + 4) for _ in range(8)]
    for column in range(FREE_CAR_COUNT):
        grid[0][column] = grid[1][column] = f"v{column}"
    grid[3][FREE_CAR_COUNT - 1 : FREE_CAR_COUNT + 2] = ["#", "A", "A"]
    grid[2][-1] = grid[3][-1] = "B"
    job = rig.solve_puzzle(
        {"kind": "parking", "target": "A", "start": list(map(" ".join, grid))},
        *(
            "--solution-only",
            "--max-positions",
            "1e9" if arguments.control else "2e9",
            "--memory",
            "512MiB",
        ),
    )
    return job["state"] == "failed", f"the job is {job['state']}: {job.get('error')}"


rig.run_case(check_promise)
