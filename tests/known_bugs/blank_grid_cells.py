"""A tab-separated grid must not lose its blank cells if every row has equally many.

--control writes those cells as ".".
"""

import json
import tempfile
from pathlib import Path

import rig


def check_promise(arguments):
    cell = "." if arguments.control else ""
    path = Path(tempfile.mkdtemp()) / "grid.txt"
    path.write_text(f"A\tA\t{cell}\tB\nC\t{cell}\t.\tB\n")
    process = rig.run_neroli("check", path, "--json", "--kind", "sliding", check=arguments.control)
    if process.returncode == 2:
        return False, f"check rejects the grid: {process.stderr}"
    column_count = json.loads(process.stdout)["column_count"]
    return column_count != 4, f"{column_count=}, expected 4 or an error"


rig.run_case(check_promise)
