"""The job API of a cluster."""

import contextlib
import json
import math
import os
import time
import tomllib
import urllib.parse
import uuid
from collections.abc import Iterator, Mapping, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import Any, cast

from .errors import RequestError, UnavailableError
from .failover import ClusterAccess, FailoverTransport
from .replies import Deletion, Job

OptionValue = str | int | float | bool | None

# A node that hangs delays a call that waits by this much, and by the response timeout.
LONG_POLL_SECONDS = 2.0
# A node waits up to three times 3 s for the confirmations of a deletion.
ERASURE_SECONDS = 9.0
DEFAULT_RETRY_TIMEOUT_SECONDS = 60.0


def format_target(path: str, parameters: Mapping[str, OptionValue]) -> str:
    query = {
        name: json.dumps(value) if isinstance(value, bool) else value
        for name, value in parameters.items()
        if value is not None
    }
    return f"{path}?{urllib.parse.urlencode(query)}"


def format_job_path(job_id: str) -> str:
    if not (job_id.isascii() and job_id.isalnum()):
        raise ValueError(f"job_id={job_id!r} is neither a job ID nor a prefix of one")
    return f"/v1/jobs/{job_id}"


def read_access(config_path: Path, token: str | None) -> ClusterAccess:
    config = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
    if token is None:
        token_path = config_path.parent / config.get("token_file", "token")
        token = token_path.read_text(encoding="utf-8-sig").strip()
    ca_file = config.get("http_ca_file", config.get("http_certificate_file", "http.crt"))
    addresses = [node["http_address"] for node in config["nodes"]]
    ca_path = config_path.parent / ca_file
    return ClusterAccess(
        addresses, token, ca_path, ca_path.read_bytes() if ca_path.exists() else b""
    )


def is_pending(job: Job) -> bool:
    return job["state"] in ("queued", "running")


class Client:
    """Sends each request to one node, and to the others while its outcome is unknown.

    Each method raises RequestError if the cluster refuses, and UnavailableError if no node has
    answered for `retry_timeout` seconds. Threads can share a client.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        token: str,
        *,
        ca_file: Path | None = None,
        retry_timeout: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
    ) -> None:
        """`addresses` are the nodes' `host:port`. Those outside loopback get HTTPS."""
        self._transport = FailoverTransport(ClusterAccess(addresses, token, ca_file), retry_timeout)

    @classmethod
    def from_config(
        cls,
        path: str | Path | None = None,
        *,
        token: str | None = None,
        retry_timeout: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
    ) -> "Client":
        """Reads a cluster.toml, by default $NEROLI_CONFIG, and the files that it names.

        It reads them again whenever no node answers.
        """
        path = path or os.environ.get("NEROLI_CONFIG")
        if not path:
            raise ValueError("pass the path of a cluster.toml, or set NEROLI_CONFIG")
        config_path = Path(path).absolute()
        access = read_access(config_path, token)
        client = cls(
            access.addresses, access.token, ca_file=access.ca_file, retry_timeout=retry_timeout
        )
        client._transport.read_access = lambda: read_access(config_path, token)
        return client

    def submit_job(
        self,
        puzzle: Path | str | Mapping[str, Any],
        *,
        idempotency_key: str | None = None,
        wait: float | None = None,
        **options: OptionValue,
    ) -> Job:
        """Submits a file, the text of one, or a native puzzle, and returns the accepted job.

        `options` are the query parameters of POST /v1/jobs, such as `solution_only=True`. The same
        `idempotency_key`, puzzle and options give the same job; the default is a new key. The
        reply comes once the job has ended, or after `wait` seconds.
        """
        content_type = "text/plain"
        if isinstance(puzzle, Path):
            body = puzzle.read_bytes()
            stem = os.fsencode(puzzle.stem).decode(errors="replace")
            options["file_stem" if options.get("name") else "name"] = stem
        elif isinstance(puzzle, str):
            body = puzzle.encode()
        else:
            body, content_type = json.dumps(dict(puzzle)).encode(), "application/json"
        key = str(uuid.uuid4()) if idempotency_key is None else idempotency_key
        # http.client writes a header as Latin-1, and a node reads it as UTF-8.
        headers = {"Content-Type": content_type, "Idempotency-Key": key.encode().decode("latin-1")}
        deadline = time.monotonic() + (wait or 0)
        server_wait = min(wait or 0, LONG_POLL_SECONDS)
        target = format_target("/v1/jobs", {**options, "wait": server_wait})
        try:
            job: Job = self._transport.send_request(
                "POST", target, "state", body, headers, server_wait=max(0, server_wait)
            )
        except UnavailableError as error:
            error.idempotency_key = key
            raise
        # The job is accepted, so an outage must not hide its ID.
        with contextlib.suppress(TimeoutError, UnavailableError):
            while is_pending(job) and time.monotonic() < deadline:
                job = self._poll_job(job["id"], deadline)
        return job

    def get_job(self, job_id: str) -> Job:
        return cast(Job, self._transport.send_request("GET", format_job_path(job_id), "state"))

    def wait_for_job(self, job_id: str, timeout: float = math.inf) -> Job:
        """Returns the job once it is complete, cancelled or failed, or raises TimeoutError.

        Each node that hangs can delay that error by a few seconds.
        """
        deadline = time.monotonic() + timeout
        while is_pending(job := self._poll_job(job_id, deadline)):
            if time.monotonic() >= deadline:
                raise TimeoutError(f"job {job['id']} is {job['state']} after timeout={timeout} s")
        return job

    def _poll_job(self, job_id: str, deadline: float) -> Job:
        remaining_seconds = max(0, deadline - time.monotonic())
        wait = round(min(LONG_POLL_SECONDS, remaining_seconds), 3)
        target = format_target(format_job_path(job_id), {"wait": wait})
        reply = self._transport.send_request(
            "GET", target, "state", server_wait=wait, timeout=remaining_seconds
        )
        return cast(Job, reply)

    def list_jobs(self, **filters: OptionValue) -> Iterator[Job]:
        """Yields the jobs of all pages. `filters` are the query parameters of GET /v1/jobs."""
        if filters.get("sort") not in ("optimal_moves", "reachable_positions"):
            yield from self._read_job_pages(filters)
            return
        # Only the cursors of these orders expire. The list then starts again.
        visited_ids: set[str] = set()
        while True:
            visited_count = len(visited_ids)
            try:
                for job in self._read_job_pages(filters):
                    if job["id"] not in visited_ids:
                        visited_ids.add(job["id"])
                        yield job
                return
            except RequestError as error:
                if error.status != HTTPStatus.BAD_REQUEST or len(visited_ids) == visited_count:
                    raise

    def _read_job_pages(self, filters: Mapping[str, OptionValue]) -> Iterator[Job]:
        cursor = None
        while True:
            target = format_target("/v1/jobs", {**filters, "cursor": cursor})
            page = self._transport.send_request("GET", target, "jobs")
            yield from page["jobs"]
            cursor = page["next_cursor"]
            if cursor is None:
                return

    def cancel_job(self, job_id: str) -> Job:
        """Returns the job, which stays complete if it was."""
        target = f"{format_job_path(job_id)}/cancel"
        return cast(Job, self._transport.send_request("POST", target, "state"))

    def delete_job(self, job_id: str) -> Deletion:
        """Deletes the job forever. Repeat the call until the reply's two lists are empty."""
        reply = self._transport.send_request(
            "DELETE", format_job_path(job_id), "unconfirmed_nodes", server_wait=ERASURE_SECONDS
        )
        return cast(Deletion, reply)
