"""Commands in containers: as PID 1, and beside nodes of another PID namespace."""

import os
import signal
import subprocess
from pathlib import Path

from support import (
    BINARY,
    LARGE_PUZZLE,
    NODE_RESOURCES,
    CommandTest,
    find_processes,
    run_tests_in_namespaces,
    wait_until,
)

CONTAINER_PREFIX = ("unshare", "--pid", "--mount-proc", "--kill-child")


class PidNamespaceTest(CommandTest):
    def start_container(self, *command):
        arguments = map(str, (*CONTAINER_PREFIX, *command))
        options = {"cwd": self.directory, "env": self.environment, "stdout": subprocess.PIPE}
        container = self.enterContext(subprocess.Popen(arguments, **options))
        self.addCleanup(container.kill)
        return container

    def start_cluster_in_container(self):
        self.run_cluster("init", "--local", 1, *NODE_RESOURCES)
        container = self.start_container(
            "sh", "-c", '"$0" cluster up --dir main; exec sleep 1000', BINARY
        )
        self.assertIn(b"1 of 1", container.stdout.readline())

    def test_down_stops_a_node_of_a_child_namespace(self):
        self.start_cluster_in_container()
        self.run_cluster("down")
        self.assertEqual(find_processes(self.directory / "main"), [])

    def test_down_spares_the_process_with_the_id_of_a_node_of_another_namespace(self):
        self.start_cluster_in_container()
        process_id = int((self.directory / "main/node-0.pid").read_text())
        script = f"""
            for index in $(seq {process_id}); do sleep 1000 & done
            test -e /proc/{process_id} || exit 9
            "$0" cluster down --dir main
            test $? -eq 3 && grep -q "^State:.S" /proc/{process_id}/status"""
        self.run_program(*CONTAINER_PREFIX, "sh", "-c", script, BINARY)
        self.run_cluster("status")

    def assert_sigterm_ends_container(self, container):
        children_path = Path(f"/proc/{container.pid}/task/{container.pid}/children")
        os.kill(int(children_path.read_text()), signal.SIGTERM)
        wait_until(lambda: container.poll() is not None, "the container has ended")
        self.assertEqual(container.returncode, 128 + signal.SIGTERM)

    def test_sigterm_ends_solve_as_pid_1(self):
        container = self.start_container(BINARY, "solve", LARGE_PUZZLE, *NODE_RESOURCES)
        wait_until(lambda: any(self.temporary_directory.glob("*/node-0")), "the node has started")
        self.assert_sigterm_ends_container(container)
        self.assertEqual(os.listdir(self.temporary_directory), [])

    def test_sigterm_ends_a_command_without_a_cluster_as_pid_1(self):
        os.mkfifo(self.directory / "puzzle.toml")
        container = self.start_container(BINARY, "check", "puzzle.toml")
        with (self.directory / "puzzle.toml").open("w"):
            self.assert_sigterm_ends_container(container)


if __name__ == "__main__":
    run_tests_in_namespaces()
