"""An sshd on loopback whose shell is tcsh, for tests of `neroli cluster up --hosts`."""

import os
import shutil
import socket
import subprocess
import tomllib
import unittest
from pathlib import Path

from support import NODE_RESOURCES, PARKING, CommandTest, wait_until

SSHD = Path("/usr/sbin/sshd")
# The server refuses the key that the client offers to this address.
REFUSING_HOST = "127.0.0.3"


@unittest.skipUnless(SSHD.exists(), f"{SSHD} is absent")
class SshCase(CommandTest):
    def setUp(self):
        super().setUp()
        for name in ("host_key", "user_key", "unknown_key"):
            self.run_program("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", name)
        # sshd skips an address whose port is in use, so the port is reserved on every address.
        reservation = self.enterContext(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("", 0))
        port = reservation.getsockname()[1]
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
            ListenAddress 127.0.0.4:{port}
            ListenAddress 127.0.0.5:{port}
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

    def select_base_port(self, node_count):
        self.run_neroli("cluster", "init", "--dir", "ports", "--local", node_count)
        nodes = tomllib.loads((self.directory / "ports/cluster.toml").read_text())["nodes"]
        shutil.rmtree(self.directory / "ports")
        return nodes[0]["peer_address"].split(":")[1]

    def start_hosts(self, hosts, expected_status=0, options=()):
        self.addCleanup(self.run_cluster, "down", expected_status=expected_status)
        return self.run_cluster(
            "up",
            *("--hosts", self.write_file("hosts", "\n".join(hosts))),
            *("--base-port", self.select_base_port(len(hosts))),
            *("--ssh-config", "ssh_config", "--remote-dir", self.remote_directory),
            *NODE_RESOURCES,
            *options,
            expected_status=expected_status,
        )

    def assert_cluster_solves(self):
        (job,) = self.run_json("solve", PARKING, "--config", "main/cluster.toml", "--force")
        self.assert_expected_result(PARKING, job["result"])
