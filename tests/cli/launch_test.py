"""`neroli cluster` never abandons job stores, and exits with 0 only after a confirmed effect."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import tomllib
from http.server import BaseHTTPRequestHandler, HTTPServer

from service_case import ServiceCase
from support import (
    BINARY,
    NODE_RESOURCES,
    PARKING,
    CommandTest,
    find_processes,
    run_tests,
)


class UsedDirectoryTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.config = self.start_cluster("main", 3)
        self.environment["NEROLI_CONFIG"] = str(self.config)
        self.job_id = self.run_json("solve", PARKING, "--config", self.config)[0]["id"]
        self.run_cluster("down")

    def remove_data(self, *node_ids):
        for node_id in node_ids:
            shutil.rmtree(self.directory / f"main/node-{node_id}")

    def test_empty_majority_serves_only_after_a_recovery(self):
        self.remove_data(1, 2)
        self.assert_up_waits_for_operator("--id", "1,2")
        self.assertIn("node 0 is absent", self.run_cluster("bootstrap", expected_status=3).stderr)
        self.assert_up_waits_for_operator()
        self.assertIn("is not new", self.run_cluster("bootstrap", expected_status=2).stderr)
        # By now, the empty stores have merged that of node 0.
        self.run_cluster("down")
        self.assert_up_waits_for_operator()
        self.run_neroli("result", self.job_id, "--timeout", 1, expected_status=3)
        self.assertIn("are lost", self.run_cluster("recover").stderr)
        self.run_neroli("result", self.job_id)

    def test_abandoned_stores_do_not_serve_in_place_of_their_newer_copies(self):
        shutil.copytree(self.directory / "main", self.directory / "copy")
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", "copy")
        self.run_neroli("cluster", "up", "--dir", "copy")
        job_id = self.run_json("solve", PARKING, "--config", self.config)[0]["id"]
        self.run_neroli("cluster", "down", "--dir", "copy")
        self.run_cluster("rotate", "secret")
        for _ in range(2):
            self.assert_up_waits_for_operator()
            self.run_cluster("down")
        self.assertIn("copy/node-0", (self.directory / "main/node-0.log").read_text())
        self.run_neroli("cluster", "up", "--dir", "copy")
        self.run_neroli("result", job_id)

    def test_databases_without_their_logs_do_not_serve(self):
        self.run_cluster("up")
        self.run_json("solve", PARKING, "--config", self.config)
        for process_id in find_processes(self.directory / "main"):
            os.kill(process_id, signal.SIGKILL)
        self.run_cluster("down")
        for path in list(self.directory.glob("main/node-?/jobs.db-*")):
            path.unlink()
        for _ in range(2):
            self.assert_up_waits_for_operator()
            self.run_cluster("down")

    def test_node_that_cannot_start_leaves_the_others_running(self):
        (self.directory / "main/node-0.log").unlink()
        (self.directory / "main/node-0.log").mkdir()
        self.assertIn("node 0 did not start", self.run_cluster("up", expected_status=3).stderr)
        self.run_neroli("result", self.job_id)

    def test_inaccessible_data_directory_leaves_the_other_nodes_running(self):
        self.remove_data(2)
        # Even root cannot resolve a loop.
        (self.directory / "main/node-2").symlink_to("node-2")
        self.assertIn("node 2 did not start", self.run_cluster("up", expected_status=3).stderr)
        self.run_neroli("result", self.job_id)

    def test_port_in_use_leaves_the_other_nodes_running(self):
        host, port = tomllib.loads(self.config.read_text())["nodes"][2]["peer_address"].split(":")
        with socket.create_server((host, int(port))):
            self.assertIn("node 2 did not start", self.run_cluster("up", expected_status=3).stderr)
        self.run_neroli("result", self.job_id)

    def test_up_needs_no_write_of_the_settings(self):
        path = self.directory / "main/launch.json"
        settings = json.loads(path.read_text())
        settings["is_new"] = True
        path.unlink()
        # Even root cannot replace the target, because no suffix for a temporary file fits its name.
        path.symlink_to(self.write_file("x" * 255, json.dumps(settings)))
        self.assertIn("cannot write", self.run_cluster("up").stderr)
        self.run_neroli("result", self.job_id)

    def test_empty_start_needs_a_bootstrap(self):
        self.remove_data(0, 1, 2)
        self.assert_up_waits_for_operator()
        self.assertIn("cluster bootstrap", self.run_cluster("recover", expected_status=3).stderr)
        self.run_cluster("bootstrap")
        self.assertEqual(self.run_json("jobs"), [])
        self.assertIn("nothing has changed", self.run_cluster("bootstrap").stdout)

    def test_added_nodes_of_release_0_3_0_do_not_found_a_cluster(self):
        self.addCleanup(self.config.write_text, self.config.read_text())
        (self.directory / "main/launch.json").unlink()
        self.run_neroli("cluster", "init", "--dir", "larger", "--local", 7)
        larger_text = (self.directory / "larger/cluster.toml").read_text()
        self.config.write_text(larger_text.replace("-7-nodes", ""))
        self.addCleanup(self.run_cluster, "down")
        self.assert_up_waits_for_operator("--id", "3,4,5,6")


class RollingRestartTest(CommandTest):
    def test_restart_continues_only_after_a_node_that_was_already_down(self):
        self.start_cluster("main", 5)
        (self.directory / "main/node-0.log").unlink()
        (self.directory / "main/node-0.log").mkdir()
        self.assertEqual(self.run_cluster("restart", "--id", "0,1", expected_status=3).stdout, "")
        self.run_cluster("up", "--id", "1,2,3,4")
        process = self.run_cluster("restart", "--id", "0,1", expected_status=3)
        self.assertIn("node 0 did not start", process.stderr)
        self.assertEqual(process.stdout, "Restarted node 1.\n")


class DeletedPidFileTest(CommandTest):
    def test_down_stops_only_the_node_of_its_own_cluster(self):
        directory = self.directory / "main"
        self.start_cluster("main", 1)
        (first_id,) = find_processes(directory)
        (directory / "node-0.pid").unlink()
        directory.rename(self.directory / "first")
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", "first")
        # The second cluster's node has the same arguments, and its pid file the same path.
        self.start_cluster("main", 1)
        (directory / "node-0.pid").unlink()
        self.run_cluster("down")
        self.assertEqual(find_processes(directory), [first_id])
        self.run_neroli("cluster", "down", "--dir", "first")
        self.assertEqual(find_processes(directory), [])


class IsolatedOldNodeHandler(BaseHTTPRequestHandler):
    """Answers as node 0 with wire protocol 4, for any token."""

    def do_GET(self):  # noqa: N802
        self.send_response(200)
        self.end_headers()
        status = {
            "node_id": 0,
            "is_healthy": False,
            "coordinator_id": 0,
            "wire_protocol_version": 4,
        }
        self.wfile.write(json.dumps(status).encode())


class ReloadingOldNodeHandler(BaseHTTPRequestHandler):
    """Refuses the first request's token, answers the second with wire protocol 4, and stops."""

    def do_GET(self):  # noqa: N802
        has_token = hasattr(self.server, "has_refused")
        self.server.has_refused = True
        if has_token:
            self.server.server_close()  # Frees the port for the new node.
        self.send_response(200 if has_token else 401)
        self.end_headers()
        status = {"node_id": 0, "is_healthy": True, "coordinator_id": 0, "wire_protocol_version": 4}
        self.wfile.write(json.dumps(status).encode())


class ResizingOldNodeHandler(BaseHTTPRequestHandler):
    """Answers once with wire protocol 4, in a resize that adds node 3."""

    def do_GET(self):  # noqa: N802
        self.server.server_close()  # Frees the port for the new node.
        self.send_response(200)
        self.end_headers()
        status = {"node_id": 0, "is_healthy": True, "coordinator_id": 0, "wire_protocol_version": 4}
        status |= {"epoch": 1, "nodes": [{"id": node_id} for node_id in range(4)]}
        self.wfile.write(json.dumps(status).encode())


class InterruptedCreationTest(ServiceCase):
    def test_up_that_has_written_only_some_files_can_be_repeated(self):
        obstacle = self.directory / "main/launch.json"
        obstacle.mkdir(parents=True)
        self.run_cluster("up", "--local", 1, expected_status=None)
        self.assertTrue((self.directory / "main/secret").exists())
        obstacle.rmdir()
        self.start_cluster("main", 1)


class EarlierReleaseTest(ServiceCase):
    def setUp(self):
        super().setUp()
        self.run_cluster("init", "--local", 3, *NODE_RESOURCES)

    def test_reload_does_not_end_a_process_without_a_sighup_handler(self):
        with self.lock_pid_file() as pid_file:
            process = self.start_mock_node(pid_file)
        self.assertIn("cannot reload", self.run_cluster("reload", expected_status=3).stderr)
        process.stdin.close()
        self.assertEqual(process.wait(), 0)

    def test_restart_checks_the_wire_protocol_again_after_the_reload(self):
        self.addCleanup(self.run_cluster, "down")
        nodes = tomllib.loads((self.directory / "main/cluster.toml").read_text())["nodes"]
        host, port = nodes[0]["http_address"].split(":")
        server = self.enterContext(HTTPServer((host, int(port)), ReloadingOldNodeHandler))
        threading.Thread(
            target=lambda: [server.handle_request() for _ in range(2)], daemon=True
        ).start()
        self.assertEqual(self.run_cluster("restart").stdout, "Restarted node 0, 1, 2.\n")

    def test_restart_upgrades_the_nodes_of_a_resize_that_has_not_reached_the_file(self):
        self.addCleanup(self.run_cluster, "down")
        nodes = tomllib.loads((self.directory / "main/cluster.toml").read_text())["nodes"]
        host, port = nodes[0]["http_address"].split(":")
        server = self.enterContext(HTTPServer((host, int(port)), ResizingOldNodeHandler))
        threading.Thread(target=server.handle_request, daemon=True).start()
        self.assertEqual(self.run_cluster("restart").stdout, "Restarted node 0, 1, 2.\n")

    def test_old_node_beside_an_upgraded_majority_blocks_no_revocation(self):
        self.addCleanup(self.run_cluster, "down")
        self.run_cluster("up")
        self.run_cluster("down", "--id", 0)
        token = self.run_cluster("add-token", "alice").stdout.strip()
        nodes = tomllib.loads((self.directory / "main/cluster.toml").read_text())["nodes"]
        host, port = nodes[0]["http_address"].split(":")
        server = self.enterContext(HTTPServer((host, int(port)), IsolatedOldNodeHandler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        self.assertIn("another wire protocol", self.run_cluster("up", expected_status=2).stderr)
        self.run_cluster("revoke-token", "alice")
        self.assertNotIn(token, (self.directory / "main/client_tokens").read_text())

    def test_restart_upgrades_a_release_that_can_load_no_new_token(self):
        self.addCleanup(self.run_cluster, "down")
        with self.lock_pid_file() as pid_file:
            self.start_mock_node(pid_file)
        self.assertEqual(self.run_cluster("restart").stdout, "Restarted node 0, 1, 2.\n")


class ServiceTest(ServiceCase):
    def test_restart_fails_for_nodes_that_it_did_not_start(self):
        self.start_service_nodes()
        process = self.run_cluster("restart", expected_status=1)
        self.assertIn("node 0 is still running", process.stderr)
        self.assertEqual(process.stdout, "")

    def test_down_fails_for_nodes_that_have_other_credentials(self):
        self.start_service_nodes()
        self.run_cluster("rotate", "token", expected_status=3)
        self.assertIn("may still be running", self.run_cluster("down", expected_status=1).stderr)

    def test_up_does_not_replace_stopped_services_by_an_empty_cluster(self):
        self.addCleanup(self.run_cluster, "down")
        self.start_service_nodes()
        for process in self.processes:
            process.kill()
            process.wait()
        self.assert_up_waits_for_operator()

    def test_process_that_replaces_a_stopping_node_gets_sigterm(self):
        self.run_cluster("init", "--local", 1)
        # Both processes hold the lock, as those of a concurrent `up` would in turn.
        with self.lock_pid_file() as pid_file:
            first = self.start_mock_node(pid_file)
            command = self.enterContext(
                subprocess.Popen([BINARY, "cluster", "down", "--dir", self.directory / "main"])
            )
            first.wait()
            second = self.start_mock_node(pid_file)
        self.assertEqual(second.wait(), -signal.SIGTERM)
        self.assertEqual(command.wait(), 0)

    def test_down_keeps_the_pid_file_of_a_starting_node(self):
        self.run_cluster("init", "--local", 1)
        path = self.directory / "main/node-0.pid"
        with path.open("w") as pid_file:
            fcntl.flock(pid_file, fcntl.LOCK_EX)
            self.run_cluster("down")
            self.assertTrue(path.exists())
        self.run_cluster("down")
        self.assertFalse(path.exists())

    def test_down_tolerates_the_removal_of_a_pid_file_that_it_reads(self):
        self.run_cluster("init", "--local", 1)
        path = self.directory / "main/node-0.pid"
        # A FIFO blocks the reader until the path is removed, as by a concurrent `down`.
        os.mkfifo(path)
        command = self.enterContext(
            subprocess.Popen([BINARY, "cluster", "down", "--dir", path.parent])
        )
        self.addCleanup(command.kill)
        pid_file = self.enterContext(path.open("wb", buffering=0))
        path.unlink(missing_ok=True)
        with contextlib.suppress(BrokenPipeError):
            pid_file.write(b"99999999\n")
        self.assertEqual(command.wait(), 0)


class UnrelatedProcessTest(ServiceCase):
    def setUp(self):
        super().setUp()
        self.run_cluster("init", "--local", 1, *NODE_RESOURCES)

    def test_process_with_the_number_in_a_locked_pid_file_gets_no_signal(self):
        """The lock is that of a node on another machine or in another PID namespace."""
        # This process even has the arguments of a node, and a pid file of that name.
        with self.write_file("other/node-0.pid", "").open("w") as other_file:
            process = self.start_mock_node(other_file, 'trap "exit 1" HUP')
        with self.lock_pid_file() as pid_file:
            print(process.pid, file=pid_file, flush=True)
            self.run_cluster("reload", expected_status=None)
            self.assertIn("PID namespace", self.run_cluster("down", expected_status=3).stderr)
        self.assertTrue((self.directory / "main/node-0.pid").exists())
        process.stdin.close()
        self.assertEqual(process.wait(), 0)

    def test_reader_of_the_pid_file_gets_no_signal(self):
        self.run_cluster("up")
        command = ["sh", "-c", "exec 3<main/node-0.pid; echo; exec cat"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(command, cwd=self.directory, **pipes) as process:
            process.stdout.readline()
            self.run_cluster("down")
        self.assertEqual(process.returncode, 0)


if __name__ == "__main__":
    run_tests()
