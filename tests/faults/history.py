"""The history file: one JSON object per line, each with a `type`. Times are Unix seconds.

header        seed, is_fault_free
puzzle        name, definition, expected (null if the reference must compute it)
submission    name, key, puzzle, max_positions, force, hardest_start, solution_only; the job gets
              the same name
request       operation, node_id, start, end, status (null without a reply), jobs, and arguments;
              each entry of a batch is one request, and an export or import has only `job_ids`;
              a deletion has no job, but `unconfirmed_nodes`
deleted_key   name: an import may add the job of this submission as deleted
result        digest, result; a job in a request record has only `result_digest`, and its
              progress only `histogram_digest`
fault         time, action, node_ids
start         time, node_id: a process of that node was about to start
isolation     node_ids, start, end: these nodes, a minority, exchanged no packet with the others
missed_fault  the large job was complete before its fault, so run_faults.py starts another run
settlement    start, node_ids: the final reads began, on these healthy nodes
search_count  count: the searches started and results reused on all nodes, by their metrics
violation     promise, message: found by the driver, outside the HTTP interface
"""

import hashlib
import json
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Record = dict[str, Any]

_CLOCK_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    """Returns the Unix time, from a clock that never steps."""
    return time.monotonic() + _CLOCK_OFFSET


def compute_digest(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:16]


class HistoryWriter:
    """Appends records to a new file. Thread-safe."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.RLock()
        self._result_digests: set[str] = set()

    def append_record(self, record_type: str, **fields: Any) -> None:
        with self._lock:
            self._file.write(json.dumps({"type": record_type, **fields}) + "\n")

    def compact_job(self, job: Record) -> Record:
        """Returns `job` without its long arrays, and records each distinct result once."""
        compact = {key: value for key, value in job.items() if key != "result"}
        for key in ("card_notation", "unmoved_pieces"):
            compact.pop(key, None)
        for key, array in (("statistics", "timeline"), ("progress", "unfinished_histogram")):
            if key in job:
                compact[key] = {name: value for name, value in job[key].items() if name != array}
        if histogram := job.get("progress", {}).get("unfinished_histogram"):
            compact["progress"]["histogram_digest"] = compute_digest(histogram)
        if "result" in job:
            digest = compact["result_digest"] = compute_digest(job["result"])
            with self._lock:
                if digest not in self._result_digests:
                    self._result_digests.add(digest)
                    self.append_record("result", digest=digest, result=job["result"])
        return compact

    def close(self) -> None:
        self._file.close()


def read_records(paths: Iterable[Path]) -> list[Record]:
    return [json.loads(line) for path in paths for line in path.read_text().splitlines() if line]
