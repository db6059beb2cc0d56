"""A title must not become a row, also if its letters continue the pieces below it.

--control has a title whose letters do not.
"""

import tempfile
from pathlib import Path

import harness


def check_promise(arguments):
    path = Path(tempfile.mkdtemp()) / "tray.txt"
    path.write_text(("HARD" if arguments.control else "LOOP") + "\nLAAP\nB..C\n")
    process = harness.run_neroli("check", path, check=False)
    harness.require_condition(process.returncode in (0, 2), f"{process.stderr=}")
    has_title_row = "LOOP" in process.stdout.replace(" ", "")
    return has_title_row, f"the grid has {has_title_row=}"


harness.run_case(check_promise)
