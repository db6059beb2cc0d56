"""Two lots without a common label must not be read as one. --control gives them a common label."""

import tempfile
from pathlib import Path

import rig


def check_promise(arguments):
    text = "..B.\nAAB.\n....\n....\n\n...C\nXX.C\n....\n....\n"
    path = Path(tempfile.mkdtemp()) / "lots.txt"
    path.write_text(text.replace("X", "A") if arguments.control else text)
    process = rig.run_neroli("check", path, "--kind=parking", "--target=A", "--json", check=False)
    puzzle_count = len(process.stdout.splitlines())
    return process.returncode == 0 and puzzle_count == 1, f"{puzzle_count=}"


rig.run_case(check_promise)
