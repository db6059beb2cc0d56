"""Large replies and slow readers stay within a node's memory limit."""

import json
import select
import socket
from concurrent.futures import ThreadPoolExecutor

from api_case import SMALL_PUZZLE, UNKNOWN_ID, ClusterTestCase
from request_isolation_test import create_ring_puzzle
from support import REPOSITORY, WORKLOADS, read_peak_mebibytes, run_tests, wait_until


class BulkReplyTest(ClusterTestCase):
    """Each job has a long solution, and so 60 KB of JSON."""

    MEMORY_MEBIBYTES = 64

    def setUp(self):
        self.start_cluster(1, f"--memory={self.MEMORY_MEBIBYTES}MiB")
        self.puzzle = (WORKLOADS / "parking-deep.toml").read_text()
        first_job = self.submit_job(self.puzzle, wait=60)
        self.result = first_job["result"]
        body = {"entries": [{"text": self.puzzle}] * 999}
        entries = self.read_json("POST", "/v1/batch/submit", body)["entries"]
        self.assertEqual({entry["status"] for entry in entries}, {202})
        self.job_ids = [entry["job"]["id"] for entry in entries] + [first_job["id"]]

    def read_json(self, method, target, body=None):
        response, content = self.send_request(method, target, body and json.dumps(body))
        self.assertEqual(response.status, 200, content)
        return json.loads(content)

    def list_job_ids(self, resource):
        items, cursor = [], ""
        while cursor is not None:
            page = self.read_json("GET", f"/v1/{resource}?cursor={cursor}")
            items += page[resource]
            cursor = page["next_cursor"]
        if resource == "jobs":
            return sorted(job["id"] for job in items)
        # A record starts with its ID. A proven solution has a record and an ID of its own.
        record_ids = (record.split(":")[2][4:68] for record in items)
        return sorted(record_id for record_id in record_ids if record_id in self.job_ids)

    def check_batch_read(self):
        body = {"ids": [*self.job_ids[:200], UNKNOWN_ID]}
        *found, unknown = self.read_json("POST", "/v1/batch/get?wait=60", body)["entries"]
        self.assertEqual([entry["job"]["id"] for entry in found], self.job_ids[:200])
        self.assertEqual(found[-1]["job"]["result"], self.result)
        self.assertEqual(unknown["status"], 404)

    def test_concurrent_reads_are_complete_and_stay_within_the_memory_limit(self):
        with ThreadPoolExecutor(8) as pool:
            batch_reads = [pool.submit(self.check_batch_read) for _ in range(4)]
            id_lists = list(pool.map(self.list_job_ids, ["jobs", "records"] * 2))
            for batch_read in batch_reads:
                batch_read.result()
        self.assertEqual(id_lists, [sorted(self.job_ids)] * 4)
        self.assertLess(read_peak_mebibytes(self.processes[0].pid), self.MEMORY_MEBIBYTES)


class SlowReaderTest(ClusterTestCase):
    MEMORY_MEBIBYTES = 256

    def test_unread_images_stay_within_the_memory_limit_and_delay_no_small_request(self):
        self.start_cluster(1, f"--memory={self.MEMORY_MEBIBYTES}MiB")
        job_id = self.submit_job((REPOSITORY / "tests/fixtures/ring16.toml").read_text(), wait=60)[
            "id"
        ]
        request = f"GET /v1/jobs/{job_id}/solution.svg HTTP/1.0\r\n"
        request += f"Authorization: Bearer {self.token}\r\n\r\n"
        address = ("127.0.0.1", self.http_ports[0])
        readers = [self.enterContext(socket.create_connection(address)) for _ in range(20)]
        for reader in readers:
            reader.sendall(request.encode())
        while readers:
            (reader,) = select.select(readers, [], [], 90)[0]
            self.assertEqual(self.submit_job(SMALL_PUZZLE, force=1, wait=60)["state"], "complete")
            self.call_api("GET", "/v1/jobs", 200, limit=1)
            self.assertEqual(reader.recv(12), b"HTTP/1.1 200")
            readers.remove(reader)
            reader.close()
        self.assertLess(read_peak_mebibytes(self.processes[0].pid), self.MEMORY_MEBIBYTES)

    def send_unread_request(self, target, body):
        connection = self.enterContext(socket.socket())
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        connection.connect(("127.0.0.1", self.http_ports[0]))
        content = json.dumps(body)
        request = f"POST {target} HTTP/1.1\r\nAuthorization: Bearer {self.token}\r\n"
        connection.sendall(f"{request}Content-Length: {len(content)}\r\n\r\n{content}".encode())

    def test_waiting_batch_replies_keep_no_reused_results(self):
        self.start_cluster(1, "--memory=64MiB")
        puzzle = (WORKLOADS / "parking-deep.toml").read_text()
        job_id = self.submit_job(puzzle, wait=60)["id"]
        for _ in range(12):  # These fill the queue of medium replies.
            self.send_unread_request("/v1/batch/get", {"ids": [job_id] * 200})
        for index in range(90):
            tag = f"batch-{index}"
            entries = [{"text": puzzle, "tag": tag}] * 10
            self.send_unread_request("/v1/batch/submit", {"entries": entries})
            wait_until(
                lambda tag=tag: self.call_api("GET", "/v1/jobs", 200, tag=tag, limit=1)["jobs"],
                f"{tag} is accepted",
            )
        self.assertLess(read_peak_mebibytes(self.processes[0].pid), 64)

    def test_unread_large_job_delays_no_list_or_export(self):
        self.start_cluster(1, "--memory=64MiB")
        job_id = self.submit_job(create_ring_puzzle(label_length=64))["id"]
        wait_until(
            lambda: self.call_api("GET", "/v1/jobs", 200, state="queued,running")["jobs"] == [],
            "the job has ended",
        )
        reader = self.enterContext(socket.socket())
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        reader.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        reader.settimeout(60)
        reader.connect(("127.0.0.1", self.http_ports[0]))
        request = f"GET /v1/jobs/{job_id} HTTP/1.0\r\nAuthorization: Bearer {self.token}\r\n\r\n"
        reader.sendall(request.encode())
        stream = self.enterContext(reader.makefile("rb"))
        self.assertEqual(stream.read(12), b"HTTP/1.1 200")
        for target in ("/v1/jobs", "/v1/records"):
            self.assertEqual(self.send_request("GET", target)[0].status, 200)
        # Pages that wait for this response end only after the node has aborted it.
        body = stream.read().partition(b"\r\n\r\n")[2]
        self.assertEqual(json.loads(body)["id"], job_id)


if __name__ == "__main__":
    run_tests()
