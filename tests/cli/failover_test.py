"""The client's retries, against mock nodes that fail in a scripted order."""

import hashlib
import json
import re
import signal
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support import BINARY, PARKING, CommandTest, run_tests, wait_until

JOB_ID = "ab" * 32
ERROR = {"error": {"code": "unavailable", "message": "scripted failure"}}
DISCONNECT = (None, None)
CHUNK_SIZE = 32 << 10


def create_batch_reply(*statuses, state="queued"):
    job = {"job": {"id": JOB_ID, "name": "mock", "state": state}}
    entries = [{"status": status} | (job if status < 300 else ERROR) for status in statuses]
    return 200, {"entries": entries}


def create_record_line(index):
    """Returns a submitted record with an ID, a state and a puzzle of 32 KiB."""
    record = b"\x0a\x20" + bytes([index]) * 32 + b"\x10\x01\x2a\x80\x80\x02" + b"p" * (1 << 15)
    return f"neroli-record-1:{hashlib.sha256(record).hexdigest()[:16]}:{record.hex()}"


class MockNodeHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def read_body(self):
        test, size = self.server.test, int(self.headers.get("Content-Length", 0))
        chunks = []
        for offset in range(0, size, test.chunk_size):
            time.sleep(test.read_delay_seconds)
            chunks.append(self.rfile.read(min(test.chunk_size, size - offset)))
        return b"".join(chunks)

    def do_POST(self):  # noqa: N802
        test = self.server.test
        body = json.loads(self.read_body() or "null")
        test.requests.append((self.server.server_port, self.client_address, body))
        test.paths.append(self.path)
        has_reply = test.replies and self.path != "/healthz"
        status, reply = test.replies.pop(0) if has_reply else (503, ERROR)
        if isinstance(reply, threading.Event):
            reply.wait()
        time.sleep(test.delay_seconds)
        if status is None:
            self.close_connection = True
            return
        content = reply if isinstance(reply, bytes) else json.dumps(reply).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        for offset in range(0, len(content), test.chunk_size):
            time.sleep(test.chunk_delay_seconds)
            self.wfile.write(content[offset : offset + test.chunk_size])

    def do_GET(self):  # noqa: N802
        self.do_POST()

    def log_message(self, *_):
        pass


class MockClusterCase(CommandTest):
    def setUp(self):
        super().setUp()
        self.requests = []
        self.paths = []
        self.replies = []
        self.delay_seconds = self.chunk_delay_seconds = self.read_delay_seconds = 0
        self.chunk_size = CHUNK_SIZE
        self.run_neroli("cluster", "init", "--dir", "mock", "--local", 3)
        config = self.directory / "mock" / "cluster.toml"
        lines = config.read_text().splitlines()
        for index, line in enumerate(lines):
            if line.startswith("http_address"):
                lines[index] = f'http_address = "127.0.0.1:{self.start_mock_node()}"'
        config.write_text("\n".join(lines))
        self.environment["NEROLI_CONFIG"] = str(config)

    def start_mock_node(self):
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), MockNodeHandler))
        server.test = self
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        return server.server_port


class FailoverTest(MockClusterCase):
    def test_unknown_outcomes_are_retried_on_other_nodes_with_the_same_key(self):
        self.replies = [DISCONNECT, (503, ERROR), create_batch_reply(429), create_batch_reply(202)]
        self.assertEqual(self.run_neroli("submit", PARKING).stdout, JOB_ID + "\n")
        ports, _, bodies = zip(*self.requests, strict=True)
        self.assertEqual(len(set(ports)), 3)
        self.assertEqual(bodies, (bodies[0],) * 4)
        self.assertTrue(bodies[0]["entries"][0]["idempotency_key"])

    def test_import_keeps_its_connections_between_batches(self):
        self.replies = [(200, {"imported_count": 8})] * 100
        lines = [create_record_line(index) for index in range(1, 129)]
        backup = self.write_file("backup.json", json.dumps({"neroli_backup": 1, "records": lines}))
        self.run_neroli("import", backup)
        self.assertGreaterEqual(len(self.requests), 16)
        self.assertLessEqual(len({address for _, address, _ in self.requests}), 4)

    def test_only_unresolved_entries_are_retried(self):
        self.replies = [create_batch_reply(202, 503, 400), create_batch_reply(202)]
        rows = self.run_json("submit", PARKING, PARKING, PARKING, expected_status=2)
        self.assertEqual([row["state"] for row in rows], ["queued", "queued", "invalid"])
        first_entries, second_entries = (body["entries"] for _, _, body in self.requests)
        self.assertEqual(second_entries, [first_entries[1]])

    def test_accepted_jobs_are_printed_when_the_cluster_becomes_unavailable(self):
        self.replies = [create_batch_reply(202, 503)]
        rows = self.run_json("submit", PARKING, PARKING, "--timeout", 1, expected_status=3)
        self.assertEqual([row["state"] for row in rows], ["queued", "unknown"])

    def test_last_batch_of_a_pack_has_more_than_eight_entries(self):
        (self.directory / "pack.json").write_text(json.dumps([{"start": "A."}] * 1005))
        self.replies = [create_batch_reply(*[202] * count) for count in (996, 9)]
        self.run_neroli("submit", "pack.json", "--idempotency-key", "key")
        keys = [entry["idempotency_key"] for *_, body in self.requests for entry in body["entries"]]
        self.assertEqual(keys, [f"key:{index}" for index in range(1005)])

    def test_result_resolves_a_prefix_only_once(self):
        job = {"id": JOB_ID, "name": "mock", "state": "complete", "result": {}}
        self.replies = [(200, job), (405, ERROR)]
        self.run_neroli("result", "ab", expected_status=2)
        self.assertEqual(self.paths, ["/v1/jobs/ab", f"/v1/jobs/{JOB_ID}/puzzle"])

    def test_refusal_is_not_retried(self):
        self.replies = [(405, ERROR)]
        self.assertIn("scripted", self.run_neroli("submit", PARKING, expected_status=2).stderr)
        self.assertEqual(len(self.requests), 1)

    def test_error_of_another_server_is_retried(self):
        json_error = {"error": {"code": 404, "message": "Not Found"}}
        for reply in ((404, b"<h1>Not Found</h1>"), (200, b"<h1>App</h1>"), (404, json_error)):
            self.replies = [reply, create_batch_reply(202)]
            self.assertEqual(self.run_neroli("submit", PARKING).stdout, JOB_ID + "\n")

    def test_success_of_another_server_is_retried(self):
        batch = create_batch_reply(202)[1]
        job = batch["entries"][0]["job"]
        foreign_bodies = [
            {"status": "ok", "jobs": [], "records": []},
            {"entries": [{"status": "ok"}], "id": "cd" * 32, "name": "app", "state": "up"},
        ]
        for arguments, body in (
            (("submit", PARKING), batch),
            (("status", JOB_ID, "--json"), job),
            (("jobs", "--json"), {"jobs": [job], "next_cursor": None}),
            (("export", "backup"), {"records": [create_record_line(1)], "next_cursor": None}),
            (("import", "backup"), {"imported_count": 1}),
        ):
            with self.subTest(command=arguments[0]):
                self.replies = [(200, reply) for reply in (*foreign_bodies, body)]
                self.run_neroli(*arguments, expected_status=int(arguments[0] == "status"))
                self.assertEqual(self.replies, [])

    def test_bad_request_without_an_error_body_is_final_only_from_most_nodes(self):
        for status in (400, 413):
            self.replies = [(status, b"<h1>Error</h1>"), create_batch_reply(202)]
            self.assertEqual(self.run_neroli("submit", PARKING).stdout, JOB_ID + "\n")
            self.replies = [(status, b"<h1>Error</h1>")] * 2
            self.run_neroli("submit", PARKING, expected_status=2)

    def test_node_whose_reply_is_too_slow_is_left(self):
        self.chunk_delay_seconds = 1.5
        status, reply = create_batch_reply(202)
        self.replies = [(status, reply | {"padding": " " * 8 * CHUNK_SIZE}), (status, reply)]
        self.run_neroli("submit", PARKING)
        self.assertEqual(self.replies, [])

    def test_reply_that_keeps_arriving_has_no_timeout(self):
        self.chunk_delay_seconds = 0.25
        status, reply = create_batch_reply(202)
        self.replies = [(status, reply | {"padding": " " * 28 * CHUNK_SIZE})]
        self.assertEqual(self.run_neroli("submit", PARKING, "--timeout", 1).stdout, JOB_ID + "\n")

    def test_token_is_wrong_only_if_most_nodes_refuse_it(self):
        for status in (401, 421):
            self.replies = [(status, ERROR), (503, ERROR), create_batch_reply(202)]
            self.run_neroli("submit", PARKING)
            self.replies = [(status, ERROR), (status, ERROR), create_batch_reply(202)]
            self.assertIn("scripted", self.run_neroli("submit", PARKING, expected_status=2).stderr)

    def test_node_of_an_earlier_release_that_lacks_the_route_is_skipped(self):
        no_route = 404, {"error": {"code": "not_found", "message": 'no route for "POST" "/v1"'}}
        _, reply = create_batch_reply(200)
        deletion = 200, reply | {"unconfirmed_nodes": [], "unconfirmed_workers": []}
        self.replies = [no_route, deletion]
        self.run_neroli("delete", JOB_ID)
        self.replies = [no_route, no_route, deletion]
        self.assertIn("no route", self.run_neroli("delete", JOB_ID, expected_status=2).stderr)

    def test_slow_failures_of_entries_do_not_skip_the_last_node(self):
        self.delay_seconds = 1.2
        self.replies = [create_batch_reply(503)] * 2 + [create_batch_reply(202)]
        self.run_neroli("submit", PARKING, "--timeout", 1)

    def test_nodes_without_a_reply_count_toward_the_pass_of_failed_entries(self):
        self.replies = [(None, None), (None, None), create_batch_reply(503)] * 3
        self.run_neroli("submit", PARKING, "--timeout", 0, expected_status=3)
        self.assertEqual(len(self.requests), 6)

    def test_one_remaining_node_of_hundreds_is_found(self):
        self.run_neroli("cluster", "init", "--dir", "wide", "--local", 300)
        config = self.directory / "wide" / "cluster.toml"
        address = f'http_address = "127.0.0.1:{self.start_mock_node()}"'
        config.write_text(re.sub(r"http_address = .*", address, config.read_text(), count=1))
        for _ in range(3):
            self.replies = [create_batch_reply(202)]
            self.run_neroli("submit", PARKING, "--config", config, "--timeout", 0)

    def test_attempt_of_generate_is_repeated_if_its_connection_is_lost_silently(self):
        version = self.run_neroli("--version").stdout.split()[1]
        test_end = threading.Event()
        self.addCleanup(test_end.set)
        cluster = {"cluster_id": "1", "version": version}
        self.replies = [(200, cluster), (None, test_end), (400, ERROR)]
        config = self.environment["NEROLI_CONFIG"]
        self.run_neroli("generate", "--config", config, "--threads", 1, expected_status=2)
        self.assertEqual(self.paths.count("/v1/generate"), 2)

    def test_pause_of_the_client_is_no_outage(self):
        self.delay_seconds = 0.5
        self.replies = [(503, ERROR)] * 3 + [create_batch_reply(202)]
        command = [BINARY, "submit", PARKING, "--timeout", "10"]
        with subprocess.Popen(command, env=self.environment, stdout=subprocess.DEVNULL) as process:
            wait_until(lambda: self.requests, "the client has sent a request")
            process.send_signal(signal.SIGSTOP)
            time.sleep(11)
            process.send_signal(signal.SIGCONT)
        self.assertEqual(process.returncode, 0)

    def test_size_of_an_import_does_not_extend_the_retries(self):
        lines = [create_record_line(index) for index in range(1, 8)]
        backup = self.write_file("backup", json.dumps({"neroli_backup": 1, "records": lines}))
        self.run_neroli("import", backup, "--timeout", 1, expected_status=3)
        # The backoff starts at 2 ms and doubles, so 1 s allows 10 passes over the 3 nodes.
        self.assertLessEqual(len(self.requests), 30)

    def test_cancellation_refuses_an_empty_list_of_states(self):
        process = self.run_neroli("cancel", "--state", ",", "--timeout", 1, expected_status=2)
        self.assertIn("names no state", process.stderr)

    def test_export_replaces_no_file_of_the_cluster(self):
        for name in ("cluster.toml", "token", "secret", "launch.json"):
            self.replies = [(200, {"records": [create_record_line(1)], "next_cursor": None})]
            content = (self.directory / "mock" / name).read_bytes()
            self.run_neroli("export", f"mock/{name}", expected_status=2)
            self.assertEqual((self.directory / "mock" / name).read_bytes(), content)

    def test_cancellation_of_a_tag_includes_its_duplicate_checks(self):
        pages = [[{"id": job_id, "name": "mock", "state": "running"}] for job_id in ("aa", "bb")]
        self.replies = [(200, {"jobs": jobs, "next_cursor": None}) for jobs in pages]
        self.replies.append(create_batch_reply(200, 200, state="cancelled"))
        self.run_neroli("cancel", "--tag", "spring")
        self.assertRegex(" ".join(self.paths), "tag=duplicate-check-.* .*tag=spring")
        self.assertEqual(self.requests[2][2], {"ids": ["aa", "bb"]})

    def test_cancellation_retries_unresolved_entries(self):
        self.replies = [
            create_batch_reply(200, 503, state="cancelled"),
            create_batch_reply(200, state="cancelled"),
        ]
        self.run_neroli("cancel", "aa", "bb")
        self.assertEqual(self.requests[1][2], {"ids": ["bb"]})

    def test_batch_that_is_refused_whole_is_split(self):
        error = {"code": "unavailable", "message": "scripted", "required_memory_bytes": 25 << 20}
        memory_error = {"error": error}
        for refusal in (create_batch_reply(429, 429), (413, ERROR), (503, memory_error)):
            self.requests.clear()
            self.replies = [refusal, create_batch_reply(202), create_batch_reply(202)]
            self.run_neroli("submit", PARKING, PARKING, "--timeout", 1)
            self.assertEqual([len(body["entries"]) for _, _, body in self.requests], [2, 1, 1])

    def test_job_that_no_node_can_report_fails_only_its_entry(self):
        error = {"code": "insufficient_memory", "message": "scripted size"}
        refusal = {"status": 503, "error": error}
        [ended] = create_batch_reply(200, state="cancelled")[1]["entries"]
        for first_replies in ([], [create_batch_reply(202, 202)]):
            self.replies = [*first_replies, (200, {"entries": [refusal, ended]})]
            self.replies += [(200, {"entries": [refusal]})] * 2
            config = ("--config", self.environment["NEROLI_CONFIG"])
            rows = self.run_json("solve", PARKING, PARKING, *config, expected_status=3)
            self.assertEqual([row["state"] for row in rows], ["unknown", "cancelled"])
            self.assertEqual((rows[0]["error"], self.replies), ("scripted size", []))

    def test_polling_reuses_the_connection(self):
        self.replies = [create_batch_reply(200)] * 3 + [create_batch_reply(200, state="cancelled")]
        config = self.environment["NEROLI_CONFIG"]
        self.run_neroli("solve", PARKING, "--config", config, expected_status=1)
        self.assertEqual(len(self.requests), 4)
        self.assertEqual(len({client_address for _, client_address, _ in self.requests}), 1)


if __name__ == "__main__":
    run_tests()
