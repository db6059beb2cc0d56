"""Tokens, the secret and the certificate change while the nodes run."""

import hashlib
import http.client
import json
import os
import shutil
import socket
import subprocess
import threading
import tomllib
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer

from support import BINARY, NODE_RESOURCES, PARKING, CommandTest, find_processes, run_tests


class ReconnectingNodeHandler(BaseHTTPRequestHandler):
    """Answers /v1/cluster like a node that is unhealthy during its first five requests."""

    def do_GET(self):  # noqa: N802
        self.server.request_count += 1
        self.send_response(200)
        self.end_headers()
        status = self.server.cluster_status | {"is_healthy": self.server.request_count > 5}
        self.wfile.write(json.dumps(status).encode())


class RotationTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.config = self.start_cluster("main", 3)
        (self.directory / "client").mkdir()
        self.client_config = shutil.copy(self.config, self.directory / "client")

    def assert_cluster_solves(self):
        self.run_neroli("solve", PARKING, "--force", "--config", self.config)
        self.assertIn("3 of 3 nodes are healthy", self.run_cluster("status").stdout)

    def assert_token_is_refused(self, token):
        self.write_file("client/token", token)
        self.run_neroli("jobs", "--config", self.client_config, expected_status=2)

    def test_rotation_needs_no_restart(self):
        process_ids = find_processes(self.directory / "main")
        token, secret = (self.config.with_name(name).read_text() for name in ("token", "secret"))
        self.run_cluster("rotate", "token", "secret")
        self.assertEqual(find_processes(self.directory / "main"), process_ids)
        self.assertNotEqual(self.config.with_name("secret").read_text(), secret)
        self.assert_token_is_refused(token)
        self.run_cluster("down", "--id", 1)
        self.run_cluster("up")
        self.assert_cluster_solves()

    def test_repetition_finishes_a_revocation_that_reached_only_the_file(self):
        token = self.run_cluster("add-token", "anna").stdout.strip()
        digest = hashlib.sha256(token.encode()).hexdigest()
        self.write_file("main/client_tokens", f"anna {digest} revoked\n")
        self.run_cluster("revoke-token", "anna")
        self.assert_token_is_refused(token)

    @unittest.skipUnless(os.geteuid() == 0, "only root can give a file away")
    def test_files_keep_their_owner_under_root(self):
        paths = [self.config.with_name(name) for name in ("token", "secret", "launch.json")]
        for path in (self.config, *paths):
            os.chown(path, 740, 741)
        self.run_cluster("rotate", "token", "secret")
        self.run_cluster("up", *NODE_RESOURCES)
        for path in (self.config.with_name("client_tokens"), *paths):
            self.assertEqual((path.stat().st_uid, path.stat().st_gid), (740, 741), path)

    def test_restart_applies_replaced_files(self):
        self.write_file("main/token", "t" * 32)
        self.write_file("main/secret", "s" * 32)
        self.run_cluster("restart")
        self.assert_cluster_solves()

    def test_restart_waits_for_a_reconnecting_node(self):
        host, port = tomllib.loads(self.config.read_text())["nodes"][1]["http_address"].split(":")
        connection = http.client.HTTPConnection(host, int(port))
        token = self.config.with_name("token").read_text().strip()
        connection.request("GET", "/v1/cluster", headers={"Authorization": f"Bearer {token}"})
        cluster_status = json.load(connection.getresponse())
        connection.close()
        self.run_cluster("down", "--id", 1)
        process = self.run_cluster("restart", "--id", 0, expected_status=3)
        self.assertIn("not a majority", process.stderr)

        node = self.enterContext(HTTPServer((host, int(port)), ReconnectingNodeHandler))
        node.cluster_status, node.request_count = cluster_status, 0
        threading.Thread(target=node.serve_forever).start()
        self.addCleanup(node.shutdown)
        self.assertEqual(self.run_cluster("restart", "--id", 0).stdout, "Restarted node 0.\n")

    def test_client_token_works_until_it_is_revoked(self):
        token = self.run_cluster("add-token", "contractor").stdout
        self.write_file("client/token", token)
        self.run_neroli("solve", PARKING, "--config", self.client_config)
        self.run_cluster("revoke-token", "contractor")
        self.assert_token_is_refused(token)
        self.run_cluster("revoke-token", "nobody", expected_status=2)
        self.run_cluster("add-token", "two words", expected_status=2)
        self.assert_cluster_solves()


class NodeTest(CommandTest):
    def test_port_in_use_is_not_reported_as_bad_input(self):
        """The systemd unit restarts a node after any failure but exit status 2."""
        self.run_neroli("cluster", "init", "--dir", "main", "--local", 1)
        (node,) = tomllib.loads((self.directory / "main/cluster.toml").read_text())["nodes"]
        host, port = node["http_address"].split(":")
        with socket.create_server((host, int(port))):
            arguments = ("--config", "main/cluster.toml", "--id", 0, "--data-dir", "data")
            self.run_neroli("node", *arguments, expected_status=1)

    def test_idle_connections_do_not_exhaust_a_low_descriptor_limit(self):
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", "main")
        command = (BINARY, "cluster", "up", "--dir", "main", "--local", 1, *NODE_RESOURCES)
        self.run_program("prlimit", "--nofile=100", *command)
        (node,) = tomllib.loads((self.directory / "main/cluster.toml").read_text())["nodes"]
        for _ in range(200):
            self.enterContext(socket.create_connection(node["http_address"].split(":")))
        self.run_neroli("cluster", "status", "--dir", "main")
        self.assertNotIn("cannot accept", (self.directory / "main/node-0.log").read_text())

    def test_expired_certificate_is_unhealthy_until_it_is_rotated(self):
        """Runs in a private network namespace, because loopback addresses use no TLS."""
        namespace = ("unshare", "--user", "--map-root-user", "--net")
        if subprocess.run([*namespace, "true"], capture_output=True).returncode != 0:
            self.skipTest("cannot create a network namespace")
        script = """
            ip link set lo up && ip address add 192.0.2.1/32 dev lo
            echo 192.0.2.1 > hosts && "$0" cluster init --dir other --hosts hosts
            "$0" cluster init --dir main --local 1 --base-port 7400 && cp other/http.* main
            sed -i s/127.0.0.1:7401/192.0.2.1:7401/ main/cluster.toml
            "$0" cluster up --dir main --threads 1 >&2
            trap '"$0" cluster down --dir main' EXIT
            openssl x509 -in main/http.crt -signkey main/http.key -days -1 -out expired.crt
            mv expired.crt main/http.crt
            "$0" cluster reload --dir main
            curl --silent --noproxy '*' --insecure https://192.0.2.1:7401/healthz
            "$0" cluster rotate certificate --dir main
            curl --silent --noproxy '*' --cacert main/http.crt https://192.0.2.1:7401/healthz
        """
        output = self.run_program(*namespace, "sh", "-ec", script, BINARY).stdout
        self.assertRegex(output, 'certificate has expired.*\n.*"ok"')


if __name__ == "__main__":
    run_tests()
