"""An HTTP client of the nodes in one cluster.toml that records each request and its reply."""

import dataclasses
import http.client
import ipaddress
import json
import re
import ssl
import tomllib
import urllib.parse
from pathlib import Path
from typing import Any

from history import HistoryWriter, Record, get_time
from puzzles import Puzzle

# A node answers 503 after 3 s without a majority, so only a paused or cut-off node is this slow.
REQUEST_TIMEOUT_SECONDS = 6.0
ALL_PAGES = 1_000_000
# The ID is field 1 of the record: a tag, the length 32 and the bytes.
EXPORTED_ID_PATTERN = re.compile(r"neroli-record-[1-3]:[0-9a-f]+:0a20([0-9a-f]{64})")


@dataclasses.dataclass(frozen=True)
class Submission:
    name: str
    key: str
    puzzle: Puzzle
    force: bool = True
    max_positions: int = 0
    hardest_start: bool = False
    representation: str = "auto"
    solution_only: bool = False
    priority: str = "normal"
    tag: str = "first"

    def get_options(self) -> Record:
        excluded_names = ("name", "key", "puzzle")
        return {name: value for name, value in vars(self).items() if name not in excluded_names}

    def get_definition(self) -> Record:
        return self.puzzle.definition | {"name": self.name}


@dataclasses.dataclass(frozen=True)
class Reply:
    status: int | None  # None if no reply arrived
    body: Record
    has_retry_after: bool = False


def parse_record_ids(records: list[str]) -> list[str]:
    return [EXPORTED_ID_PATTERN.match(text)[1] for text in records]


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


class RecordingClient:
    """Thread-safe. Each request uses its own connection and is sent once."""

    def __init__(self, config_path: Path, history: HistoryWriter) -> None:
        self.history = history
        self._config_path = config_path
        self._token = (config_path.parent / "token").read_text().strip()
        self._addresses: dict[int, urllib.parse.SplitResult] = {}
        self._tls_context = None
        self.read_configuration()

    def read_configuration(self) -> None:
        """Keeps the addresses of removed nodes, for the requests that have already chosen one."""
        config = tomllib.loads(self._config_path.read_text())
        for node in config["nodes"]:
            self._addresses[node["id"]] = urllib.parse.urlsplit("//" + node["http_address"])
        if not all(is_loopback_host(address.hostname) for address in self._addresses.values()):
            ca_path = self._config_path.parent / config.get("http_ca_file", "http.crt")
            self._tls_context = ssl.create_default_context(cafile=ca_path)
        self.node_ids = sorted(node["id"] for node in config["nodes"])

    def send_request(
        self,
        node_id: int,
        method: str,
        target: str,
        body: Record | None = None,
        key: str | None = None,
        timeout: float = REQUEST_TIMEOUT_SECONDS,
    ) -> Reply:
        """Sends a request without recording it."""
        address = self._addresses[node_id]
        if is_loopback_host(address.hostname):
            connection = http.client.HTTPConnection(address.netloc, timeout=timeout)
        else:
            connection = http.client.HTTPSConnection(
                address.netloc, timeout=timeout, context=self._tls_context
            )
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        if key:
            headers["Idempotency-Key"] = key
        try:
            connection.request(method, target, body and json.dumps(body), headers)
            response = connection.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            return Reply(None, {"error": repr(error)})
        finally:
            connection.close()
        reply_body = {"text": text.decode()} if target == "/metrics" else json.loads(text)
        return Reply(response.status, reply_body, "Retry-After" in response.headers)

    def declare_submission(self, submission: Submission) -> None:
        """Must precede the first submit_job of `submission`."""
        fields = vars(submission) | {"puzzle": submission.puzzle.name}
        self.history.append_record("submission", **fields)

    def submit_job(self, node_id: int, submission: Submission, wait_seconds: float = 0) -> Reply:
        options = submission.get_options() | {"wait": wait_seconds}
        query = {name: json.dumps(value).strip('"') for name, value in options.items()}
        start = get_time()
        reply = self.send_request(
            node_id,
            "POST",
            "/v1/jobs?" + urllib.parse.urlencode(query),
            submission.get_definition(),
            submission.key,
            REQUEST_TIMEOUT_SECONDS + wait_seconds,
        )
        return self._record_reply("submit", node_id, start, reply, name=submission.name)

    def get_job(self, node_id: int, job_id: str, wait_seconds: float = 0) -> Reply:
        start = get_time()
        target = f"/v1/jobs/{job_id}?wait={wait_seconds}"
        timeout = REQUEST_TIMEOUT_SECONDS + wait_seconds
        reply = self.send_request(node_id, "GET", target, timeout=timeout)
        return self._record_reply("get", node_id, start, reply, job_id=job_id)

    def submit_batch(self, node_id: int, submissions: list[Submission]) -> list[Reply]:
        entries = [
            {"puzzle": item.get_definition(), "idempotency_key": item.key, **item.get_options()}
            for item in submissions
        ]
        arguments = [{"name": item.name} for item in submissions]
        return self._send_batch("submit", node_id, {"entries": entries}, arguments)

    def get_batch(self, node_id: int, job_ids: list[str]) -> list[Reply]:
        arguments = [{"job_id": job_id} for job_id in job_ids]
        return self._send_batch("get", node_id, {"ids": job_ids}, arguments)

    def cancel_job(self, node_id: int, job_id: str) -> Reply:
        start = get_time()
        reply = self.send_request(node_id, "POST", f"/v1/jobs/{job_id}/cancel")
        return self._record_reply("cancel", node_id, start, reply, job_id=job_id)

    def delete_job(self, node_id: int, job_id: str) -> Reply:
        start = get_time()
        reply = self.send_request(node_id, "DELETE", f"/v1/jobs/{job_id}")
        body = {key: value for key, value in reply.body.items() if key != "id"}
        arguments = {"job_id": job_id, "unconfirmed_nodes": body.get("unconfirmed_nodes")}
        reply = dataclasses.replace(reply, body=body)
        return self._record_reply("delete", node_id, start, reply, **arguments)

    def list_jobs(self, node_id: int, page_size: int, max_page_count: int) -> Reply:
        """Records the pages as one request, with `is_exhaustive` if they include the last."""
        start = get_time()
        reply = self._read_pages(node_id, "jobs", {"limit": page_size}, max_page_count)
        is_exhaustive = reply.status == 200 and reply.body["next_cursor"] is None
        return self._record_reply("list", node_id, start, reply, is_exhaustive=is_exhaustive)

    def export_records(self, node_id: int) -> Reply:
        """Records the pages as one request."""
        start = get_time()
        reply = self._read_pages(node_id, "records", {}, ALL_PAGES)
        job_ids = parse_record_ids(reply.body.get("records", []))
        arguments = {"is_exhaustive": reply.status == 200, "job_ids": job_ids}
        return self._record_reply("export", node_id, start, reply, **arguments)

    def import_records(self, node_id: int, records: list[str]) -> Reply:
        start = get_time()
        reply = self.send_request(node_id, "POST", "/v1/records", {"records": records})
        job_ids = parse_record_ids(records)
        return self._record_reply("import", node_id, start, reply, job_ids=job_ids)

    def is_healthy(self, node_id: int) -> bool:
        start = get_time()
        reply = self.send_request(node_id, "GET", "/healthz", timeout=2)
        return self._record_reply("health", node_id, start, reply).status == 200

    def record_search_count(self) -> None:
        """Precondition: every node is running."""
        pattern = r"(?m)^neroli_(?:searches_started|results_reused)_total (\d+)$"
        texts = [self.send_request(i, "GET", "/metrics").body["text"] for i in self.node_ids]
        counts = [int(count) for text in texts for count in re.findall(pattern, text)]
        if len(counts) != 2 * len(texts):
            raise ValueError(f"expected 2 metrics per node to match {pattern=}, found {counts=}")
        self.history.append_record("search_count", count=sum(counts))

    def _read_pages(self, node_id: int, resource: str, query: Record, max_page_count: int) -> Reply:
        """Returns the pages as one, or the first reply that is no page."""
        items = []
        for _ in range(max_page_count):
            target = f"/v1/{resource}?{urllib.parse.urlencode(query)}"
            reply = self.send_request(node_id, "GET", target)
            if reply.status != 200:
                return reply
            items += reply.body[resource]
            query = query | {"cursor": reply.body["next_cursor"]}
            if query["cursor"] is None:
                break
        return Reply(200, reply.body | {resource: items})

    def _send_batch(
        self, operation: str, node_id: int, body: Record, entry_arguments: list[Record]
    ) -> list[Reply]:
        start = get_time()
        reply = self.send_request(node_id, "POST", f"/v1/batch/{operation}", body)
        replies = [reply] * len(entry_arguments)
        if reply.status == 200:
            # An entry has no headers, so it cannot lack Retry-After.
            replies = [
                Reply(entry["status"], entry.get("job", entry), has_retry_after=True)
                for entry in reply.body["entries"]
            ]
        return [
            self._record_reply(operation, node_id, start, entry_reply, **arguments)
            for entry_reply, arguments in zip(replies, entry_arguments, strict=True)
        ]

    def _record_reply(
        self, operation: str, node_id: int, start: float, reply: Reply, **arguments: Any
    ) -> Reply:
        end = get_time()
        jobs = [reply.body] if "id" in reply.body else reply.body.get("jobs", [])
        self.history.append_record(
            "request",
            operation=operation,
            node_id=node_id,
            start=start,
            end=end,
            status=reply.status,
            has_retry_after=reply.has_retry_after,
            error=None if jobs else reply.body.get("error"),
            jobs=[self.history.compact_job(job) for job in jobs],
            **arguments,
        )
        return reply
