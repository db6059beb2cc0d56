"""Sends a request to the nodes of a cluster until one gives a definite answer."""

import http.client
import ipaddress
import json
import math
import random
import ssl
import time
import urllib.parse
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from .errors import RequestError, UnavailableError

INITIAL_RESPONSE_TIMEOUT_SECONDS = 3.0
MAX_RESPONSE_TIMEOUT_SECONDS = 30.0
MAX_BACKOFF_SECONDS = 1.0
# Fewer than half of the nodes are faulty, so this many random nodes include a working one.
MAX_ATTEMPTS_PER_PASS = 20


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


class FailoverTransport:
    """Stays with the node that answered last. Each request has its own connection."""

    def __init__(
        self, addresses: Sequence[str], token: str, ca_file: Path | None, retry_timeout: float
    ) -> None:
        self._endpoints: list[tuple[str, int]] = []
        for address in random.sample(addresses, len(addresses)):
            location = urllib.parse.urlsplit(f"//{address}")
            if location.hostname is None or location.port is None:
                raise ValueError(f"address {address!r} is not of the form host:port")
            # A resolver could map localhost to another machine, which would get the token.
            host = "127.0.0.1" if location.hostname == "localhost" else location.hostname
            self._endpoints.append((host, location.port))
        if not self._endpoints:
            raise ValueError("addresses is empty")
        uses_https = not all(is_loopback_host(host) for host, _ in self._endpoints)
        self._tls_context = ssl.create_default_context(cafile=ca_file) if uses_https else None
        self._authorization = {"Authorization": f"Bearer {token}"}
        self._retry_timeout = retry_timeout
        self._endpoint_index = 0

    def send_request(
        self,
        method: str,
        target: str,
        reply_key: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        server_wait: float = 0,
        timeout: float = math.inf,
    ) -> Any:
        """Returns the first 2xx reply that has `reply_key`. The request must be idempotent.

        A node may delay its reply by `server_wait` seconds. Raises TimeoutError after `timeout`.
        """
        deadline = time.monotonic() + timeout
        retry_deadline = time.monotonic() + self._retry_timeout + server_wait
        attempt_count = min(len(self._endpoints), MAX_ATTEMPTS_PER_PASS)
        response_timeout = INITIAL_RESPONSE_TIMEOUT_SECONDS
        backoff = 0.01
        while True:
            refusals: list[RequestError] = []
            node_failure = connection_failure = ""
            first_index = self._endpoint_index
            for offset in range(attempt_count):
                index = (first_index + offset) % len(self._endpoints)
                host, port = self._endpoints[index]
                remaining_seconds = deadline - time.monotonic()
                if remaining_seconds <= 0:
                    raise TimeoutError(f"no node has answered within {timeout:.1f} s")
                connection = self._create_connection(
                    host, port, min(response_timeout + server_wait, remaining_seconds)
                )
                try:
                    connection.request(
                        method, target, body, {**self._authorization, **(headers or {})}
                    )
                    response = connection.getresponse()
                    reply = json.loads(response.read())
                    if response.status // 100 == 2 and reply_key in reply:
                        return reply
                    details = reply["error"]
                    error = RequestError(response.status, details["code"], details["message"])
                except (OSError, http.client.HTTPException) as cause:
                    connection_failure = f"{host}:{port}: {cause}"
                except (json.JSONDecodeError, UnicodeDecodeError, LookupError, TypeError):
                    connection_failure = f"{host}:{port}: the reply is not a node's"
                else:
                    # One node can have old tokens, or its address can belong to another cluster.
                    if error.status == 401:
                        refusals.append(error)
                    elif error.status < 500 and error.status not in (408, 429):
                        raise error
                    node_failure = f"{host}:{port}: {error}"
                finally:
                    connection.close()
                self._endpoint_index = (index + 1) % len(self._endpoints)
            if 2 * len(refusals) > attempt_count:
                raise refusals[0]
            if time.monotonic() >= retry_deadline:
                failure = node_failure or connection_failure
                raise UnavailableError(f"the cluster is unavailable ({failure})")
            time.sleep(backoff)
            backoff = min(2 * backoff, MAX_BACKOFF_SECONDS)
            response_timeout = min(2 * response_timeout, MAX_RESPONSE_TIMEOUT_SECONDS)

    def _create_connection(
        self, host: str, port: int, timeout: float
    ) -> http.client.HTTPConnection:
        if is_loopback_host(host):
            return http.client.HTTPConnection(host, port, timeout=timeout)
        return http.client.HTTPSConnection(host, port, timeout=timeout, context=self._tls_context)
