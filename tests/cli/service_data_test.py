"""`cluster up` finds the data of nodes that systemd has run from a copy of the directory.

The tests run in a mount namespace with an empty /var/lib.
"""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

from service_case import ServiceCase
from support import BINARY, NODE_RESOURCES, PARKING, SKIPPED_EXIT_STATUS, run_tests

STATE_DIRECTORY = Path("/var/lib/neroli")
NAMESPACE_PREFIX = [
    *("unshare", "--user", "--map-root-user", "--mount", "--net", "sh", "-ec"),
    *('ip link set lo up; mount -t tmpfs tmpfs /var/lib; exec "$@"', "sh"),
]
NAMESPACE_VARIABLE = "NEROLI_TEST_HAS_NAMESPACE"


class ServiceDataTest(ServiceCase):
    def run_service(self, directory):
        """Solves a job on node 0 of `directory`, and stops it."""
        shutil.copytree(self.directory / directory, self.directory / "etc")
        self.addCleanup(shutil.rmtree, STATE_DIRECTORY)
        process = self.start_process(
            "node", "--config", "etc/cluster.toml", "--id", 0, "--data-dir", STATE_DIRECTORY / "0"
        )
        self.run_neroli("solve", PARKING, "--config", f"{directory}/cluster.toml")
        process.terminate()
        process.wait()

    def initialize_cluster(self, *options):
        self.run_cluster("init", *(options or ("--local", 1)), *NODE_RESOURCES)
        self.addCleanup(self.run_cluster, "down")

    def assert_up_needs_the_explicit_setting(self):
        self.assertIn("Start the services", self.run_cluster("up", expected_status=2).stderr)
        settings = json.loads((self.directory / "main/launch.json").read_text())
        self.write_file("main/launch.json", json.dumps(settings | {"has_started": False}))
        self.run_cluster("up")

    def test_up_refuses_after_a_service_on_this_machine(self):
        self.initialize_cluster()
        self.run_service("main")
        self.assert_up_needs_the_explicit_setting()

    def test_up_refuses_after_a_service_on_a_host(self):
        self.install_local_ssh()
        self.initialize_cluster("--hosts", self.write_file("hosts", "127.0.0.1"))
        self.run_service("main")
        self.assert_up_needs_the_explicit_setting()

    def test_up_refuses_if_it_may_not_read_the_data_of_a_service(self):
        self.initialize_cluster()
        self.run_service("main")
        (STATE_DIRECTORY / "0").chmod(0)
        # Only its capabilities let root search that directory.
        command = ("setpriv", "--bounding-set=-all", BINARY, "cluster", "up", "--dir", "main")
        self.assertIn("Start the services", self.run_program(*command, expected_status=2).stderr)

    def test_up_refuses_beside_a_running_service(self):
        self.initialize_cluster("--local", 3)
        shutil.copytree(self.directory / "main", self.directory / "etc")
        self.addCleanup(shutil.rmtree, STATE_DIRECTORY)
        options = ("node", "--config", "etc/cluster.toml")
        processes = [
            self.start_process(*options, "--id", i, "--data-dir", STATE_DIRECTORY / str(i))
            for i in range(3)
        ]
        self.wait_until_healthy()
        for process in processes[:2]:
            process.kill()
            process.wait()
        self.run_cluster("up", "--id", 0, expected_status=2)
        self.assert_up_needs_the_explicit_setting()

    def test_up_ignores_a_service_of_another_cluster(self):
        self.initialize_cluster()
        self.run_neroli("cluster", "init", "--dir", "other", "--local", 1)
        self.run_service("other")
        self.run_cluster("up")


if __name__ == "__main__":
    if NAMESPACE_VARIABLE in os.environ:
        run_tests()
    if subprocess.run([*NAMESPACE_PREFIX, "true"]).returncode != 0:
        sys.exit(SKIPPED_EXIT_STATUS)
    command = [*NAMESPACE_PREFIX, sys.executable, "-B", *sys.argv]
    os.execvpe(command[0], command, os.environ | {NAMESPACE_VARIABLE: "1"})
