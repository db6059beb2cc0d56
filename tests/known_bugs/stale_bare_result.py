"""`verify` must refuse the bare result of an earlier version of a large puzzle.

The new version has a second, nearer goal beyond the depths that `verify` searches.
--control passes the job object, which has `puzzle_digest`.
"""

import json
import tempfile
from pathlib import Path

import rig

GOAL_DISTANCE = 19


def draw_goal(distance):
    return [("." * distance + "A").ljust(20, "."), "#" * 20, *["." * 20] * 7]


def check_promise(arguments):
    labels = list("BCDEFGH")
    puzzle = {
        "metric": "step",
        "start": [*draw_goal(0)[:2], *(label.ljust(20, ".") for label in labels)],
        "goal": [draw_goal(GOAL_DISTANCE)],
        "horizontal": labels,
    }
    output = rig.run_neroli("solve", rig.write_puzzle(puzzle), "--solution-only", "--json").stdout
    job = json.loads(output)
    result_path = Path(tempfile.mkdtemp()) / "result.json"
    result_path.write_text(json.dumps(job if arguments.control else job["result"]))
    # B is one cell from its start, so the stated solution does not pass this goal.
    nearer_goal = [*draw_goal(GOAL_DISTANCE - 2)[:2], ".B".ljust(20, "."), *["." * 20] * 6]
    puzzle_path = rig.write_puzzle(puzzle | {"goal": [draw_goal(GOAL_DISTANCE), nearer_goal]})
    is_accepted = rig.run_neroli("verify", puzzle_path, result_path, check=False).returncode == 0
    verdict = "accepts" if is_accepted else "refuses"
    return is_accepted, f"verify {verdict} {GOAL_DISTANCE} moves, optimum={GOAL_DISTANCE - 1}"


rig.run_case(check_promise)
