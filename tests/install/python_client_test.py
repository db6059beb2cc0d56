"""Installs the Python client with pip, and uses it on a real cluster."""

import importlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import typing
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import yaml
from support import BINARY, HUARONG_DAO, LARGE_PUZZLE, PARKING, REPOSITORY, CommandTest, run_tests

SMALL_PUZZLE = {"start": "AB.\n...", "goal": "...\n..A"}
neroli = None


def setUpModule():  # noqa: N802
    global neroli
    directory = Path(unittest.enterModuleContext(tempfile.TemporaryDirectory()))
    source = shutil.copytree(REPOSITORY / "clients/python", directory / "source")
    options = ["--quiet", "--no-index", "--no-build-isolation", "--target", directory / "site"]
    subprocess.run([sys.executable, "-m", "pip", "install", *options, source], check=True)
    sys.path.insert(0, str(directory / "site"))
    neroli = importlib.import_module("neroli")


class PackageTest(unittest.TestCase):
    def test_types_name_only_documented_fields(self):
        self.assertTrue((Path(neroli.__file__).parent / "py.typed").is_file())
        document = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())
        for reply_type in (neroli.Job, neroli.Result, neroli.Move):
            schema = document["components"]["schemas"][reply_type.__name__]
            fields = typing.get_type_hints(reply_type).keys()
            self.assertLessEqual(fields, schema["properties"].keys())
            self.assertEqual(reply_type.__required_keys__, set(schema["required"]))


class ClientTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.config = self.start_cluster("main", 3)
        self.client = neroli.Client.from_config(self.config)

    def signal_node(self, node_id, signal_number):
        os.kill(int((self.config.parent / f"node-{node_id}.pid").read_text()), signal_number)

    def assert_refused(self, status, function, *arguments, **options):
        with self.assertRaises(neroli.RequestError) as context:
            function(*arguments, **options)
        self.assertEqual(context.exception.status, status, context.exception)

    def test_solves_a_file_a_text_and_a_mapping(self):
        for path, puzzle in ((HUARONG_DAO, HUARONG_DAO), (PARKING, PARKING.read_text())):
            job = self.client.wait_for_job(self.client.submit_job(puzzle)["id"])
            self.assert_expected_result(path, job["result"])
        job = self.client.submit_job(SMALL_PUZZLE, solution_only=True, name="a&b=ü", tag=None)
        job = self.client.wait_for_job(job["id"][:12])
        self.assertEqual((job["name"], job["result"]["reachable_positions"]), ("a&b=ü", None))

    def test_file_name_gives_the_name_and_the_size_of_a_car_list(self):
        path = REPOSITORY / "examples/ferry-6x6.csv"
        job = self.client.submit_job(path, wait=60)
        [expected] = self.run_json("solve", path)
        self.assertEqual((job["name"], job["result"]), (expected["name"], expected["result"]))
        job = self.client.submit_job(path, wait=60, name="Larger than the 5x5")
        self.assertEqual((job["name"], job["result"]), ("Larger than the 5x5", expected["result"]))

    def test_key_selects_the_job_and_a_list_has_all_pages(self):
        def submit_job(index):
            key = f"karte-ü-{index % 7}"
            return self.client.submit_job(SMALL_PUZZLE, idempotency_key=key, tag="pack")["id"]

        with ThreadPoolExecutor(4) as executor:
            job_ids = set(executor.map(submit_job, range(21)))
        self.assertEqual(len(job_ids), 7)
        self.assertNotIn(self.client.submit_job(SMALL_PUZZLE)["id"], job_ids)
        listed_ids = [job["id"] for job in self.client.list_jobs(tag="pack", limit=2)]
        self.assertCountEqual(listed_ids, job_ids)

    def test_sorted_lists_have_each_job_once_although_their_cursors_expire(self):
        self.run_neroli("solve", *[PARKING] * 1000, "--config", self.config)
        self.client.submit_job(PARKING, max_positions=1, wait=60)
        expected_ids = {job["id"] for job in self.client.list_jobs()}
        jobs = self.client.list_jobs(sort="optimal_moves")
        first_job = next(jobs)
        command = [BINARY, "jobs", "--sort=optimal_moves", "--limit=0", "--json"]
        process = self.enterContext(
            subprocess.Popen([*command, "--config", self.config], stdout=subprocess.PIPE)
        )
        # The first page exceeds the pipe's capacity, so the process blocks before the second.
        process.stdout.peek(1)
        expected_ids.add(self.client.submit_job(PARKING, max_positions=1, wait=60)["id"])
        self.run_cluster("down")
        self.run_cluster("up")
        self.assertCountEqual([job["id"] for job in (first_job, *jobs)], expected_ids)
        self.assertCountEqual([json.loads(line)["id"] for line in process.stdout], expected_ids)
        self.assertEqual(process.wait(), 0)

    def test_cancels_and_deletes(self):
        job_id = self.client.submit_job(LARGE_PUZZLE)["id"]
        self.assertRaises(TimeoutError, self.client.wait_for_job, job_id, timeout=0.2)
        self.assertEqual(self.client.cancel_job(job_id)["state"], "cancelled")
        self.assertEqual(self.client.wait_for_job(job_id)["state"], "cancelled")
        deletion = self.client.delete_job(job_id)
        self.assertEqual(deletion.keys(), neroli.Deletion.__required_keys__)
        self.assertEqual((deletion["id"], deletion["unconfirmed_nodes"]), (job_id, []))
        self.assert_refused(410, self.client.get_job, job_id)

    def test_submission_waits_longer_than_the_response_timeout(self):
        client = neroli.Client.from_config(self.config, retry_timeout=0)
        job = client.submit_job(LARGE_PUZZLE, wait=3.5)
        self.assertIn(job["state"], ("queued", "running"))

    def test_timeout_of_a_wait_applies_without_a_majority(self):
        job_id = self.client.submit_job(SMALL_PUZZLE)["id"]
        self.run_cluster("down")
        self.assertRaises(TimeoutError, self.client.wait_for_job, job_id, timeout=0)

    def test_reports_refusals(self):
        self.assert_refused(400, self.client.submit_job, "start = 3")
        self.assert_refused(400, self.client.submit_job, SMALL_PUZZLE, colour="red")
        self.assert_refused(404, self.client.get_job, "f" * 64)
        self.assert_refused(401, neroli.Client.from_config(self.config, token="x").get_job, "ff")
        self.assertRaises(ValueError, self.client.get_job, "../cluster")

    def test_fails_over_from_each_paused_node(self):
        job_ids = []
        for node_id in range(3):
            self.signal_node(node_id, signal.SIGSTOP)
            try:
                job = self.client.submit_job(HUARONG_DAO, force=True)
                job = self.client.wait_for_job(job["id"])
            finally:
                self.signal_node(node_id, signal.SIGCONT)
            self.assert_expected_result(HUARONG_DAO, job["result"])
            job_ids.append(job["id"])
        self.assertCountEqual([job["id"] for job in self.client.list_jobs()], job_ids)

    def test_finds_one_remaining_node_of_hundreds(self):
        [port, *_] = re.findall(r'http_address = ".*:(\d+)"', self.config.read_text())
        # The node listens only on the first of these hosts.
        addresses = [f"127.0.{index}.1:{port}" for index in range(250)]
        token = (self.config.parent / "token").read_text().strip()
        for _ in range(3):
            self.assertEqual([*neroli.Client(addresses, token, retry_timeout=0).list_jobs()], [])

    def test_submission_without_a_majority_is_repeated_with_its_key(self):
        self.run_cluster("down", "--id", "1,2")
        with self.assertRaises(neroli.UnavailableError) as context:
            neroli.Client.from_config(self.config, retry_timeout=0).submit_job(SMALL_PUZZLE)
        self.run_cluster("up")
        key = context.exception.idempotency_key
        job = self.client.submit_job(SMALL_PUZZLE, idempotency_key=key)
        self.assertEqual([listed["id"] for listed in self.client.list_jobs()], [job["id"]])


if __name__ == "__main__":
    run_tests()
