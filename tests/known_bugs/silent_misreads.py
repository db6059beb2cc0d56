"""A reader must not silently drop a puzzle or a car, or take a frame for cells.

--case selects a file. --control uses the same puzzle without the trigger.
"""

import re
import tempfile
from pathlib import Path

import rig

LOT = "oooooooooBooAAoBoooooooooooooooooooo"
TILES = "1 2 3 4/5 6 7 8/9 10 . 11"
FRAMED_LOT = "#########......##...B..##XX.B..##......##......##......#########"
# Name: (file name, text, control text, expected optimal_moves of each puzzle).
CASES = {
    "exit-column": ("pack.csv", f"board,exit\n{FRAMED_LOT},right", f"board\n{FRAMED_LOT}", ["2"]),
    "tiles-named-hash": (
        "pack.csv",
        f"name,board\n# 1,{TILES}\nb,{LOT}",
        f"name,board\nNo 1,{TILES}\nb,{LOT}",
        ["1", "2"],
    ),
    "tiles-above-header": (
        "pack.csv",
        f"a,{TILES}\nname,board\nb,{LOT}",
        f"name,board\na,{TILES}\nb,{LOT}",
        ["1", "2"],
    ),
    "car-line-as-name": (
        "lots.txt",
        "6\n0 2 h 2\n(3,1) v 2\n6\n0 2 h 2",
        "6\n0 2 h 2\n3 1 v 2\n6\n0 2 h 2",
        ["2", "1"],
    ),
}


def check_promise(arguments):
    file_name, text, control_text, expected_moves = CASES[arguments.case]
    path = Path(tempfile.mkdtemp()) / file_name
    path.write_text((control_text if arguments.control else text) + "\n")
    options = ["--json", "--threads", 1, "--solution-only", "--memory", "128MiB"]
    process = rig.run_neroli("solve", path, *options, check=False)
    rig.require_condition(process.returncode in (0, 2), f"solve failed: {process.stderr}")
    moves = re.findall(r'"optimal_moves": ?(\w+)', process.stdout)
    is_violated = process.returncode == 0 and not process.stderr and moves != expected_moves
    return (
        is_violated,
        f"status={process.returncode}, {moves=}, {expected_moves=}, stderr={process.stderr[:90]!r}",
    )


rig.run_case(check_promise, case="exit-column")
