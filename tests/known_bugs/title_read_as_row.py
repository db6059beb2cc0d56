"""A lower-case title that is as wide as a tray of lower-case labels must not become its first row.

--control capitalizes the title.
"""

import json
import tempfile
from pathlib import Path

import harness


def check_promise(arguments):
    rows = [".bb.", ".bb.", "cc.d"]
    path = Path(tempfile.mkdtemp()) / "tray.txt"
    path.write_text("\n".join(["Easy" if arguments.control else "easy", *rows]))
    process = harness.run_neroli("check", path, "--json", check=False)
    start = json.loads(process.stdout).get("start")
    return start not in (None, rows), f"the tray has {start=}"


harness.run_case(check_promise)
