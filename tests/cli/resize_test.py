"""`neroli cluster resize` on local clusters and over ssh, while jobs run."""

import fcntl
import os
import shutil
import signal
import socket
import subprocess
import time

from resize_case import ResizeCase
from ssh_case import REFUSING_HOST, SshCase
from support import (
    BINARY,
    NODE_RESOURCES,
    PARKING,
    WORKLOADS,
    find_processes,
    run_tests,
    wait_until,
)

LONG_PUZZLE = WORKLOADS / "sliding-step-100m.toml"


class LocalResizeTest(ResizeCase):
    def start_process(self, *arguments):
        process = subprocess.Popen(
            [BINARY, *map(str, arguments)],
            cwd=self.directory,
            env=self.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        return process

    def select_base_port(self, node_count):
        self.run_neroli("cluster", "init", "--dir", "ports", "--local", node_count)
        text = (self.directory / "ports/cluster.toml").read_text()
        shutil.rmtree(self.directory / "ports")
        return int(text.split('peer_address = "127.0.0.1:')[1].split('"')[0])

    def solve_job(self):
        return self.run_json("solve", PARKING, "--config", self.config)[0]

    def signal_node(self, node_id, signal_number):
        os.kill(int((self.config.parent / f"node-{node_id}.pid").read_text()), signal_number)

    def test_grows_and_shrinks_with_tokens_results_and_a_stale_file(self):
        self.start_cluster("main", 3)
        token = self.run_cluster("add-token", "kept").stdout.strip()
        revoked_token = self.run_cluster("add-token", "revoked").stdout.strip()
        self.run_cluster("revoke-token", "revoked")
        self.solve_job()
        deleted = self.solve_job()
        self.run_neroli("delete", deleted["id"])
        load = self.start_load()
        self.run_cluster("resize", "--local", 7)
        self.assert_healthy_nodes(range(7))
        stale_config = self.write_file("stale/cluster.toml", self.config.read_text())
        self.assertIn("Removed node 3, 4, 5, 6.", self.run_cluster("resize", "--local", 3).stdout)
        self.assertEqual(len(find_processes(self.config)), 3)
        self.run_cluster("resize", "--local", 5)
        self.run_cluster("down", "--id", "0,1")
        self.assert_jobs_survive(load)
        self.assertEqual(load.send_request("GET", f"/v1/jobs/{deleted['id']}")[0], 410)

        self.run_cluster("up")
        self.run_cluster("restart", "--id", 8)
        self.assert_healthy_nodes([0, 1, 2, 7, 8])
        self.write_file("stale/token", token)
        (job,) = self.run_json("solve", PARKING, "--config", stale_config)
        self.assertTrue(job["from_stored_result"])
        self.write_file("stale/token", revoked_token)
        self.run_neroli("jobs", "--config", stale_config, expected_status=2)

    def test_move_keeps_a_search_its_client_and_a_worker(self):
        self.start_cluster("main", 3)
        port = self.select_base_port(4)
        worker = self.start_process(
            *("worker", "--address", f"127.0.0.1:{port + 6}", "--data-dir", "worker"),
            *NODE_RESOURCES,
        )
        job_id = self.run_neroli(
            "submit", LONG_PUZZLE, "--representation", "positions"
        ).stdout.strip()
        client = self.start_process("result", job_id, "--wait")
        wait_until(
            lambda: self.get_job(job_id).get("progress", {}).get("node_count", 0) > 1,
            "the search is distributed",
        )
        self.run_cluster("resize", "--local", 3, "--base-port", port)
        self.wait_until_running(job_id)
        self.assert_healthy_nodes([3, 4, 5])
        self.assertEqual(client.wait(), 0)
        job = self.get_job(job_id)
        self.assert_expected_result(LONG_PUZZLE, job["result"])
        self.assertEqual(job["statistics"]["recoveries"], 0)
        self.assertIsNone(worker.poll())
        self.assertIn(f":{port + 6}", self.run_cluster("status").stdout)

    def test_repetition_finishes_a_change_that_was_interrupted_in_any_phase(self):
        self.start_cluster("main", 3)
        load = self.start_load()
        for phase in ("joining", "joint", "leaving"):
            arguments = ("--local", 3, "--base-port", self.select_base_port(3))
            last_epoch = self.read_config().get("resize", {}).get("epoch", 0) + 4
            command = self.start_process("cluster", "resize", "--dir", "main", *arguments)
            while command.poll() is None and f'"{phase}"' not in self.config.read_text():
                pass
            command.kill()
            command.wait()
            self.run_cluster("down")
            self.run_cluster("up", expected_status=None)  # Removed nodes refuse to start.
            self.run_cluster("resize", *arguments)
            self.assertEqual(self.read_config()["resize"]["epoch"], last_epoch)
        self.assert_healthy_nodes([9, 10, 11])
        self.assert_jobs_survive(load)

    def test_faulty_minorities_do_not_block_a_change(self):
        self.start_cluster("main", 5)
        load = self.start_load()
        self.signal_node(0, signal.SIGKILL)
        self.signal_node(4, signal.SIGSTOP)
        self.run_cluster("resize", "--local", 3)
        self.assertEqual(len(find_processes(self.config)), 2)
        shutil.rmtree(self.config.parent / "node-0")
        self.run_cluster("up")
        self.signal_node(1, signal.SIGKILL)
        self.assert_jobs_survive(load)

    def test_node_that_cannot_start_leaves_the_old_nodes_serving(self):
        self.start_cluster("main", 1)
        port = self.select_base_port(1)
        with socket.create_server(("127.0.0.1", port)):
            failure = self.run_cluster(
                "resize", "--local", 1, "--base-port", port, expected_status=3
            )
        self.assertIn("node 1 did not start", failure.stderr)
        self.assertIn("unfinished", self.run_cluster("status").stderr)
        self.solve_job()
        base_port = self.read_config()["nodes"][0]["peer_address"].split(":")[1]
        self.run_cluster("resize", "--local", 1, "--base-port", base_port)
        self.assert_healthy_nodes([0])

    def test_removed_nodes_with_a_stale_file_form_no_cluster(self):
        self.start_cluster("main", 3)
        self.solve_job()
        stale = self.directory / "stale"
        shutil.copytree(self.config.parent, stale, ignore=shutil.ignore_patterns("node-*"))
        self.signal_node(2, signal.SIGKILL)  # Its store never learns of the resize.
        self.run_cluster("resize", "--local", 3, "--base-port", self.select_base_port(3))
        for node_id in range(3):
            shutil.move(self.config.parent / f"node-{node_id}", stale)
        node_command = ("node", "--config", stale / "cluster.toml", *NODE_RESOURCES, "--id")
        for node_id in range(3):
            removed = self.run_neroli(*node_command, node_id, expected_status=2)
            self.assertIn("has been removed", removed.stderr)
        # Without the marker, a node that has seen the resize learns the rest from the new nodes.
        (stale / "node-0" / "removed").unlink()
        self.run_neroli(*node_command, 0, expected_status=2)
        self.assertTrue((stale / "node-0" / "removed").exists())

        for node_id in range(3):
            shutil.rmtree(stale / f"node-{node_id}")
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", stale, expected_status=None)
        arguments = ("cluster", "up", "--dir", stale, *NODE_RESOURCES)
        errors = self.run_neroli(*arguments, expected_status=3).stderr
        self.assertIn("with an empty or incomplete job store", errors)
        self.run_neroli("cluster", "down", "--dir", stale)
        for node_id in range(3):
            self.start_process(*node_command, node_id)
        time.sleep(1)
        refusal = self.run_neroli(
            "solve", PARKING, "--config", stale / "cluster.toml", "--timeout", 3, expected_status=3
        )
        self.assertIn("has not caught up", refusal.stderr)

    def test_wiped_nodes_with_a_file_from_before_the_first_start_form_no_cluster(self):
        self.run_cluster("init", "--local", 3)
        stale = shutil.copytree(self.config.parent, self.directory / "stale")
        self.addCleanup(self.run_cluster, "down")
        self.run_cluster("up", *NODE_RESOURCES)
        self.run_cluster("resize", "--local", 1, "--base-port", self.select_base_port(1))
        options = ("--config", stale / "cluster.toml")
        for node_id in range(3):
            directory = stale / f"node-{node_id}"
            self.start_process(
                "node", *options, "--id", node_id, "--data-dir", directory, *NODE_RESOURCES
            )
        time.sleep(1)
        refusal = self.run_neroli("solve", PARKING, *options, "--timeout", 3, expected_status=3)
        self.assertIn("has not caught up", refusal.stderr)

    def test_resized_cluster_starts_empty_only_on_request(self):
        self.start_cluster("main", 1)
        self.run_cluster("resize", "--local", 1, "--base-port", self.select_base_port(1))
        self.run_cluster("down")
        shutil.rmtree(self.config.parent / "node-1")
        self.assert_up_waits_for_operator()
        self.run_cluster("bootstrap")
        self.assertFalse(self.read_config()["may_bootstrap"])
        self.run_cluster("resize", "--local", 2)
        self.assert_healthy_nodes([1, 2])

    def test_cluster_starts_empty_after_the_loss_of_all_stores_during_a_resize(self):
        self.start_cluster("main", 1)
        self.run_cluster("resize", "--local", 3, "--no-launch", expected_status=3)
        self.run_cluster("down")
        shutil.rmtree(self.config.parent / "node-0")
        self.assert_up_waits_for_operator()
        self.run_cluster("bootstrap")
        self.run_cluster("resize", "--local", 3)
        self.assert_healthy_nodes([0, 1, 2])

    def test_abandoned_resize_leaves_the_directory_of_another_cluster(self):
        self.start_cluster("main", 1)
        self.assert_other_directory_is_not_marked(("--local", 2), ("--local", 1))

    def test_up_starts_the_old_nodes_of_a_resize_that_has_not_reached_the_file(self):
        self.start_cluster("main", 3)
        text = self.config.read_text()
        self.run_cluster("resize", "--local", 4, "--no-launch", expected_status=3)
        self.config.write_text(text)
        self.run_cluster("down", "--id", "1,2")
        self.assertIn("would omit node 3", self.run_cluster("up", expected_status=2).stderr)
        self.run_cluster("resize", "--local", 4)
        self.assert_healthy_nodes(range(4))

    def test_edited_new_nodes_finish_their_resize(self):
        self.start_cluster("main", 1)
        self.run_cluster("resize", "--local", 3, "--no-launch", expected_status=3)
        text = self.config.read_text().replace("local-1", "rack-2")
        address = self.read_config()["nodes"][2]["http_address"]
        self.config.write_text(text.replace(address, address.replace("127.0.0.1", "127.0.0.2")))
        self.run_cluster("resize", "--local", 3)
        self.assert_healthy_nodes([0, 1, 2])

    def test_node_starts_while_a_command_holds_the_directory(self):
        self.start_cluster("main", 1)
        self.run_cluster("down")
        descriptor = os.open(self.config.parent, os.O_RDONLY)
        self.addCleanup(os.close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        process = self.start_process("node", "--id", 0, *NODE_RESOURCES)
        self.solve_job()
        self.assertIsNone(process.poll())

    def test_invalid_input_changes_nothing(self):
        self.start_cluster("main", 1)
        self.assertIn("--local N", self.run_cluster("resize", expected_status=2).stderr)
        hosts = self.write_file("hosts", "example.com\n")
        refusal = self.run_cluster("resize", "--hosts", hosts, expected_status=2)
        self.assertIn("runs on loopback", refusal.stderr)
        self.run_cluster("resize", "--local", 1)
        self.assertNotIn("resize", self.read_config())

        self.run_cluster("resize", "--local", 2)
        text = self.config.read_text()
        edited = self.write_file("edited/cluster.toml", text[: text.rindex("[[nodes]]")])
        refusal = self.run_neroli("jobs", "--config", edited, expected_status=2)
        self.assertIn("cannot be edited", refusal.stderr)


class SshResizeTest(ResizeCase, SshCase):
    def test_abandoned_resize_leaves_the_directory_of_another_cluster(self):
        self.start_hosts(["127.0.0.1"])
        new_hosts = self.write_file("new-hosts", "127.0.0.1\n127.0.0.2\n")
        self.assert_other_directory_is_not_marked(("--hosts", new_hosts), ("--hosts", "hosts"))

    def test_directory_from_before_a_resize_changes_nothing(self):
        self.start_hosts(["127.0.0.1"])
        stale = shutil.copytree(self.config.parent, self.directory / "stale")
        self.run_cluster("resize", "--hosts", self.write_file("hosts", "127.0.0.1\n127.0.0.2\n"))
        arguments = ("cluster", "resize", "--dir", stale, "--hosts", "hosts")
        self.assertIn("added node 1", self.run_neroli(*arguments, expected_status=2).stderr)
        commands = ("rotate token secret", "add-token anna", "reload", "restart", "up", "down")
        # Without a running node, only the epoch marker of its host shows the resize.
        for omitted_nodes in ("node 1", "any nodes that it has added"):
            for command in commands:
                arguments = ("cluster", *command.split(), "--dir", stale)
                errors = self.run_neroli(*arguments, expected_status=2).stderr
                self.assertIn(f"would omit {omitted_nodes}", errors)
            self.run_neroli("cluster", "down", "--dir", stale, "--id", 0)
        self.assertEqual((stale / "token").read_text(), (self.directory / "main/token").read_text())

    def test_moves_to_other_hosts_after_a_failed_attempt(self):
        self.start_hosts(["127.0.0.1", "127.0.0.2", "127.0.0.2"])
        load = self.start_load()
        hosts = self.write_file("hosts", f"127.0.0.4\n127.0.0.5\n{REFUSING_HOST}\n")
        failure = self.run_cluster("resize", "--hosts", hosts, expected_status=3)
        self.assertIn(f"host {REFUSING_HOST} failed", failure.stderr)
        user = self.run_program("id", "-un").stdout.strip()
        hosts.write_text(f"127.0.0.4\n{user}@127.0.0.5\n127.0.0.5\n")
        self.run_cluster("resize", "--hosts", hosts)
        self.assertEqual(len(find_processes(self.remote_directory)), 3)
        old_file = self.remote_directory / "127.0.0.2" / "cluster.toml"
        self.assertIn("may_bootstrap = false", old_file.read_text())
        self.assertEqual(len(list(old_file.parent.glob("resize-*"))), 1)
        self.assertTrue((old_file.parent / "node-2" / "removed").exists())
        self.run_cluster("restart", "--id", 6)
        self.run_cluster("up", "--hosts", self.write_file("hosts", "127.0.0.5\n" * 2 + "127.0.0.4"))
        self.assert_healthy_nodes([3, 4, 6])
        self.assert_jobs_survive(load)


if __name__ == "__main__":
    run_tests()
