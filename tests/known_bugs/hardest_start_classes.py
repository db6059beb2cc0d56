"""A hardest start must have the positions of its design. --control gives no piece a mask.

The mask of `a` closes only the gate, which is closed to `b` as well.
"""

import rig


def check_promise(arguments):
    design = {"metric": "step", "start": ["-T.", "ab.", "..."], "goal": ["...", "...", "..T"]}
    if not arguments.control:
        design["allowed"] = {"a": [".++", "+++", "+++"]}
    job = rig.solve_puzzle(design, "--hardest-start")
    hardest_keys = {key: job["hardest_start"][key] for key in ("start", "allowed")}
    other_job = rig.solve_puzzle(design | hardest_keys)
    counts = [item["result"]["reachable_positions"] for item in (job, other_job)]
    return counts[0] != counts[1], f"the design and its hardest start have {counts=}"


rig.run_case(check_promise)
