"""A loopback cluster and an HTTP client for the scripts of this directory.

The ports are fixed and nothing is cleaned up, so run a script only through expect_failure.py.
"""

import argparse
import http.client
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from pathlib import Path

WORKLOAD_DIRECTORY = Path(__file__).resolve().parents[2] / "workloads"
ENDED_STATES = ("complete", "failed", "cancelled")
BASE_PORT = 7400


class SetupError(Exception):
    """The preconditions of the case do not hold."""


def run_case(check_promise, **defaults):
    """Calls `check_promise(arguments)`, which returns (is_violated, summary), and exits.

    Each item of `defaults` becomes an option.
    """
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    for name, default in defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    try:
        is_violated, summary = check_promise(parser.parse_args())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("VIOLATION: " if is_violated else "OK: ") + summary)
    sys.exit(int(is_violated))


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout_seconds):
    """Returns the first true value of `predicate`, or its last value after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def read_workload(name):
    return (WORKLOAD_DIRECTORY / f"{name}.toml").read_text()


def read_expected_result(name):
    return json.loads((WORKLOAD_DIRECTORY / f"{name}.expected.json").read_text())


def run_neroli(*arguments, check=True):
    command = [os.environ["NEROLI_BINARY"], *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True)
    require_condition(not check or process.returncode == 0, f"{command} failed: {process.stderr}")
    return process


class Cluster:
    """Starts one node for each --memory value of `memory_sizes`."""

    def __init__(self, memory_sizes, thread_count=1, base_port=BASE_PORT):
        self.memory_sizes, self.thread_count, self.base_port = memory_sizes, thread_count, base_port
        self.node_ids = list(range(len(memory_sizes)))
        self.directory = Path(tempfile.mkdtemp())
        self.config_path = self.directory / "cluster" / "cluster.toml"
        self.processes = {}
        options = ["--local", len(memory_sizes), "--base-port", base_port]
        run_neroli("cluster", "init", "--dir", self.config_path.parent, *options)
        self.token = (self.config_path.parent / "token").read_text().strip()
        self.start_nodes(self.node_ids)
        self.require_all_healthy()

    def get_data_directory(self, node_id):
        return self.directory / f"data-{node_id}"

    def start_nodes(self, node_ids, **environment):
        for node_id in node_ids:
            command = [os.environ["NEROLI_BINARY"], "node", "--id", str(node_id)]
            command += [
                "--config",
                self.config_path,
                "--data-dir",
                self.get_data_directory(node_id),
            ]
            command += ["--threads", str(self.thread_count), "--memory", self.memory_sizes[node_id]]
            with (self.directory / f"node-{node_id}.log").open("ab") as log:
                self.processes[node_id] = subprocess.Popen(
                    command, env=os.environ | environment, stdout=log, stderr=log
                )

    def kill_nodes(self, node_ids, signal_number=signal.SIGKILL):
        for node_id in node_ids:
            self.processes[node_id].send_signal(signal_number)
        for node_id in node_ids:
            self.processes.pop(node_id).wait()

    def search_logs(self, pattern):
        return [
            line
            for path in self.directory.glob("node-*.log")
            for line in path.read_text().splitlines()
            if re.search(pattern, line)
        ]

    def get_peak_rss_mebibytes(self, node_id):
        status = Path(f"/proc/{self.processes[node_id].pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) / 1024

    def send_request(self, node_id, method, path, body=None, **query):
        """Returns (status, JSON body). The status is 0 after a connection error or a timeout."""
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "text/plain"}
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body), "application/json"
        port = self.base_port + 2 * node_id + 1
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=70)
        try:
            connection.request(method, f"{path}?{urllib.parse.urlencode(query)}", body, headers)
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if content[:1] == b"{" else {}
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            connection.close()

    def are_healthy(self, node_ids):
        return all(self.send_request(node_id, "GET", "/healthz")[0] == 200 for node_id in node_ids)

    def require_all_healthy(self):
        is_healthy = wait_until(lambda: self.are_healthy(self.node_ids), 60)
        require_condition(is_healthy, "not every /healthz answers 200")

    def submit_job(self, node_id, text, **query):
        status, job = self.send_request(node_id, "POST", "/v1/jobs", text, **query)
        require_condition(status == 202, f"the submission got {status=}: {job}")
        return job

    def submit_batch(self, node_id, entries, **query):
        """Returns the reply's entries."""
        status, reply = self.send_request(
            node_id, "POST", "/v1/batch/submit", {"entries": entries}, **query
        )
        require_condition(status == 200, f"the batch got {status=}: {reply}")
        return reply["entries"]

    def get_job(self, node_id, job_id, **query):
        """Returns the job, or {} if the status is not 200."""
        status, job = self.send_request(node_id, "GET", f"/v1/jobs/{job_id}", **query)
        return job if status == 200 else {}

    def get_depth(self, node_id, job_id):
        return self.get_job(node_id, job_id).get("progress", {}).get("depth", 0)
