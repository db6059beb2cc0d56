"""A node with --memory 64MiB must return the result of a job that it has accepted and solved.

--control has a node of 256 MiB.
"""

import json

import harness

ROW_COUNT = 15
COLUMN_COUNT = 31
LABEL_LENGTH = 64


def create_ring_puzzle():
    """Returns a winding ring with one empty cell, which one piece travels almost around."""
    ring = []
    for row in range(0, ROW_COUNT, 2):
        columns = list(range(2, COLUMN_COUNT))[:: -1 if row % 4 else 1]
        ring += [(row, column) for column in columns] + [(row + 1, columns[-1])]
    ring[-1:] = [(ROW_COUNT - 1, 1), *((row, 0) for row in range(ROW_COUNT - 1, -1, -1)), (0, 1)]

    def draw_pieces(cells):
        grid = [["#"] * COLUMN_COUNT for _ in range(ROW_COUNT)]
        for row, column in ring:
            grid[row][column] = "."
        for index, (row, column) in enumerate(cells):
            grid[row][column] = str(index).rjust(LABEL_LENGTH, "p")
        return grid

    start, goal = draw_pieces(ring[:-1]), draw_pieces([ring[-2]])
    # The mask closes the short way to the goal.
    mask = [["+"] * COLUMN_COUNT for _ in range(ROW_COUNT)]
    mask[0][1] = "."
    return {"metric": "step", "start": start, "goal": goal, "allowed": {start[0][2]: mask}}


def check_promise(arguments):
    cluster = harness.Cluster(["256MiB" if arguments.control else "64MiB"])
    job_id = cluster.submit_job(0, json.dumps(create_ring_puzzle()))["id"]
    status, reply = cluster.send_request(0, "GET", f"/v1/jobs/{job_id}", wait=60)
    is_refused = status == 503 and reply["error"]["code"] == "insufficient_memory"
    harness.require_condition(
        is_refused or reply.get("state") == "complete", f"no result: {status=}"
    )
    return is_refused, f"{status=}: {reply.get('error') or reply['result']['optimal_moves']}"


harness.run_case(check_promise)
