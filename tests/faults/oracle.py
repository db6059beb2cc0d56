"""Expected results and solution replay, from `neroli reference` and `neroli verify`."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from history import Record
from puzzles import REPOSITORY_ROOT

DEFAULT_BINARY = Path(os.environ.get("NEROLI_BINARY", REPOSITORY_ROOT / "build" / "neroli"))

# A workload's expected file has no solution. Up to this size the reference supplies it.
MAX_REFERENCE_POSITIONS = 1_000_000


class Oracle:
    def __init__(self, binary: Path, thread_count: int = 4) -> None:
        self._binary = binary
        self._thread_count = thread_count

    def get_expected_result(self, puzzle: Record) -> Record:
        """Returns the result of a puzzle record. A large workload's may lack `solution`."""
        expected = puzzle["expected"]
        is_large = expected and expected["reachable_positions"] > MAX_REFERENCE_POSITIONS
        if is_large or "solution" in (expected or {}):
            return expected
        options = ["--json", "--threads", str(self._thread_count)]
        process = self._run_command("reference", [puzzle["definition"]], options)
        process.check_returncode()
        return json.loads(process.stdout) | (expected or {})

    def solve_puzzle(self, definition: Record, options: list[str]) -> Record:
        """Returns the job of `neroli solve` on one node."""
        options = ["--json", "--threads", str(self._thread_count), *options]
        return json.loads(self._run_command("solve", [definition], options).stdout)

    def estimate_position_count(self, definition: Record, max_count: int) -> int:
        """Returns the count of `neroli solve`, which is no oracle, or 0 beyond `max_count`."""
        job = self.solve_puzzle(definition, [f"--max-positions={max_count}"])
        return job["result"]["reachable_positions"] if job["state"] == "complete" else 0

    def find_replay_error(self, puzzle: Record, result: Record) -> str | None:
        process = self._run_command("verify", [puzzle["definition"], result], [])
        return process.stdout + process.stderr if process.returncode else None

    def find_hardest_start_error(
        self, puzzle: Record, expected: Record, hardest_start: Record
    ) -> str | None:
        """Checks the distance histogram's totals, and solves a small puzzle from that start."""
        histogram, count = hardest_start["distance_histogram"], expected["reachable_positions"]
        actual = [histogram[0], sum(histogram), len(histogram) - 1]
        required = [expected["goal_positions"], count, hardest_start["optimal_moves"]]
        if actual != required or len(histogram) <= expected["optimal_moves"]:
            return f"{histogram=} has [goals, positions, moves]={actual}, expected {required}"
        if count <= MAX_REFERENCE_POSITIONS:
            definition = puzzle["definition"] | {"start": hardest_start["start"]}
            result = self.get_expected_result({"definition": definition, "expected": None})
            actual = [result["goal_positions"], result["reachable_positions"]]
            if [*actual, result["optimal_moves"]] != required:
                return f"{hardest_start=} has {actual} and {result['optimal_moves']=}"
        return None

    def _run_command(
        self, command: str, documents: list[Record], options: list[str]
    ) -> subprocess.CompletedProcess[str]:
        with tempfile.TemporaryDirectory() as directory:
            paths = [Path(directory, f"{index}.json") for index in range(len(documents))]
            for path, document in zip(paths, documents, strict=True):
                path.write_text(json.dumps(document))
            arguments = [self._binary, command, *paths, *options]
            return subprocess.run(arguments, capture_output=True, text=True, check=False)
