"""The exit arrow must be on the edge that `exit` names, also if the target fills its lane.

--control widens the lane by one cell.
"""

import re

import rig


def check_promise(arguments):
    start = ".AA\n...\n" if arguments.control else "AA\n..\n"
    path = rig.write_puzzle({"kind": "parking", "exit": "left", "start": start})
    rig.run_neroli("render", path, "--start-only", "-o", path.parent)
    image = path.with_name("puzzle-start.svg").read_text()
    tip_x = float(re.search(r'd="M(\S+) [^"]*" fill="#d6400a"', image)[1])
    return tip_x > 0, f"the arrow of the left exit is at {tip_x=}"


rig.run_case(check_promise)
