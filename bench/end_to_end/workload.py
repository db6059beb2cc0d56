"""A puzzle file with its expected result."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from end_to_end.cluster import BenchmarkError, Json

WORKLOAD_DIRECTORY = Path(__file__).resolve().parents[2] / "workloads"
SOLUTION_FIELDS = ("solvable", "optimal_moves")
COUNT_FIELDS = ("reachable_positions", "goal_positions", "depth_histogram")


@dataclass(frozen=True)
class Workload:
    path: Path
    puzzle: bytes
    expected: Json  # Empty if the workload has no NAME.expected.json.

    @property
    def name(self) -> str:
        return self.path.stem


def load_workload(name_or_path: str) -> Workload:
    """Loads workloads/NAME.toml or a TOML file. Raises OSError."""
    path = Path(name_or_path)
    if not path.is_file() and path.suffix != ".toml":
        path = WORKLOAD_DIRECTORY / f"{name_or_path}.toml"
    expected_path = path.with_suffix(".expected.json")
    expected = json.loads(expected_path.read_text()) if expected_path.exists() else {}
    return Workload(path, path.read_bytes(), expected)


def check_job(binary: Path, workload: Workload, job: Json) -> None:
    """Raises BenchmarkError unless the job searched, has the expected fields and replays."""
    if job.get("from_stored_result"):
        raise BenchmarkError("the job was answered from a stored result")
    for field in SOLUTION_FIELDS if job.get("solution_only") else COUNT_FIELDS + SOLUTION_FIELDS:
        actual = job["result"][field]
        if field in workload.expected and actual != workload.expected[field]:
            raise BenchmarkError(f"{field} is {actual}, expected {workload.expected[field]}")
    verification = subprocess.run(
        [binary, "verify", workload.path, "/dev/stdin"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        check=False,
    )
    if verification.returncode != 0:
        raise BenchmarkError(verification.stderr.strip())
