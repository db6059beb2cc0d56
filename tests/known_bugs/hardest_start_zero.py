"""The hardest start of a design that writes its empty cell as 0 must be usable as its start.

--control writes the empty cell as ".".
"""

import harness


def check_promise(arguments):
    empty_cell = "." if arguments.control else "0"
    design = {"start": f"123\n4{empty_cell}5", "goal": f"123\n45{empty_cell}"}
    design["start"] = harness.solve_puzzle(design, "--hardest-start")["hardest_start"]["start"]
    process = harness.run_neroli("check", harness.write_puzzle(design), check=False)
    return process.returncode != 0, f"check of the hardest start has {process.returncode=}"


harness.run_case(check_promise)
