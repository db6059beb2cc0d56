"""A withdrawn credential stops working, or the command fails."""

import json
import os
import shutil
import signal
import subprocess
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from service_case import ServiceCase
from support import BINARY, run_tests, wait_until


class RevocationCase(ServiceCase):
    def count_refusing_nodes(self, token):
        self.write_file("client/token", token)
        shutil.copy(self.directory / "main/cluster.toml", self.directory / "client")
        return self.get_cluster_output("status", "client").count("refuses the token")

    def read_file(self, name):
        return (self.directory / "main" / name).read_text()


class LocalRevocationTest(RevocationCase):
    def setUp(self):
        super().setUp()
        self.start_cluster("main", 3)

    def add_token(self, name):
        token = self.run_cluster("add-token", name).stdout.strip()
        self.assertEqual(self.count_refusing_nodes(token), 0)
        return token

    def test_concurrent_revocations_all_apply(self):
        names = [f"user{index}" for index in range(8)]
        tokens = list(map(self.add_token, names))
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(lambda name: self.run_cluster("revoke-token", name), names))
        self.assertEqual(list(map(self.count_refusing_nodes, tokens)), [3] * len(names))

    def test_role_is_fixed_and_a_revoked_name_needs_a_confirmation(self):
        token = self.run_cluster("add-token", "alice", "--role", "designer").stdout
        self.assertEqual(self.run_cluster("add-token", "alice").stdout, token)
        process = self.run_cluster("add-token", "alice", "--role", "admin", expected_status=2)
        self.assertIn("revoke it first", process.stderr)
        self.run_cluster("add-token", "a" * 129, "--role", "designer", expected_status=2)
        self.add_token("bob")
        self.run_cluster("revoke-token", "bob")
        self.assertEqual(
            self.run_cluster("list-tokens").stdout.split(),
            ["admin", "main", "designer", "alice", "revoked", "bob"],
        )
        process = self.run_cluster("add-token", "bob", expected_status=2)
        self.assertIn("--reuse-name", process.stderr)
        token = self.run_cluster("add-token", "bob", "--reuse-name").stdout.strip()
        self.assertEqual(self.count_refusing_nodes(token), 0)

    def test_unknown_role_is_no_admin(self):
        token = self.add_token("alice")
        self.write_file("main/client_tokens", f"alice {token} desinger\n")
        self.assertIn("client_tokens:1", self.run_cluster("reload", expected_status=2).stderr)

    def test_comment_revokes_a_token_and_stays(self):
        token = self.add_token("alice")
        comment = "# " + self.read_file("client_tokens")
        self.write_file("main/client_tokens", comment)
        self.run_cluster("reload")
        self.assertEqual(self.count_refusing_nodes(token), 3)
        self.add_token("bob")
        self.assertIn(comment, self.read_file("client_tokens"))

    def test_malformed_line_does_not_keep_a_removed_token(self):
        alice_token, bob_token = self.add_token("alice"), self.add_token("bob")
        self.write_file("main/client_tokens", f"alice\nbob {bob_token}\n")
        self.assertIn("client_tokens:1", self.run_cluster("reload", expected_status=2).stderr)
        os.kill(int(self.read_file("node-0.pid")), signal.SIGHUP)
        wait_until(lambda: self.count_refusing_nodes(alice_token) == 1, "node 0 refuses the token")
        self.assertEqual(self.count_refusing_nodes(bob_token), 0)

    def test_backup_restores_a_revocation_beside_an_old_token_file(self):
        token = self.add_token("alice")
        old_tokens = self.read_file("client_tokens")
        self.run_cluster("revoke-token", "alice")
        options = ("backup.json", "--config", "main/cluster.toml")
        for _ in range(2):
            self.assertEqual(self.run_neroli("export", *options).stderr, "Exported 0 jobs.\n")
        self.run_cluster("down")
        for node_id in range(3):
            shutil.rmtree(self.directory / f"main/node-{node_id}")
        self.write_file("main/client_tokens", old_tokens)
        self.assert_up_waits_for_operator()
        self.run_cluster("bootstrap")
        self.assertEqual(self.run_neroli("import", *options).stderr, "Imported 0 jobs.\n")
        wait_until(lambda: self.count_refusing_nodes(token) == 3, "every node refuses the token")

    def test_records_include_revocations_only_on_request(self):
        self.add_token("alice")
        self.run_cluster("revoke-token", "alice")
        address = tomllib.loads(self.read_file("cluster.toml"))["nodes"][0]["http_address"]
        headers = {"Authorization": f"Bearer {self.read_file('token').strip()}"}
        for query, expected_count in (("", 0), ("?include=revocations", 1)):
            request = urllib.request.Request(f"http://{address}/v1/records{query}", headers=headers)
            with urllib.request.urlopen(request) as response:
                self.assertEqual(len(json.load(response)["records"]), expected_count)

    def test_reload_refuses_a_malformed_secret(self):
        self.write_file("main/secret", "short")
        self.assertIn("secret", self.run_cluster("reload", expected_status=2).stderr)

    def test_rotation_revokes_a_main_token_that_is_also_a_client_token(self):
        token = self.add_token("next")
        self.write_file("main/token", token)
        self.run_cluster("reload")
        self.run_cluster("rotate", "token")
        self.assertEqual(self.count_refusing_nodes(token), 3)


class ServiceRevocationTest(RevocationCase):
    def test_rotation_applies_after_the_copy_and_sighup(self):
        self.start_service_nodes()
        old_token, old_secret = self.read_file("token"), self.read_file("secret")
        process = self.run_cluster("rotate", "token", "secret", expected_status=3)
        self.assertIn("SIGHUP", process.stderr)
        self.assertNotEqual(self.read_file("secret"), old_secret)
        self.reload_service_nodes()
        wait_until(lambda: self.get_cluster_output("reload") == "", "every node confirms")
        self.assertEqual(self.count_refusing_nodes(old_token), 3)
        self.wait_until_healthy()


class MissedRevocationTest(RevocationCase):
    """The nodes run from copies of the cluster directory that keep the revoked token."""

    def setUp(self):
        super().setUp()
        self.run_cluster("init", "--local", 3)
        self.token = self.run_cluster("add-token", "alice", "--role", "designer").stdout.strip()
        shutil.copytree(self.directory / "main", self.directory / "etc")

    def start_node(self, node_id, directory="etc"):
        options = ("--id", node_id, "--data-dir", self.directory / f"data-{node_id}")
        return self.start_process("node", "--config", f"{directory}/cluster.toml", *options)

    def test_nodes_that_are_paused_or_down_refuse_the_token_once_healthy(self):
        processes = [self.start_node(node_id) for node_id in range(3)]
        self.wait_until_healthy()
        self.assertEqual(self.count_refusing_nodes(self.token), 0)
        processes[2].send_signal(signal.SIGSTOP)
        process = self.run_cluster("revoke-token", "alice", expected_status=3)
        self.assertIn("no node accepts the token", process.stderr)
        processes[2].send_signal(signal.SIGCONT)
        self.wait_until_healthy()
        self.assertEqual(self.count_refusing_nodes(self.token), 3)
        processes[1].kill()
        processes[1].wait()
        shutil.rmtree(self.directory / "data-1")
        self.start_node(1)
        self.wait_until_healthy()
        self.assertEqual(self.count_refusing_nodes(self.token), 3)

    def test_one_node_with_the_new_file_spreads_the_revocation_of_a_stopped_cluster(self):
        self.assertIn("no majority", self.run_cluster("revoke-token", "alice").stderr)
        for node_id, directory in enumerate(("main", "etc", "etc")):
            self.start_node(node_id, directory)
        self.wait_until_healthy()
        wait_until(lambda: self.count_refusing_nodes(self.token) == 3, "every node refuses it")


class OwnCertificateTest(RevocationCase):
    def setUp(self):
        super().setUp()
        self.run_cluster("init", "--local", 1)

    def create_certificate(self):
        self.run_program(
            *("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"),
            *("-nodes", "-subj", "/CN=own", "-keyout", "main/http.key", "-out", "main/http.crt"),
        )

    def test_rotation_refuses_an_own_key_under_the_default_name(self):
        self.create_certificate()
        files = {name: self.read_file(name) for name in ("http.key", "token")}
        for _ in range(2):
            process = self.run_cluster("rotate", "token", "certificate", expected_status=2)
            self.assertIn("not a pair that neroli generated", process.stderr)
            self.assertEqual({name: self.read_file(name) for name in files}, files)
            (self.directory / "main/http.crt").unlink(missing_ok=True)

    def run_with_public_address(self, script):
        """Runs in a private network namespace, because loopback addresses use no TLS."""
        namespace = ("unshare", "--user", "--map-root-user", "--net")
        if subprocess.run([*namespace, "true"], capture_output=True).returncode != 0:
            self.skipTest("cannot create a network namespace")
        script = "ip link set lo up && ip address add 192.0.2.1/32 dev lo" + script
        return self.run_program(*namespace, "sh", "-ec", script, BINARY).stdout

    def test_rotation_creates_a_certificate_if_the_directory_has_none(self):
        script = """
            sed -i '/http_address/s/127.0.0.1/192.0.2.1/' main/cluster.toml
            "$0" cluster rotate token certificate --dir main
            trap '"$0" cluster down --dir main' EXIT
            "$0" cluster up --dir main --threads 1 --memory 256MiB
        """
        self.assertIn("https://", self.run_with_public_address(script))

    def test_rotation_that_has_replaced_only_the_key_can_be_repeated(self):
        script = """
            sed -i '/http_address/s/127.0.0.1/192.0.2.1/' main/cluster.toml
            "$0" cluster rotate certificate --dir main
            cp main/http.crt old.crt
            "$0" cluster rotate certificate --dir main
            mv main/http.crt main/http.crt.staged && cp old.crt main/http.crt
            "$0" cluster rotate certificate --dir main
            cp main/http.crt main/http.crt.staged && cp old.crt main/http.crt
            "$0" cluster rotate token certificate --dir main
            trap '"$0" cluster down --dir main' EXIT
            "$0" cluster up --dir main --threads 1 --memory 256MiB
        """
        self.assertIn("https://", self.run_with_public_address(script))

    def test_reload_applies_a_certificate_under_a_new_name(self):
        script = """
            sed -i '/http_address/s/127.0.0.1/192.0.2.1/' main/cluster.toml
            "$0" cluster rotate certificate --dir main
            trap '"$0" cluster down --dir main' EXIT
            "$0" cluster up --dir main --threads 1 --memory 256MiB
            openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=own \\
                -addext subjectAltName=IP:192.0.2.1 -keyout main/own.key -out main/own.crt
            sed -i -e '1i http_certificate_file = "own.crt"' -e '1i http_key_file = "own.key"' \\
                main/cluster.toml
            "$0" cluster reload --dir main
            "$0" cluster status --dir main
        """
        self.assertIn("1 of 1 nodes are healthy", self.run_with_public_address(script))

    def test_revocation_needs_no_private_key_that_only_the_hosts_have(self):
        self.install_local_ssh()
        script = """
            echo 192.0.2.1 >hosts
            trap '"$0" cluster down --dir tls' EXIT
            "$0" cluster up --dir tls --hosts hosts --threads 1 --memory 256MiB
            mkdir client && cp tls/cluster.toml tls/http.crt client
            "$0" cluster add-token alice --dir tls >client/token
            "$0" cluster status --dir client
            rm tls/http.key
            "$0" cluster revoke-token alice --dir tls
            ! "$0" cluster status --dir client
        """
        self.assertIn("refuses the token", self.run_with_public_address(script))

    def test_rotation_refuses_a_certificate_that_the_configuration_would_not_use(self):
        config_text = self.read_file("cluster.toml")
        for key in ("http_certificate_file", "http_key_file", "http_ca_file"):
            self.write_file("main/cluster.toml", f'{key} = "own.pem"\n{config_text}')
            self.run_cluster("rotate", "certificate", expected_status=2)


if __name__ == "__main__":
    run_tests()
