"""A node or worker that is blocked at a step of its start."""

import contextlib
import fcntl
import os
import re
import signal
import string
import subprocess
import tomllib

from support import (
    BINARY,
    NODE_RESOURCES,
    REPOSITORY,
    TIMEOUT_SECONDS,
    CommandTest,
    run_tests,
    wait_until,
)


class NodeStartTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.run_cluster("init", "--local", 3)
        self.config_path = self.directory / "main" / "cluster.toml"

    def start_process(self, name, *arguments):
        command = [BINARY, *arguments, "--config", self.config_path, *NODE_RESOURCES]
        command += ["--data-dir", self.directory / name]
        with (self.directory / f"{name}.log").open("w") as log:
            process = self.enterContext(subprocess.Popen(list(map(str, command)), stderr=log))
        self.addCleanup(process.kill)
        return process

    def read_logs(self):
        return "".join(path.read_text() for path in self.directory.glob("*.log"))

    def assert_early_reload(self, *arguments):
        """Sends SIGHUP while a file lease blocks the process's open of its configuration."""
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        with self.config_path.open("r+") as file:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            process = self.start_process("process", *arguments)
            wait_until(
                lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK,
                "the process opens its configuration",
            )
            process.send_signal(signal.SIGHUP)
        wait_until(
            lambda: process.poll() is not None or "reloaded the secret" in self.read_logs(),
            "the process has handled SIGHUP",
        )
        self.assertIsNone(process.poll(), self.read_logs())

    def test_node_defers_an_early_reload(self):
        self.assert_early_reload("node", "--id", 0)

    def test_worker_defers_an_early_reload(self):
        address = tomllib.loads(self.config_path.read_text())["nodes"][2]["peer_address"]
        self.assert_early_reload("worker", "--address", address.replace("127.0.0.1", "127.0.0.2"))

    def test_reload_of_the_service_waits_for_the_signal_handler(self):
        # The shell stands for a process that is still being loaded: it has no handler for SIGHUP.
        command = ["sh", "-c", 'read -r line; exec "$@"', "sh", BINARY, "node", "--id", 0]
        command += ["--config", self.config_path, "--data-dir", self.directory / "node-0"]
        with (self.directory / "node-0.log").open("w") as log:
            arguments = map(str, (*command, *NODE_RESOURCES))
            process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stderr=log)
        self.enterContext(process)
        self.addCleanup(process.kill)
        unit = (REPOSITORY / "packaging/neroli@.service").read_text()
        script = " && ".join(re.findall(r"^ExecReload=(.*)", unit, re.MULTILINE))
        script = string.Template(script).substitute(MAINPID=process.pid)
        reload_process = self.enterContext(subprocess.Popen(["sh", "-c", script]))
        self.addCleanup(reload_process.kill)
        self.assertRaises(subprocess.TimeoutExpired, reload_process.wait, 1)
        process.stdin.close()
        self.assertEqual(reload_process.wait(TIMEOUT_SECONDS), 0)
        wait_until(lambda: "reloaded the secret" in self.read_logs(), "the node has handled SIGHUP")

    @contextlib.contextmanager
    def block_store_open(self):
        """Yields node 0 once node 1 has reached it, while a FIFO blocks the open of its store."""
        fifo_path = self.directory / "fifo"
        os.mkfifo(fifo_path)
        metadata_path = self.directory / "node-0" / "jobs.db-meta"
        metadata_path.parent.mkdir()
        metadata_path.hardlink_to(fifo_path)
        process = self.start_process("node-0", "node", "--id", 0)
        self.start_process("node-1", "node", "--id", 1)
        # An election takes two of the three nodes.
        wait_until(lambda: "coordinates term" in self.read_logs(), "a coordinator is elected")
        yield process
        self.write_file("empty", "").rename(metadata_path)
        self.addCleanup(os.close, os.open(fifo_path, os.O_RDWR))

    def test_node_is_live_while_it_opens_its_store(self):
        with self.block_store_open() as process:
            self.assertNotIn("caught up from", self.read_logs())
        wait_until(lambda: self.read_logs().count("caught up from") >= 2, "both nodes are ready")
        process.terminate()
        self.assertEqual(process.wait(TIMEOUT_SECONDS), 0)

    def test_sigterm_ends_a_node_that_opens_its_store(self):
        with self.block_store_open() as process:
            process.terminate()
            self.assertEqual(process.wait(TIMEOUT_SECONDS), -signal.SIGTERM)

    def test_node_exits_after_a_slow_open_has_failed(self):
        with self.block_store_open() as process:
            (self.directory / "node-0" / "jobs.db").mkdir()
        self.assertEqual(process.wait(TIMEOUT_SECONDS), 1)
        last_line = (self.directory / "node-0.log").read_text().splitlines()[-1]
        self.assertIn("cannot open job store", last_line)


if __name__ == "__main__":
    run_tests()
