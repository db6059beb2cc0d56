"""`positions_expanded` must fit in a signed 64-bit integer. --control omits --hardest-start.

The lot has 14 x 7^21 positions: 22 independent rows with one car each.
"""

import rig


def check_promise(arguments):
    rows = [["A"] * 2 + ["."] * 13]
    rows += [[f"c{index}"] * 2 + ["."] * 6 + ["#"] * 7 for index in range(21)]
    job = rig.solve_puzzle(
        {"kind": "parking", "target": "A", "start": list(map(" ".join, rows))},
        *("--memory", "512MiB"),
        *([] if arguments.control else ["--hardest-start"]),
    )
    positions_expanded = job["statistics"]["positions_expanded"]
    return positions_expanded >= 2**63, f"{positions_expanded=}"


rig.run_case(check_promise)
