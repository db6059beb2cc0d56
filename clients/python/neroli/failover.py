"""Sends a request to the nodes of a cluster until one gives a definite answer."""

import contextlib
import dataclasses
import http.client
import ipaddress
import json
import random
import ssl
import time
import urllib.parse
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .errors import RequestError, UnavailableError

INITIAL_RESPONSE_TIMEOUT_SECONDS = 3.0
MAX_RESPONSE_TIMEOUT_SECONDS = 30.0
MAX_BACKOFF_SECONDS = 1.0
# Fewer than half of the nodes are faulty, so this many random nodes include a working one.
MAX_ATTEMPTS_PER_PASS = 20
MAX_CONCURRENT_PROBES = 128


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


def parse_endpoint(address: str) -> tuple[str, int]:
    location = urllib.parse.urlsplit(f"//{address}")
    if location.hostname is None or location.port is None:
        raise ValueError(f"address {address!r} is not of the form host:port")
    # A resolver could map localhost to another machine, which would get the token.
    return "127.0.0.1" if location.hostname == "localhost" else location.hostname, location.port


def parse_reply(content: bytes) -> dict[str, Any]:
    """Returns {} for a body that is no JSON object, such as another server's."""
    try:
        reply = json.loads(content)
    except ValueError:
        return {}
    return reply if isinstance(reply, dict) else {}


def parse_error(status: int, reply: Mapping[str, Any]) -> RequestError:
    """The error's `code` is empty unless `reply` is a node's."""
    match reply:
        case {"error": {"code": str(code), "message": str(message)}}:
            return RequestError(status, code, message)
    return RequestError(status, "", "the reply is not a node's")


@dataclasses.dataclass(frozen=True)
class ClusterAccess:
    addresses: Sequence[str]
    token: str = dataclasses.field(repr=False)
    ca_file: Path | None
    ca_contents: bytes = b""  # Only makes a rotated certificate another access.


class Endpoints:
    """The nodes of one ClusterAccess, in random order. `index` is the one that answered last."""

    def __init__(self, access: ClusterAccess) -> None:
        if not access.addresses:
            raise ValueError("addresses is empty")
        self.access = access
        self.nodes = random.sample([*map(parse_endpoint, access.addresses)], len(access.addresses))
        self.index = 0
        self._tls_context = None
        if not all(is_loopback_host(host) for host, _ in self.nodes):
            self._tls_context = ssl.create_default_context(cafile=access.ca_file)
            # An operator's certificate file need not contain its issuer.
            self._tls_context.verify_flags = ssl.VERIFY_X509_PARTIAL_CHAIN

    def create_connection(self, host: str, port: int, timeout: float) -> http.client.HTTPConnection:
        if is_loopback_host(host):
            return http.client.HTTPConnection(host, port, timeout=timeout)
        return http.client.HTTPSConnection(host, port, timeout=timeout, context=self._tls_context)

    def select_answering_node(self) -> bool:
        """Probes all nodes at once. Returns True if it has selected one that answers."""
        with ThreadPoolExecutor(MAX_CONCURRENT_PROBES) as executor:
            answers = list(executor.map(self._probe_node, self.nodes))
        if any(answers):
            self.index = answers.index(True)
        return any(answers)

    def _probe_node(self, node: tuple[str, int]) -> bool:
        connection = self.create_connection(*node, INITIAL_RESPONSE_TIMEOUT_SECONDS)
        with (
            contextlib.closing(connection),
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            connection.request("GET", "/healthz")
            connection.getresponse()
            return True
        return False


class FailoverTransport:
    """Stays with the node that answered last. Each request has its own connection."""

    def __init__(self, access: ClusterAccess, retry_timeout: float) -> None:
        self._endpoints = Endpoints(access)
        self._retry_timeout = retry_timeout
        # Called after a pass without an answer: a resize or a rotation can have changed the files.
        self.read_access: Callable[[], ClusterAccess] = lambda: access

    def send_request(
        self,
        method: str,
        target: str,
        reply_key: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        server_wait: float = 0,
        timeout: float = float("inf"),
    ) -> Any:
        """Returns the first 2xx reply that has `reply_key`. The request must be idempotent.

        A node may delay its reply by `server_wait` seconds. Raises TimeoutError once a pass over
        the nodes ends after `timeout`.
        """
        deadline = time.monotonic() + timeout
        retry_deadline = time.monotonic() + self._retry_timeout + server_wait
        response_timeout = INITIAL_RESPONSE_TIMEOUT_SECONDS
        backoff = 0.01
        has_probed = len(self._endpoints.nodes) <= MAX_ATTEMPTS_PER_PASS
        while True:
            endpoints = self._endpoints
            authorization = {"Authorization": f"Bearer {endpoints.access.token}"}
            attempt_count = min(len(endpoints.nodes), MAX_ATTEMPTS_PER_PASS)
            refusals: list[RequestError] = []
            node_failure = connection_failure = ""
            first_index = endpoints.index
            for offset in range(attempt_count):
                index = (first_index + offset) % len(endpoints.nodes)
                host, port = endpoints.nodes[index]
                connection = endpoints.create_connection(host, port, response_timeout + server_wait)
                try:
                    connection.request(method, target, body, {**authorization, **(headers or {})})
                    response = connection.getresponse()
                    reply = parse_reply(response.read())
                except (OSError, http.client.HTTPException) as cause:
                    connection_failure = f"{host}:{port}: {cause}"
                else:
                    if response.status // 100 == 2 and reply_key in reply:
                        return reply
                    error = parse_error(response.status, reply)
                    # One node can have old tokens, and its address can belong to another cluster
                    # or to a proxy.
                    if error.status == 401 or (not error.code and error.status in (400, 413)):
                        refusals.append(error)
                    elif error.code and error.status < 500 and error.status not in (408, 429):
                        raise error
                    if error.code:
                        node_failure = f"{host}:{port}: {error}"
                    else:
                        connection_failure = f"{host}:{port}: {error}"
                finally:
                    connection.close()
                endpoints.index = (index + 1) % len(endpoints.nodes)
            if self._refresh_endpoints(endpoints):
                continue
            # After a large shrink, most addresses of an old file are gone.
            if not node_failure and not has_probed:
                has_probed = True
                if endpoints.select_answering_node():
                    continue
            is_overdue = time.monotonic() >= retry_deadline
            if 2 * len(refusals) > attempt_count or (refusals and is_overdue):
                raise refusals[0]
            if time.monotonic() >= deadline:
                raise TimeoutError(f"no node has answered within {timeout:.1f} s")
            if is_overdue:
                failure = node_failure or connection_failure
                raise UnavailableError(f"the cluster is unavailable ({failure})")
            time.sleep(backoff)
            backoff = min(2 * backoff, MAX_BACKOFF_SECONDS)
            response_timeout = min(2 * response_timeout, MAX_RESPONSE_TIMEOUT_SECONDS)

    def _refresh_endpoints(self, endpoints: Endpoints) -> bool:
        """Returns True if the access differs from that of `endpoints`. Unreadable files do not."""
        with contextlib.suppress(OSError, ValueError, LookupError):
            if (access := self.read_access()) != self._endpoints.access:
                self._endpoints = Endpoints(access)
        return self._endpoints is not endpoints
