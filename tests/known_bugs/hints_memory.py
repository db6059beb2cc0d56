"""`hints` must take at most twice the size of its file in memory, beyond that of a tiny file."""

import json
import resource
import tempfile
from pathlib import Path

import harness

BOARD_SIDE = 11


def measure_hints(directory, labels):
    """Returns the file's size and the highest peak RSS of the commands so far, in bytes."""
    empty_rows = ["." * BOARD_SIDE] * (BOARD_SIDE - 1)
    puzzle = {
        "name": "n" * 1000,
        "metric": "step",
        "start": [labels.ljust(BOARD_SIDE, "."), *empty_rows],
        "goal": [*empty_rows, "A".rjust(BOARD_SIDE, ".")],
    }
    puzzle_path, output_path = directory / "puzzle.json", directory / "hints.sqlite"
    puzzle_path.write_text(json.dumps(puzzle))
    harness.run_neroli("hints", puzzle_path, "-o", output_path)
    return output_path.stat().st_size, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss << 10


def check_promise(_arguments):
    with tempfile.TemporaryDirectory() as directory:
        _, base_bytes = measure_hints(Path(directory), "A")
        file_bytes, peak_bytes = measure_hints(Path(directory), "ABC")
    return peak_bytes - base_bytes > 2 * file_bytes, f"{peak_bytes=}, {base_bytes=}, {file_bytes=}"


harness.run_case(check_promise)
