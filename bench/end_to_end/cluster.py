"""A client of the HTTP API, and a temporary local cluster."""

import contextlib
import http.client
import json
import ssl
import subprocess
import tempfile
import time
import tomllib
import urllib.parse
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]

LONG_POLL_SECONDS = 2
RESPONSE_TIMEOUT_SECONDS = LONG_POLL_SECONDS + 5
PENDING_STATES = ("queued", "running")


class BenchmarkError(Exception):
    """A job that was refused, did not finish or has a wrong result."""


class Cluster:
    """The addresses and credentials of a running cluster. Thread-safe."""

    def __init__(self, config_file: Path) -> None:
        config = tomllib.loads(config_file.read_text())
        directory = config_file.parent
        self.addresses: list[str] = [node["http_address"] for node in config["nodes"]]
        self.token = (directory / config.get("token_file", "token")).read_text().strip()
        self.tls_context: ssl.SSLContext | None = None
        if not all(map(is_loopback_address, self.addresses)):
            certificate_file = config.get("http_certificate_file", "http.crt")
            ca_file = directory / config.get("http_ca_file", certificate_file)
            self.tls_context = ssl.create_default_context(cafile=ca_file)
            self.tls_context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN

    def create_connection(self, node_index: int) -> http.client.HTTPConnection:
        address = self.addresses[node_index % len(self.addresses)]
        if is_loopback_address(address):
            return http.client.HTTPConnection(address, timeout=RESPONSE_TIMEOUT_SECONDS)
        return http.client.HTTPSConnection(
            address, timeout=RESPONSE_TIMEOUT_SECONDS, context=self.tls_context
        )


class Session:
    """One keep-alive connection that moves to the next node on a failure. Not thread-safe."""

    def __init__(self, cluster: Cluster, node_index: int, timeout_seconds: float) -> None:
        self.cluster = cluster
        self.node_index = node_index
        self.deadline = time.monotonic() + timeout_seconds
        self.connection = cluster.create_connection(node_index)

    def close(self) -> None:
        self.connection.close()

    def send_request(self, method: str, target: str, body: bytes | None = None) -> Json:
        """Retries under one idempotency key until a node answers or the deadline passes."""
        headers = {"Authorization": f"Bearer {self.cluster.token}"}
        if body is not None:
            headers |= {"Content-Type": "application/toml", "Idempotency-Key": uuid.uuid4().hex}
        while True:
            try:
                self.connection.request(method, target, body, headers)
                response = self.connection.getresponse()
                content = response.read()
                if response.status < 300:
                    reply: Json = json.loads(content)
                    return reply
                failure = f"HTTP {response.status}: {content.decode()}"
                if response.status < 500 and response.status not in (408, 429):
                    raise BenchmarkError(failure)
            except (OSError, http.client.HTTPException) as error:
                failure = repr(error)
            if time.monotonic() > self.deadline:
                raise BenchmarkError(f"no node answered before the timeout; last: {failure}")
            self.close()
            self.node_index += 1
            self.connection = self.cluster.create_connection(self.node_index)
            time.sleep(0.02)

    def solve_puzzle(self, name: str, puzzle: bytes) -> Json:
        """Submits a native puzzle with `force`, and returns its complete job."""
        query = urllib.parse.urlencode({"force": "true", "name": name, "wait": LONG_POLL_SECONDS})
        job = self.send_request("POST", f"/v1/jobs?{query}", puzzle)
        while job["state"] in PENDING_STATES:
            if time.monotonic() > self.deadline:
                self.send_request("POST", f"/v1/jobs/{job['id']}/cancel")
                raise BenchmarkError(f"cancelled at the timeout; last state: {json.dumps(job)}")
            job = self.send_request("GET", f"/v1/jobs/{job['id']}?wait={LONG_POLL_SECONDS}")
        if job["state"] != "complete":
            raise BenchmarkError(f"the job is {job['state']}: {job.get('error', '')}")
        return job


def is_loopback_address(address: str) -> bool:
    return address.startswith(("127.", "localhost:", "[::1]:"))


@contextlib.contextmanager
def run_local_cluster(binary: Path, up_arguments: list[str]) -> Iterator[Cluster]:
    """Runs `neroli cluster up` in a temporary directory, and removes the cluster afterwards."""
    with tempfile.TemporaryDirectory(prefix="neroli-bench-") as directory:
        try:
            subprocess.run(
                [binary, "cluster", "up", "--dir", directory, *up_arguments],
                stdout=subprocess.DEVNULL,
                check=True,
            )
            yield Cluster(Path(directory, "cluster.toml"))
        finally:
            subprocess.run([binary, "cluster", "down", "--dir", directory], check=False)
