"""Helpers for tests that run the program in $NEROLI_BINARY."""

import json
import os
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("NEROLI_BINARY", REPOSITORY / "build" / "neroli"))
WORKLOADS = REPOSITORY / "workloads"
HUARONG_DAO = WORKLOADS / "small-huarong-dao-piece.toml"
PARKING = WORKLOADS / "small-parking.toml"
LARGE_PUZZLE = WORKLOADS / "sliding-step-40g.toml"  # No test waits for its result.
NODE_RESOURCES = ("--threads", 1, "--memory", "256MiB")
TIMEOUT_SECONDS = 600
SKIPPED_EXIT_STATUS = 77


def read_expected(puzzle_path):
    """Returns the result fields of the NAME.expected.json beside `puzzle_path`."""
    expected = json.loads(puzzle_path.with_suffix(".expected.json").read_text())
    return {key: expected[key] for key in expected.keys() - {"source", "mean_successors"}}


def wait_until(condition, description):
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"timeout while waiting until {description}")
        time.sleep(0.02)


def find_processes(marker):
    """Returns the IDs of the live processes whose command line contains `marker`."""
    process_ids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if os.fsencode(marker) in path.read_bytes():
                process_ids.append(int(path.parent.name))
        except OSError:
            continue
    return process_ids


def read_peak_mebibytes(process_id):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) / 1024


class CommandTest(unittest.TestCase):
    """Runs commands in a private directory, with a private TMPDIR."""

    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.temporary_directory = self.directory / "tmp"
        self.temporary_directory.mkdir()
        self.environment = os.environ | {"TMPDIR": str(self.temporary_directory)}
        self.environment.pop("NEROLI_CONFIG", None)

    def run_program(self, *command, expected_status=0):
        process = subprocess.run(
            [str(argument) for argument in command],
            cwd=self.directory,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
        if expected_status is not None:
            self.assertEqual(process.returncode, expected_status, f"{command}: {process.stderr}")
        return process

    def run_neroli(self, *arguments, expected_status=0):
        return self.run_program(BINARY, *arguments, expected_status=expected_status)

    def run_cluster(self, command, *arguments, expected_status=0):
        """Runs `neroli cluster COMMAND` on the cluster directory `main`."""
        return self.run_neroli(
            "cluster", command, "--dir", "main", *arguments, expected_status=expected_status
        )

    def assert_up_waits_for_operator(self, *arguments):
        """Leaves the nodes running."""
        errors = self.run_cluster("up", *arguments, expected_status=3).stderr
        self.assertIn("with an empty or incomplete job store", errors)

    def run_json(self, *arguments, expected_status=0):
        output = self.run_neroli(*arguments, "--json", expected_status=expected_status).stdout
        return [json.loads(line) for line in output.splitlines()]

    def get_job(self, job_id, *arguments):
        """Returns the job that `status` shows, after checking its exit status."""
        process = self.run_neroli("status", job_id, *arguments, "--json", expected_status=None)
        job = json.loads(process.stdout)
        self.assertEqual(process.returncode, 0 if "result" in job else 1, process.stderr)
        return job

    def wait_until_running(self, job_id, *arguments):
        """A running job reads as queued on a node whose request to the driver gets no reply."""

        def is_running():
            job = self.get_job(job_id, *arguments)
            self.assertIn(job["state"], ("queued", "running"), job)
            return job["state"] == "running"

        wait_until(is_running, f"job {job_id} is running")

    def write_file(self, name, text):
        path = self.directory / name
        path.parent.mkdir(exist_ok=True)
        path.write_text(text)
        return path

    def start_cluster(self, name, node_count, resources=NODE_RESOURCES):
        """Starts a local cluster that the end of the test stops, and returns its cluster.toml."""
        directory = self.directory / name
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", directory)
        self.run_neroli("cluster", "up", "--dir", directory, "--local", node_count, *resources)
        return directory / "cluster.toml"

    def assert_expected_result(self, puzzle_path, result):
        expected = read_expected(puzzle_path)
        self.assertEqual({key: result[key] for key in expected}, expected, puzzle_path.name)
        self.run_neroli("verify", puzzle_path, self.write_file("result.json", json.dumps(result)))


def run_tests():
    """Runs the tests of the main module; reports them as skipped if none of them ran."""
    result = unittest.main(exit=False, verbosity=2, catchbreak=True).result
    if not result.wasSuccessful():
        sys.exit(1)
    sys.exit(SKIPPED_EXIT_STATUS if len(result.skipped) >= result.testsRun else 0)


def run_tests_in_namespaces():
    """Like run_tests, with a private network, PID namespace and /var/lib."""
    variable = "NEROLI_TEST_HAS_NAMESPACE"
    if variable in os.environ:
        run_tests()
    prefix = [
        *("unshare", "--user", "--map-root-user", "--mount", "--net"),
        *("--pid", "--mount-proc", "--kill-child", "sh", "-ec"),
        *('ip link set lo up; mount -t tmpfs tmpfs /var/lib; "$@"; exit', "sh"),
    ]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        sys.exit(SKIPPED_EXIT_STATUS)
    command = [*prefix, sys.executable, "-B", *sys.argv]
    os.execvpe(command[0], command, os.environ | {variable: "1"})
