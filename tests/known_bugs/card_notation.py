"""A hint must name one move. With the labels B and BD1, BD1R1 names two. --control uses C1."""

import re
import sqlite3

import rig


def check_promise(arguments):
    label = "C1" if arguments.control else "BD1"
    puzzle = {"start": f"B # {label} .\n. . # #\n", "goal": ". # . .\n. B # #\n", "distinct": True}
    path = rig.write_puzzle(puzzle)
    database_path = path.with_suffix(".sqlite")
    if rig.run_neroli("hints", path, "-o", database_path, check=False).returncode != 0:
        return False, "hints refuses the labels"
    query = "SELECT next_move FROM hints JOIN puzzles ON board = start"
    (move,) = sqlite3.connect(database_path).execute(query).fetchone()
    labels = [name for name in ("B", label) if re.fullmatch(name + r"([UDLR]\d+)+", move)]
    return len(labels) > 1, f"next_move={move} can move {labels}"


rig.run_case(check_promise)
