"""The base of the tests that call the HTTP API of a real cluster."""

import http.client
import json
import os
import socket
import subprocess
import tempfile
import unittest
import urllib.parse
from pathlib import Path

import jsonschema
import yaml
from support import BINARY, REPOSITORY, wait_until

SMALL_PUZZLE = {"start": "AB.\n...", "goal": "...\n..A"}
PARKING_LINE = "IBBxooIooLDDJAALooJoKEEMFFKooMGGHHHM"
UNKNOWN_ID = "f" * 64
JOB_PATH = "/v1/jobs/{id}"


def convert_to_json_schema(node, document):
    """Inlines references, and replaces OpenAPI's `nullable` by a union type."""
    if isinstance(node, list):
        return [convert_to_json_schema(item, document) for item in node]
    if not isinstance(node, dict):
        return node
    if "$ref" in node:
        _, components, kind, name = node["$ref"].split("/")
        return convert_to_json_schema(document[components][kind][name], document)
    converted = {key: convert_to_json_schema(value, document) for key, value in node.items()}
    # Generated clients hold any other integer in 32 bits.
    if converted.get("type") == "integer" and converted.get("format") != "int64":
        converted.setdefault("maximum", 2**31 - 1)
    if converted.pop("nullable", False):
        converted["type"] = [converted["type"], "null"]
    return converted


DOCUMENT = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())
PATHS = convert_to_json_schema(DOCUMENT["paths"], DOCUMENT)
OPERATIONS = [(method.upper(), path) for path, methods in PATHS.items() for method in methods]


class ClusterTestCase(unittest.TestCase):
    client_tokens = ""  # The text of that file.

    def start_cluster(self, node_count, *node_options, thread_count=1):
        """Starts one process per node and waits for their health. Later requests go to them."""
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        ports = [self.reserve_port() for _ in range(2 * node_count)]
        self.http_ports = ports[1::2]
        self.token = os.urandom(16).hex()
        (directory / "token").write_text(self.token)
        (directory / "client_tokens").write_text(self.client_tokens)
        (directory / "secret").write_text(os.urandom(16).hex())
        config = directory / "cluster.toml"
        config.write_text(
            "".join(
                f"[[nodes]]\nid = {node}\nmachine = 'm{node}'\n"
                f"peer_address = '127.0.0.1:{ports[2 * node]}'\n"
                f"http_address = '127.0.0.1:{ports[2 * node + 1]}'\n"
                for node in range(node_count)
            )
        )
        self.processes = []
        for node in range(node_count):
            options = ["--id", str(node), "--data-dir", directory / str(node)]
            options += ["--threads", str(thread_count)]
            process = subprocess.Popen(
                [BINARY, "node", "--config", config, *options, *node_options]
            )
            self.addCleanup(self.stop_node, process)
            self.processes.append(process)
        for node in range(node_count):
            wait_until(
                lambda node=node: self.get_health_status(node) == 200, f"node {node} is healthy"
            )

    def reserve_port(self):
        reservation = self.enterContext(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return reservation.getsockname()[1]

    def stop_node(self, process):
        process.terminate()
        self.assertEqual(process.wait(60), 0)

    def get_health_status(self, node):
        try:
            return self.send_request("GET", "/healthz", node=node)[0].status
        except ConnectionError:
            return None

    def send_request(self, method, target, body=None, headers=None, node=0):
        connection = http.client.HTTPConnection("127.0.0.1", self.http_ports[node], timeout=90)
        try:
            headers = {"Authorization": f"Bearer {self.token}"} | (headers or {})
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            return response, response.read()
        finally:
            connection.close()

    def call_api(self, method, path, status, body=None, headers=None, node=0, **parameters):
        """Checks the request's names and the whole reply against the document; returns the body."""
        operation = PATHS[path][method.lower()]
        locations = {item["name"]: item["in"] for item in operation.get("parameters", [])}
        query = {name: value for name, value in parameters.items() if locations[name] == "query"}
        headers = dict(headers or {})
        if isinstance(body, dict):
            body = json.dumps(body)
            headers["Content-Type"] = "application/json"
        target = f"{path.format(**parameters)}?{urllib.parse.urlencode(query)}"
        response, content = self.send_request(method, target, body, headers, node)
        self.assertEqual(response.status, status, content)
        documented = operation["responses"][str(status)]
        for header in documented.get("headers", {}):
            self.assertIn(header, response.headers)
        media_type = response.headers.get_content_type()
        value = json.loads(content) if media_type == "application/json" else content.decode()
        jsonschema.validate(value, documented["content"][media_type]["schema"])
        return value

    def submit_job(self, puzzle, **options):
        return self.call_api("POST", "/v1/jobs", 202, puzzle, **options)
