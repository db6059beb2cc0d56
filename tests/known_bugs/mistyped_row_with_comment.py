"""A last row that lacks a cell and has unusual labels must be refused, also if a word follows it.

--control omits the word.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import harness


def check_promise(arguments):
    path = Path(tempfile.mkdtemp()) / "tray.txt"
    path.write_text("A.BC\nDDE.\nDDFG\nWYZ" + ("\n" if arguments.control else " note\n"))
    process = subprocess.run([os.environ["NEROLI_BINARY"], "check", path], capture_output=True)
    harness.require_condition(process.returncode in (0, 2), f"{process.stderr=}")
    return process.returncode == 0, f"exit_status={process.returncode}"


harness.run_case(check_promise)
