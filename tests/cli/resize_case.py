"""Clients that keep a cluster busy, for tests of `neroli cluster resize`."""

import http.client
import json
import random
import ssl
import threading
import time
import tomllib
import uuid

from support import NODE_RESOURCES, PARKING, CommandTest, read_expected


class Load:
    """Threads that solve small jobs on random nodes of the current cluster.toml."""

    def __init__(self, directory, thread_count=2):
        self.directory = directory
        self.token = (directory / "token").read_text().strip()
        self.expected_result = read_expected(PARKING)
        self.job_ids = []
        self.max_seconds = 0.0  # From a job's first request to its result, with any failover.
        self.errors = []
        self.stop_event = threading.Event()
        self.threads = [threading.Thread(target=self.solve_jobs) for _ in range(thread_count)]
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def send_request(self, method, path, body=None, headers=()):
        """Returns the status and the body of the first definite reply."""
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            nodes = tomllib.loads((self.directory / "cluster.toml").read_text())["nodes"]
            address = random.choice(nodes)["http_address"]
            if address.startswith("127."):
                connection = http.client.HTTPConnection(address, timeout=3)
            else:
                context = ssl.create_default_context(cafile=self.directory / "http.crt")
                connection = http.client.HTTPSConnection(address, timeout=3, context=context)
            try:
                authorization = {"Authorization": f"Bearer {self.token}"}
                connection.request(method, path, body, authorization | dict(headers))
                response = connection.getresponse()
                if response.status != 503:
                    return response.status, json.load(response)
            except (OSError, http.client.HTTPException):
                continue
            finally:
                connection.close()
        return 503, {}

    def solve_jobs(self):
        while not self.stop_event.wait(0.02) and not self.errors:
            start_time = time.monotonic()
            headers = {"Idempotency-Key": uuid.uuid4().hex, "Content-Type": "application/toml"}
            status, job = self.send_request(
                "POST", "/v1/jobs?force=true", PARKING.read_bytes(), headers
            )
            while status < 300 and job["state"] in ("queued", "running"):
                status, job = self.send_request("GET", f"/v1/jobs/{job['id']}?wait=2")
            self.max_seconds = max(self.max_seconds, time.monotonic() - start_time)
            result = job.get("result", {})
            if {key: result.get(key) for key in self.expected_result} == self.expected_result:
                self.job_ids.append(job["id"])
            else:
                self.errors.append((status, job))


class ResizeCase(CommandTest):
    """The cluster directory is `main`."""

    def setUp(self):
        super().setUp()
        self.config = self.directory / "main" / "cluster.toml"
        self.environment["NEROLI_CONFIG"] = str(self.config)

    def read_config(self):
        return tomllib.loads(self.config.read_text())

    def start_load(self):
        load = Load(self.config.parent)
        self.addCleanup(load.stop)
        return load

    def assert_jobs_survive(self, load):
        load.stop()
        self.assertEqual(load.errors, [])
        self.assertTrue(load.job_ids)
        states = {job["id"]: job["state"] for job in self.run_json("jobs", "--limit", 0)}
        self.assertEqual({states.get(job_id) for job_id in load.job_ids}, {"complete"})

    def assert_other_directory_is_not_marked(self, resize_options, previous_options):
        """Node 1 of `main` gets the data directory of another cluster's node 1."""
        data_option = ("--data-dir", self.directory / "data")
        self.run_neroli("cluster", "init", "--dir", "other", "--local", 2, *data_option)
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", "other")
        self.run_neroli("cluster", "up", "--dir", "other", "--id", 1, *NODE_RESOURCES)
        self.run_cluster("resize", *resize_options, *data_option, expected_status=3)
        self.run_cluster("resize", *previous_options)
        self.assertFalse((self.directory / "data/1/removed").exists())

    def assert_healthy_nodes(self, node_ids):
        (status,) = self.run_json("cluster", "status", "--dir", "main")
        self.assertEqual(
            [(node["id"], node["state"]) for node in status["nodes"]],
            [(node_id, "healthy") for node_id in node_ids],
        )
