"""Workers that join and leave a cluster, and large jobs that share it."""

import json
import shutil
import socket
import subprocess
import tomllib
import urllib.request

from support import (
    BINARY,
    LARGE_PUZZLE,
    NODE_RESOURCES,
    TIMEOUT_SECONDS,
    WORKLOADS,
    CommandTest,
    run_tests,
    wait_until,
)

MEDIUM_PUZZLE = WORKLOADS / "sliding-slide-30m.toml"
SEARCH_OPTIONS = ("--representation", "positions")


class WorkerTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.config = self.start_cluster("cluster", 1)
        self.environment["NEROLI_CONFIG"] = str(self.config)

    def get_cluster(self):
        address = tomllib.loads(self.config.read_text())["nodes"][0]["http_address"]
        token = (self.config.parent / "token").read_text().strip()
        request = urllib.request.Request(
            f"http://{address}/v1/cluster", headers={"Authorization": f"Bearer {token}"}
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=TIMEOUT_SECONDS) as response:
            return json.load(response)

    def start_workers(self, worker_count):
        # A worker gets no token.
        config = self.write_file("worker/cluster.toml", self.config.read_text())
        shutil.copy(self.config.parent / "secret", config.parent)
        workers = []
        for index in range(worker_count):
            # Only a socket with SO_REUSEADDR, such as the worker's, can bind the reserved port.
            reservation = self.enterContext(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            port = reservation.getsockname()[1]
            command = [BINARY, "worker", "--address", f"localhost:{port}", "--bind", "127.0.0.1"]
            command += ["--config", config]
            command += ["--data-dir", self.directory / f"worker-{index}", *NODE_RESOURCES]
            workers.append(
                self.enterContext(subprocess.Popen(map(str, command), env=self.environment))
            )
            self.addCleanup(workers[-1].kill)
        wait_until(lambda: len(self.get_cluster()["workers"]) == worker_count, "all have joined")
        return workers

    def wait_for_width(self, job_id, width):
        def get_width():
            return self.get_job(job_id).get("progress", {}).get("node_count")

        wait_until(lambda: get_width() == width, f"the search has {width} members")

    def test_job_completes_beside_one_that_never_ends(self):
        self.run_json("submit", LARGE_PUZZLE, *SEARCH_OPTIONS)
        wait_until(lambda: self.get_cluster()["useful_worker_count"] > 0, "workers are useful")
        self.start_workers(2)
        [job] = self.run_json("solve", MEDIUM_PUZZLE, "--config", self.config, *SEARCH_OPTIONS)
        self.assert_expected_result(MEDIUM_PUZZLE, job["result"])
        self.assertEqual(
            job["statistics"]["positions_expanded"], job["result"]["reachable_positions"]
        )

    def test_search_continues_as_workers_join_leave_and_die(self):
        job_id = self.run_json("submit", LARGE_PUZZLE, *SEARCH_OPTIONS)[0]["id"]
        leaving_worker, *other_workers = self.start_workers(3)
        self.wait_for_width(job_id, 4)
        leaving_worker.terminate()
        self.assertEqual(leaving_worker.wait(TIMEOUT_SECONDS), 0)
        self.wait_for_width(job_id, 3)
        for worker in other_workers:
            worker.kill()
        self.wait_for_width(job_id, 1)
        wait_until(lambda: not self.get_cluster()["workers"], "no worker is listed")

    def test_node_listens_at_its_bind_address(self):
        self.run_neroli("cluster", "down", "--dir", self.config.parent)
        address = tomllib.loads(self.config.read_text())["nodes"][0]["peer_address"]
        command = [
            BINARY,
            "node",
            "--id",
            "0",
            "--data-dir",
            self.directory / "node",
            "--bind",
            "127.0.0.2",
        ]
        node = self.enterContext(subprocess.Popen(command, env=self.environment))
        self.addCleanup(node.kill)

        def is_listening(host):
            with socket.socket() as connection:
                return connection.connect_ex((host, int(address.split(":")[1]))) == 0

        wait_until(lambda: is_listening("127.0.0.2"), "the node listens")
        self.assertFalse(is_listening("127.0.0.1"))

    def test_rejects_unreachable_address_and_the_directory_of_a_node(self):
        arguments = ("worker", "--address", "0.0.0.0:1", "--data-dir", "worker")
        self.assertIn("--bind", self.run_neroli(*arguments, expected_status=2).stderr)
        self.run_neroli("cluster", "down", "--dir", self.config.parent)
        node_directory = next(self.config.parent.rglob("identity")).parent
        arguments = ("worker", "--address", "127.0.0.1:1", "--data-dir", node_directory)
        self.assertIn("belongs to", self.run_neroli(*arguments, expected_status=2).stderr)


if __name__ == "__main__":
    run_tests()
