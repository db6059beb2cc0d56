"""`removable_pieces` must not list the target. --control makes no car interchangeable with it."""

import rig


def check_promise(arguments):
    puzzle = {"kind": "parking", "target": "A", "start": "AA..\nBB..\n"}
    if not arguments.control:
        puzzle["interchangeable"] = [["A", "B"]]
    labels = rig.solve_puzzle(puzzle, "--analyze", "--memory", "512MiB")["analysis"][
        "removable_pieces"
    ]
    return "A" in labels, f"the target is A, and removable_pieces={labels}"


rig.run_case(check_promise)
