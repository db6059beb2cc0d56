"""A tab-separated grid must not lose a cell that has a no-break space between two spaces.

--control omits the two spaces.
"""

import tempfile
from pathlib import Path

import rig


def check_promise(arguments):
    cell = "\u00a0" if arguments.control else " \u00a0 "
    path = Path(tempfile.mkdtemp()) / "grid.txt"
    path.write_text(f"A\tA\t{cell}\tB\nC\t{cell}\t.\tB\n", encoding="utf-8")
    process = rig.run_neroli("check", path, check=False)
    return process.returncode != 2, f"check exits with {process.returncode}, expected 2"


rig.run_case(check_promise)
