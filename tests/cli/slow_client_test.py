"""Clients behind a slow link, a blocked output or a full disk. Each test waits for a timeout."""

import json
import subprocess
import time

from failover_test import MockClusterCase, create_batch_reply, create_record_line
from support import BINARY, PARKING, CommandTest, run_tests, wait_until

WAIT_RETRY_TIMEOUT_SECONDS = 120


class SlowLinkTest(MockClusterCase):
    def test_import_waits_for_its_upload_and_sends_small_requests(self):
        self.delay_seconds = 5  # 512 KiB at 0.8 Mbit/s.
        self.replies = [(200, {"imported_count": 8})] * 100
        lines = [create_record_line(index) for index in range(1, 33)]
        backup = self.write_file("backup.json", json.dumps({"neroli_backup": 1, "records": lines}))
        self.run_neroli("import", backup)
        batches = [body["records"] for _, _, body in self.requests]
        self.assertEqual(sum(map(len, batches)), len(lines), "no request is repeated")
        self.assertLessEqual(max(map(len, batches)), 8)

    def test_slow_replies_are_read_if_no_node_is_faster(self):
        self.chunk_size, self.chunk_delay_seconds = 4096, 0.25
        padding = {"padding": " " * 28 * self.chunk_size}
        replies = [create_batch_reply(503)] * 4 + [create_batch_reply(202)]
        self.replies = [(status, reply | padding) for status, reply in replies]
        self.run_neroli("submit", PARKING, "--timeout", 1)
        self.assertEqual(len(self.requests), 5, "only the first pass abandons replies")

    def test_upload_that_keeps_advancing_has_no_timeout(self):
        self.chunk_size, self.read_delay_seconds = 4096, 0.06  # The request takes over 16 s.
        self.replies = [create_batch_reply(*[202] * 1000)] * 100
        row = json.dumps({"name": "n" * 1000, "start": ["A.", ".."]})
        self.run_neroli("submit", self.write_file("pack.jsonl", "\n".join([row] * 1000)))

    def test_replies_that_stall_are_an_outage(self):
        self.chunk_delay_seconds = 10
        self.replies = [create_batch_reply(202)] * 100
        self.run_neroli("submit", PARKING, "--timeout", 1, expected_status=3)


class LongOutageTest(MockClusterCase):
    def test_solve_prints_every_accepted_job_when_it_gives_up(self):
        _, submitted = create_batch_reply(202)
        submitted["entries"] += create_batch_reply(202, state="cancelled")[1]["entries"]
        self.replies = [(200, submitted)]
        config = self.environment["NEROLI_CONFIG"]
        rows = self.run_json("solve", PARKING, PARKING, "--config", config, expected_status=3)
        self.assertEqual([row["state"] for row in rows], ["queued", "cancelled"])


class BlockedOutputTest(MockClusterCase):
    def test_time_behind_a_pager_is_no_outage(self):
        _, submitted = create_batch_reply(202, state="cancelled")
        submitted["entries"][0]["job"]["name"] = "n" * (4 << 20)  # More than a pipe holds.
        submitted["entries"] += create_batch_reply(202)[1]["entries"]
        ended = create_batch_reply(200, state="cancelled")
        self.replies = [(200, submitted), *[create_batch_reply(503)] * 3, ended]
        command = [
            BINARY,
            "solve",
            PARKING,
            PARKING,
            "--json",
            "--config",
            self.environment["NEROLI_CONFIG"],
        ]
        with subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE) as process:
            wait_until(lambda: self.requests, "the client has submitted")
            process.stdout.peek(1)
            time.sleep(WAIT_RETRY_TIMEOUT_SECONDS + 3)
            rows = list(map(json.loads, process.stdout))
        self.assertEqual([row["state"] for row in rows], ["cancelled"] * 2)


class FullDirectoryTest(CommandTest):
    def test_solve_ends_if_its_job_store_fills_the_temporary_directory(self):
        # The mount is private. It covers /var/tmp, which `solve` prefers to a TMPDIR in memory.
        script = 'mount -n -t tmpfs -o size=2m none /var/tmp && TMPDIR=/var/tmp exec "$@"'
        prefix = ("unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, "sh")
        if self.run_program(*prefix, BINARY, "--version", expected_status=None).returncode != 0:
            self.skipTest("cannot mount /var/tmp in a private namespace")
        row = json.dumps({"name": "n" * 1000, "start": ["A.", ".."]})
        self.write_file("pack.jsonl", "\n".join([row] * 3000))
        command = (BINARY, "solve", "pack.jsonl", "--csv", "--threads", 1)
        errors = self.run_program(*prefix, *command, expected_status=3).stderr
        self.assertIn("the cluster is unavailable", errors)


if __name__ == "__main__":
    run_tests()
