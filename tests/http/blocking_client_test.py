"""No stalled, disconnected or unlucky request keeps a node from answering others."""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from api_case import JOB_PATH, SMALL_PUZZLE, ClusterTestCase
from support import LARGE_PUZZLE, WORKLOADS, run_tests, wait_until

REQUEST_LIMIT = 112  # Seven eighths of the 128 connections of a small node.
TRANSFER_TIMEOUT_SECONDS = 30
MAJORITY_TIMEOUT_SECONDS = 3


class BlockingClientTest(ClusterTestCase):
    def start_request(self, method, target, body=""):
        connection = self.enterContext(socket.socket())
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # As on Ethernet.
        connection.settimeout(TRANSFER_TIMEOUT_SECONDS)
        connection.connect(("127.0.0.1", self.http_ports[0]))
        header = f"Authorization: Bearer {self.token}\r\nContent-Length: {len(body)}"
        connection.sendall(f"{method} {target} HTTP/1.0\r\n{header}\r\n\r\n{body}".encode())
        return connection

    def test_long_polls_end_with_their_connections(self):
        self.start_cluster(1, "--memory=128MiB")
        job_id = self.submit_job(LARGE_PUZZLE.read_text())["id"]
        for request in (
            ("GET", f"/v1/jobs/{job_id}?wait=60"),
            ("POST", "/v1/batch/get?wait=60", f'{{"ids": ["{job_id}"]}}'),
        ):
            connections = [self.start_request(*request) for _ in range(REQUEST_LIMIT)]
            for connection in connections:
                connection.shutdown(socket.SHUT_WR)
            for connection in connections:
                with connection.makefile("rb") as response:
                    self.assertRegex(response.read(), b"^HTTP/1.1 200")
            self.call_api("GET", "/v1/jobs", 200)
        self.call_api("POST", f"{JOB_PATH}/cancel", 200, id=job_id)

    def test_unread_pages_delay_no_list_and_stay_readable(self):
        self.start_cluster(1, "--memory=256MiB")
        text = (WORKLOADS / "parking-deep.toml").read_text()
        self.submit_job(text, wait=60)
        batch = {"entries": [{"text": text}] * 100}
        self.call_api("POST", "/v1/batch/submit", 200, batch, wait=60)
        readers = [self.start_request("GET", "/v1/jobs") for _ in range(20)]
        for reader in readers:
            self.assertEqual(reader.recv(12, socket.MSG_WAITALL), b"HTTP/1.1 200")
        self.assertEqual(len(self.call_api("GET", "/v1/jobs", 200, limit=1)["jobs"]), 1)
        self.call_api("POST", "/v1/batch/submit", 200, {"entries": [{"puzzle": SMALL_PUZZLE}] * 2})
        for reader in readers:
            with reader.makefile("rb") as response:
                self.assertTrue(response.read().endswith(b"}\n"))

    def test_requests_without_a_majority_do_not_time_out_in_turn(self):
        self.start_cluster(3, "--memory=256MiB")
        for process in self.processes[1:]:
            process.send_signal(signal.SIGSTOP)
            self.addCleanup(process.send_signal, signal.SIGCONT)

        def get_status(index):
            if index % 2 == 0:
                return self.send_request("GET", "/v1/jobs")[0].status
            batch = {"entries": [{"puzzle": SMALL_PUZZLE}] * 2}
            return self.call_api("POST", "/v1/batch/submit", 200, batch)["entries"][1]["status"]

        request_count = 60
        start_time = time.monotonic()
        with ThreadPoolExecutor(request_count) as executor:
            self.assertEqual(set(executor.map(get_status, range(request_count))), {503})
        # Two or three at a time, they would take at least 20 timeouts.
        self.assertLess(time.monotonic() - start_time, 10 * MAJORITY_TIMEOUT_SECONDS)
        for process in self.processes[1:]:
            process.send_signal(signal.SIGCONT)
        wait_until(lambda: get_status(0) == 200, "a list succeeds")


if __name__ == "__main__":
    run_tests()
