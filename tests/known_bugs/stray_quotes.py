"""Stray quotes must not drop CSV rows without an error. --control omits the quotes."""

import tempfile
from pathlib import Path

import rig

BOARD = "ooooooooooooAAoBoooooBoooooooooooooo"


def check_promise(arguments):
    text = f'name,board,note,rating\na,{BOARD},"open\nb,{BOARD},fine\nc,{BOARD},5"\n'
    path = Path(tempfile.mkdtemp()) / "pack.csv"
    path.write_text(text.replace('"', "") if arguments.control else text)
    process = rig.run_neroli("check", path, "--json", check=arguments.control)
    puzzle_count = len(process.stdout.splitlines())
    is_violated = process.returncode == 0 and puzzle_count != 3
    return is_violated, f"check exits with {process.returncode}, {puzzle_count=} of 3"


rig.run_case(check_promise)
