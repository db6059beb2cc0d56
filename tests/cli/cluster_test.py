"""`neroli cluster` and the client commands against local node processes."""

import contextlib
import http.client
import os
import signal
import socket
import stat
import subprocess
import threading
import time
import tomllib
from http.server import BaseHTTPRequestHandler, HTTPServer

from support import (
    BINARY,
    HUARONG_DAO,
    LARGE_PUZZLE,
    NODE_RESOURCES,
    PARKING,
    WORKLOADS,
    CommandTest,
    find_processes,
    run_tests,
    wait_until,
)


class RunningClusterTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.environment["NEROLI_CONFIG"] = str(self.start_cluster("main", 3))

    def read_process_ids(self):
        return [int((self.directory / f"main/node-{i}.pid").read_text()) for i in range(3)]

    def submit_puzzle(self, *arguments):
        return self.run_neroli("submit", *arguments).stdout.strip()

    def get_result(self, job_id, *arguments):
        return self.run_json("result", job_id, "--wait", *arguments)[0]["result"]

    def test_client_commands(self):
        job_id = self.submit_puzzle(PARKING, "--idempotency-key", "key")
        self.assertEqual(self.submit_puzzle(PARKING, "--idempotency-key", "key"), job_id)
        self.assert_expected_result(PARKING, self.get_result(job_id))
        self.assertRegex(self.run_neroli("result", job_id).stdout, r"Optimal moves +25\n")
        self.assertEqual(self.run_neroli("status", job_id).stdout, "Six By Six: complete\n")
        self.assertEqual(self.run_json("cancel", job_id)[0]["state"], "complete")

        large_id = self.submit_puzzle(LARGE_PUZZLE)
        self.assertIn("--wait", self.run_neroli("result", large_id, expected_status=1).stderr)
        self.assertEqual(self.run_json("cancel", large_id)[0]["state"], "cancelled")
        self.run_neroli("result", large_id, "--wait", expected_status=1)
        self.assertEqual([job["id"] for job in self.run_json("jobs")], [large_id, job_id])
        self.assertEqual(len(self.run_neroli("jobs", "--limit", 1).stdout.splitlines()), 2)
        for unknown_id in ("0" * 64, "../cluster"):
            self.run_neroli("status", unknown_id, expected_status=2)

    def test_pack_of_several_chunks_keeps_its_order_and_keys(self):
        row_count = 9001
        pack = self.write_file("pack.txt", ("o" * 12 + "AA" + "o" * 22 + "\n") * row_count)
        options = ("--config", "main/cluster.toml", "--idempotency-key", "key", "--max-positions")
        jobs = self.run_json("solve", pack, *options, "1e9")
        self.assertEqual([job["name"] for job in jobs], [f"pack:{i + 1}" for i in range(row_count)])
        self.assertEqual({job["result"]["reachable_positions"] for job in jobs}, {5})
        repeated_jobs = self.run_json("submit", pack, *options, 10**9)
        self.assertEqual([job["id"] for job in repeated_jobs], [job["id"] for job in jobs])

    def test_environment_is_only_the_default_of_client_commands(self):
        process = self.run_neroli("jobs", "--config", "absent.toml", expected_status=2)
        self.assertIn("absent.toml", process.stderr)
        self.run_neroli("solve", PARKING, *NODE_RESOURCES)
        self.assertEqual(self.run_json("jobs"), [])

    def test_jobs_are_selected_and_cancelled_by_tag_name_state_and_prefix(self):
        def list_names(*options):
            return [job["name"] for job in self.run_json("jobs", *options)]

        tag = "é &=+"
        self.run_json("solve", PARKING, HUARONG_DAO, "--config", "main/cluster.toml", "--tag", tag)
        parking, huarong_dao = list_names("--tag", tag, "--sort", "optimal_moves", "--order", "asc")
        self.assertEqual(list_names("--name", "BY SIX"), [parking])
        large_jobs = self.run_json("submit", *[LARGE_PUZZLE] * 3, "--tag", "large")
        other_ids = [self.submit_puzzle(LARGE_PUZZLE) for _ in range(2)]
        self.assertEqual(list_names("--state", "complete,failed"), [huarong_dao, parking])

        self.run_neroli("cancel", expected_status=2)
        cancelled_jobs = self.run_json("cancel", "--tag", "large")
        self.assertCountEqual(
            [(job["id"], job["state"]) for job in cancelled_jobs],
            [(job["id"], "cancelled") for job in large_jobs],
        )
        self.assertEqual(len(list_names("--state", "queued,running")), 2)
        self.run_neroli("cancel", other_ids[0][:12], "0" * 64, other_ids[1], expected_status=2)
        self.assertEqual(list_names("--state", "queued,running"), [])
        self.assertEqual(self.get_job(other_ids[0][:11])["id"], other_ids[0])
        logs = "".join(path.read_text() for path in self.directory.glob("main/*.log"))
        self.assertIn(f'job {other_ids[0]} is cancelled with the token "main"', logs)

    def test_cancellation_of_queued_jobs_spares_the_search_of_a_paused_driver(self):
        job_id = self.submit_puzzle(LARGE_PUZZLE)
        wait_until(lambda: self.get_job(job_id).get("progress", {}).get("depth", 0) > 10, "depth")
        process_id = self.read_process_ids()[self.get_job(job_id)["driver_id"]]
        os.kill(process_id, signal.SIGSTOP)
        timer = threading.Timer(1.2, os.kill, (process_id, signal.SIGCONT))
        timer.start()
        # A client that picks the paused node only waits.
        command = [BINARY, "cancel", "--state", "queued"]
        clients = [
            subprocess.Popen(command, env=self.environment, stdout=subprocess.DEVNULL)
            for _ in range(6)
        ]
        timer.join()
        self.assertLessEqual({client.wait() for client in clients}, {0, 1})
        self.assertIn(self.get_job(job_id)["state"], ("queued", "running"))

    def test_log_has_failed_cancellations_and_only_the_effective_token(self):
        def request_cancellation(job_id):
            config = tomllib.loads((self.directory / "main/cluster.toml").read_text())
            address = config["nodes"][0]["http_address"]
            with contextlib.closing(http.client.HTTPConnection(address)) as connection:
                headers = {"Authorization": f"Bearer {token}"}
                connection.request("POST", f"/v1/jobs/{job_id}/cancel", headers=headers)
                return connection.getresponse().status

        token = self.run_cluster("add-token", "other").stdout.strip()
        log_path = self.directory / "main/node-0.log"
        ended_id = self.submit_puzzle(LARGE_PUZZLE)
        self.run_neroli("cancel", ended_id)
        wait_until(lambda: request_cancellation(ended_id) == 200, "node 0 has answered")
        self.assertNotIn('is cancelled with the token "other"', log_path.read_text())

        job_id = self.submit_puzzle(LARGE_PUZZLE)
        for process_id in self.read_process_ids()[1:]:
            os.kill(process_id, signal.SIGKILL)
        self.assertEqual(request_cancellation(job_id), 503)
        self.assertIn(f'job {job_id} is requested with the token "other"', log_path.read_text())
        time.sleep(1)  # The token's lease ends.
        self.assertEqual(request_cancellation("f" * 64), 503)
        self.assertIn(f'{"f" * 64} is requested with the token "other"', log_path.read_text())

    def test_stored_result_is_announced_unless_forced(self):
        solve = ("solve", PARKING, "--config", "main/cluster.toml")
        self.assertNotIn("stored result", self.run_neroli(*solve).stdout)
        self.assertIn("stored result", self.run_neroli(*solve).stdout)
        self.assertNotIn("stored result", self.run_neroli(*solve, "--force").stdout)

    def test_up_is_idempotent_and_down_keeps_the_records(self):
        for name in ("token", "secret"):
            self.assertEqual(stat.S_IMODE((self.directory / "main" / name).stat().st_mode), 0o600)
        job_id = self.submit_puzzle(PARKING)
        process_ids = self.read_process_ids()
        self.run_cluster("up", "--local", 3)
        self.assertEqual(self.read_process_ids(), process_ids)
        self.run_cluster("up", "--local", 4, expected_status=2)
        self.assertIn("3 of 3 nodes are healthy", self.run_cluster("status").stdout)

        self.run_cluster("down")
        self.assertEqual(find_processes(self.directory / "main"), [])
        self.run_cluster("up")
        self.assert_expected_result(PARKING, self.get_result(job_id))
        self.assertEqual(len(find_processes(f"{self.directory}/main/node-0\0--threads=1\0")), 1)

    def test_clients_need_a_majority(self):
        self.run_cluster("down", "--id", 0)
        self.assert_expected_result(PARKING, self.get_result(self.submit_puzzle(PARKING)))
        self.assertIn("majority", self.run_cluster("restart", "--id", 1, expected_status=3).stderr)
        self.run_cluster("down", "--id", 1)
        self.run_neroli("submit", PARKING, "--timeout", 0, expected_status=3)
        self.run_cluster("status", expected_status=3)

    def test_up_replaces_only_a_killed_node(self):
        process_ids = self.read_process_ids()
        os.kill(process_ids[1], signal.SIGKILL)
        wait_until(lambda: len(find_processes(self.directory / "main")) == 2, "node 1 has ended")
        self.assertIn("unreachable", self.run_cluster("status").stdout)
        self.run_cluster("up")
        is_same = [a == b for a, b in zip(process_ids, self.read_process_ids(), strict=True)]
        self.assertEqual(is_same, [True, False, True])

    def test_rolling_restart_during_a_job(self):
        puzzle = WORKLOADS / "sliding-slide-30m.toml"
        process_ids = self.read_process_ids()
        job_id = self.submit_puzzle(puzzle)
        waiter = subprocess.Popen(
            [BINARY, "result", job_id, "--wait"], env=self.environment, stdout=subprocess.DEVNULL
        )
        self.addCleanup(waiter.kill)
        self.run_cluster("restart")
        self.assertFalse(set(process_ids) & set(self.read_process_ids()))
        self.assert_expected_result(puzzle, self.get_result(job_id))
        self.assertEqual(waiter.wait(), 0)

    def test_export_and_import_into_a_cluster_of_another_size(self):
        self.run_json("solve", PARKING, HUARONG_DAO, "--config", "main/cluster.toml")
        self.run_neroli("export", "backup.json")
        backup = (self.directory / "backup.json").read_text()
        self.assertEqual(self.run_neroli("export").stdout, backup)

        new_cluster = ("--config", self.start_cluster("resized", 5))
        truncated = self.write_file("truncated.json", backup[:-10])
        damaged = self.write_file("damaged.json", backup.replace('"\n]', '00"\n]'))
        for path in (truncated, damaged, PARKING, self.write_file("other.json", '{"records": []}')):
            self.run_neroli("import", path, *new_cluster, expected_status=2)
        self.run_neroli("export", "backup.json", *new_cluster, expected_status=2)
        self.assertEqual(stat.S_IMODE((self.directory / "backup.json").stat().st_mode), 0o600)
        script = '"$0" export | "$0" import /dev/stdin "$@"'
        self.run_program("sh", "-c", script, BINARY, *new_cluster)
        for _ in range(2):
            self.run_neroli("import", "backup.json", *new_cluster)
            self.assertEqual(self.run_json("jobs", *new_cluster), self.run_json("jobs"))
        self.assertEqual(len(self.run_json("jobs")), 2)


class ChangedNodeSetTest(CommandTest):
    def check_refusals(self, config):
        """Appends six nodes to the running cluster of `config`."""
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", "main")
        self.addCleanup(config.write_text, config.read_text())
        self.run_neroli("cluster", "up", "--dir", "main", *NODE_RESOURCES)
        self.run_neroli("cluster", "init", "--dir", "larger", "--local", 9)
        tables = (self.directory / "larger/cluster.toml").read_text().split("[[nodes]]")
        config.write_text("[[nodes]]".join([config.read_text(), *tables[4:]]))
        for node in tomllib.loads(config.read_text())["nodes"][3:]:
            # The port refuses connections, and no other cluster can select it.
            host, port = node["http_address"].split(":")
            self.enterContext(socket.socket()).bind((host, int(port)))
        backup = self.write_file("backup.json", "previous")
        for command in (
            ("cluster", "up", "--dir", "main"),
            ("cluster", "restart", "--dir", "main"),
            ("export", backup, "--config", config),
        ):
            self.assertIn("resize", self.run_neroli(*command, expected_status=2).stderr)
        self.assertEqual(backup.read_text(), "previous")
        self.assertEqual(len(find_processes(self.directory / "main")), 3)

    def test_nonce_states_the_node_count(self):
        self.run_neroli("cluster", "init", "--dir", "main", "--local", 3)
        config = self.directory / "main/cluster.toml"
        self.check_refusals(config)
        node = ("node", "--config", config, "--id", 8, "--data-dir", "data")
        self.assertIn("resize", self.run_neroli(*node, expected_status=2).stderr)

    def test_nonce_without_a_node_count(self):
        self.run_neroli("cluster", "init", "--dir", "main", "--local", 3)
        config = self.directory / "main/cluster.toml"
        config.write_text(config.read_text().replace("-3-nodes", ""))
        self.check_refusals(config)


class OldNodeHandler(BaseHTTPRequestHandler):
    """Answers /v1/cluster like node 0 of release 0.1.0."""

    def do_GET(self):  # noqa: N802
        if getattr(self.server, "is_last_request", False):
            self.server.server_close()  # Frees the port for the new node.
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"node_id": 0, "is_healthy": true, "coordinator_id": 0}')


class StoppedClusterTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.run_neroli("cluster", "init", "--dir", "main", "--local", 3)

    def test_up_names_a_port_in_use_and_stops_the_other_nodes(self):
        nodes = tomllib.loads((self.directory / "main/cluster.toml").read_text())["nodes"]
        host, port = nodes[1]["peer_address"].split(":")
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", "main")
        with socket.create_server((host, int(port))):
            process = self.run_neroli("cluster", "up", "--dir", "main", expected_status=3)
        self.assertRegex(process.stderr, f"node 1 did not start.*{port}")
        self.assertEqual(find_processes(self.directory / "main"), [])

    def test_restart_replaces_nodes_of_another_wire_protocol_at_once(self):
        nodes = tomllib.loads((self.directory / "main/cluster.toml").read_text())["nodes"]
        host, port = nodes[0]["http_address"].split(":")
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", "main")
        old_node = HTTPServer((host, int(port)), OldNodeHandler)
        self.addCleanup(old_node.server_close)
        for arguments in (["up"], ["restart", "--id", 1]):
            threading.Thread(target=old_node.handle_request, daemon=True).start()
            process = self.run_neroli("cluster", *arguments, "--dir", "main", expected_status=2)
            self.assertIn("another wire protocol version", process.stderr)

        old_node.is_last_request = True
        threading.Thread(target=old_node.handle_request, daemon=True).start()
        process = self.run_neroli("cluster", "restart", "--dir", "main")
        self.assertEqual(process.stdout, "Restarted node 0, 1, 2.\n")

    def test_down_ignores_a_stale_pid_file(self):
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
            self.write_file("main/node-0.pid", f"{unrelated_process.pid}\n")
            self.run_neroli("cluster", "down", "--dir", "main")
        self.assertEqual(unrelated_process.returncode, 0)

    def test_init_keeps_an_existing_cluster(self):
        token = (self.directory / "main/token").read_text()
        self.run_neroli("cluster", "init", "--dir", "main", "--local", 3, expected_status=2)
        self.assertEqual((self.directory / "main/token").read_text(), token)


class TlsTest(CommandTest):
    def test_client_verifies_the_certificate(self):
        """Runs in a private network namespace, because loopback addresses use no TLS."""
        namespace = ("unshare", "--user", "--map-root-user", "--net")
        if subprocess.run([*namespace, "true"], capture_output=True).returncode != 0:
            self.skipTest("cannot create a network namespace")
        self.write_file("hosts", "192.0.2.1\n")
        self.write_file("second_hosts", "192.0.2.2\n")
        script = """
            ip link set lo up && ip address add 192.0.2.1/32 dev lo
            "$0" cluster init --dir main --hosts hosts
            "$0" cluster init --dir other --hosts hosts
            trap '"$0" cluster down --dir main --this-host --id 0' EXIT
            "$0" cluster up --dir main --this-host --id 0 --threads 1
            "$0" solve "$1" --config main/cluster.toml
            cp main/token other/token
            "$0" jobs --config other/cluster.toml --timeout 0
        """
        process = self.run_program(
            *namespace, "sh", "-ec", script, BINARY, PARKING, expected_status=3
        )
        self.assertRegex(process.stdout, r"Optimal moves +25\n")
        self.assertIn("certificate verify failed", process.stderr)

        # The certificate is trusted, but names 192.0.2.1 only.
        script = """
            ip link set lo up && ip address add 192.0.2.2/32 dev lo
            "$0" cluster init --dir second --hosts second_hosts
            cp main/http.crt main/http.key second
            "$0" node --config second/cluster.toml --id 0 --data-dir data --threads 1 &
            trap "kill $!" EXIT
            until ss -Hltn 'sport = 7401' | grep -q .; do kill -0 $!; sleep 0.05; done
            "$0" jobs --config second/cluster.toml --timeout 0
        """
        process = self.run_program(*namespace, "sh", "-ec", script, BINARY, expected_status=3)
        self.assertIn("certificate verify failed", process.stderr)


if __name__ == "__main__":
    run_tests()
