"""`neroli cluster up --hosts`, against an sshd on loopback whose shell is tcsh."""

import os
import socket
import subprocess
import tomllib
import unittest
from pathlib import Path

from support import NODE_RESOURCES, PARKING, CommandTest, find_processes, run_tests, wait_until

SSHD = Path("/usr/sbin/sshd")
# The server refuses the key that the client offers to this address.
REFUSING_HOST = "127.0.0.3"


@unittest.skipUnless(SSHD.exists(), f"{SSHD} is absent")
class SshTest(CommandTest):
    def setUp(self):
        super().setUp()
        for name in ("host_key", "user_key", "unknown_key"):
            self.run_program("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", name)
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        self.start_sshd(port)
        self.write_file("known_hosts", "test " + (self.directory / "host_key.pub").read_text())
        self.write_file(
            "ssh_config",
            f"""
            Port {port}
            HostKeyAlias test
            IdentitiesOnly yes
            RemoteCommand true
            IdentityAgent none
            UserKnownHostsFile {self.directory}/known_hosts
            Host {REFUSING_HOST}
              IdentityFile {self.directory}/unknown_key
            Host * !{REFUSING_HOST}
              IdentityFile {self.directory}/user_key
            """,
        )
        self.remote_directory = self.directory / "remote's $directory!x"

    def start_sshd(self, port):
        config = self.write_file(
            "sshd_config",
            f"""
            ListenAddress 127.0.0.1:{port}
            ListenAddress 127.0.0.2:{port}
            ListenAddress {REFUSING_HOST}:{port}
            HostKey {self.directory}/host_key
            PidFile {self.directory}/sshd.pid
            AuthorizedKeysFile {self.directory}/user_key.pub
            AuthenticationMethods publickey
            StrictModes no
            ForceCommand exec tcsh -fc "$SSH_ORIGINAL_COMMAND"
            SetEnv HOME={self.directory}
            """,
        )
        if os.geteuid() == 0:
            Path("/run/sshd").mkdir(mode=0o755, exist_ok=True)  # For privilege separation.
        server = subprocess.Popen([SSHD, "-D", "-f", config, "-E", self.directory / "sshd.log"])
        self.addCleanup(server.wait)
        self.addCleanup(server.terminate)
        wait_until((self.directory / "sshd.pid").exists, "sshd listens")

    def start_hosts(self, hosts, expected_status):
        self.run_neroli("cluster", "init", "--dir", "ports", "--local", len(hosts))
        nodes = tomllib.loads((self.directory / "ports/cluster.toml").read_text())["nodes"]
        self.addCleanup(self.run_cluster, "down", expected_status=expected_status)
        return self.run_cluster(
            "up",
            *("--hosts", self.write_file("hosts", "\n".join(hosts))),
            *("--base-port", nodes[0]["peer_address"].split(":")[1]),
            *("--ssh-config", "ssh_config", "--remote-dir", self.remote_directory),
            *NODE_RESOURCES,
            expected_status=expected_status,
        )

    def assert_cluster_solves(self):
        (job,) = self.run_json("solve", PARKING, "--config", "main/cluster.toml", "--force")
        self.assert_expected_result(PARKING, job["result"])

    def test_up_restart_and_down(self):
        user = self.run_program("id", "-un").stdout.strip()
        self.start_hosts(["127.0.0.1", f"{user}@127.0.0.2  # comment", "127.0.0.2"], 0)
        self.assert_cluster_solves()
        process_ids = set(find_processes(self.remote_directory))
        self.assertEqual(len(process_ids), 3)
        self.assertEqual((self.remote_directory / "127.0.0.2/secret").stat().st_mode & 0o077, 0)

        self.run_cluster("rotate", "token", "secret")
        self.assert_cluster_solves()
        self.run_cluster("restart")
        self.assertFalse(process_ids & set(find_processes(self.remote_directory)))
        self.assert_cluster_solves()
        self.run_cluster("down")
        self.assertEqual(find_processes(self.remote_directory), [])

    def test_failed_host_is_named_and_the_others_run(self):
        errors = self.start_hosts(["127.0.0.1", "127.0.0.2", REFUSING_HOST], 3).stderr
        self.assertRegex(errors, f"^error: host {REFUSING_HOST} failed: .*Permission denied.*\n$")
        self.assertEqual(len(find_processes(self.remote_directory)), 2)


if __name__ == "__main__":
    run_tests()
