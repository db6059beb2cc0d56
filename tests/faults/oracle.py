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
        """Returns the result of a puzzle record. A large workload's has no `solution` key."""
        expected = puzzle["expected"]
        if expected and expected["reachable_positions"] > MAX_REFERENCE_POSITIONS:
            return expected
        options = ["--json", "--threads", str(self._thread_count)]
        process = self._run_command("reference", [puzzle["definition"]], options)
        process.check_returncode()
        return json.loads(process.stdout) | (expected or {})

    def find_replay_error(self, puzzle: Record, result: Record) -> str | None:
        process = self._run_command("verify", [puzzle["definition"], result], [])
        return process.stdout + process.stderr if process.returncode else None

    def _run_command(
        self, command: str, documents: list[Record], options: list[str]
    ) -> subprocess.CompletedProcess[str]:
        with tempfile.TemporaryDirectory() as directory:
            paths = [Path(directory, f"{index}.json") for index in range(len(documents))]
            for path, document in zip(paths, documents, strict=True):
                path.write_text(json.dumps(document))
            arguments = [self._binary, command, *paths, *options]
            return subprocess.run(arguments, capture_output=True, text=True, check=False)
