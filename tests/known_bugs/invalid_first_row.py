"""An invalid first row of a lot must be an error, not the lot's title.

--control omits the space before the exit marker.
"""

import json
import tempfile
from pathlib import Path

import rig

# Two one-cell labels, and one such label in a row that begins in upper case.
FIRST_ROWS = ("aabbde", "Dbbaa-")
OTHER_ROWS = "---c--\nXX-c-- >\n------\n------\n------\n"


def check_promise(arguments):
    titles = []
    path = Path(tempfile.mkdtemp()) / "lot.txt"
    other_rows = OTHER_ROWS.replace(" >", ">") if arguments.control else OTHER_ROWS
    for first_row in FIRST_ROWS:
        path.write_text(f"{first_row}\n{other_rows}")
        process = rig.run_neroli("check", path, "--json", check=False)
        if process.returncode == 0:
            titles.append(json.loads(process.stdout)["name"])
        else:
            rig.require_condition(process.returncode == 2, f"check exits with {process.returncode}")
    return bool(titles), f"{titles=}, expected an error for each lot"


rig.run_case(check_promise)
