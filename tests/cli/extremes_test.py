"""Runs extreme puzzles with every option, and bounds their memory and their work after a stop.

$NEROLI_SEEDS selects other seeds, such as 100:500.
"""

import contextlib
import http.client
import itertools
import json
import operator
import os
import random
import time
import tomllib
from pathlib import Path

from extreme_puzzles import (
    PUZZLE_FACTORIES,
    create_blocked_lot,
    create_independent_cars,
    create_lanes,
    create_paired_lot,
    create_ring,
)
from support import HUARONG_DAO, CommandTest, find_processes, read_peak_mebibytes, run_tests

MEMORY_MEBIBYTES = 256
THREAD_COUNT = 2
OPTIONS = (
    (),
    ("--solution-only",),
    ("--solution-only", "--method", "bounded"),
    ("--analyze",),
    ("--hardest-start",),
    ("--max-positions", 10**15),
    ("--representation", "positions", "--analyze"),
    ("--representation", "labels", "--hardest-start"),
    ("--representation", "matrices"),
)
CASES = tuple(itertools.product(OPTIONS, PUZZLE_FACTORIES))
# Processor time, unlike real time, does not depend on the machine's load.
MAX_CPU_SECONDS_AFTER_STOP = 5


def read_stat_fields(path):
    return path.read_text().rsplit(")", 1)[1].split()


def read_cpu_ticks(process_id):
    return sum(map(int, read_stat_fields(Path(f"/proc/{process_id}/stat"))[11:13]))


def has_running_thread(process_id):
    for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
        with contextlib.suppress(OSError):  # The thread has exited.
            if read_stat_fields(path)[0] == "R":
                return True
    return False


class ExtremesTest(CommandTest):
    def start_nodes(self, node_count=1, memory_mebibytes=None):
        memory = f"{memory_mebibytes or MEMORY_MEBIBYTES}MiB"
        resources = ("--threads", THREAD_COUNT, "--memory", memory)
        self.config = self.start_cluster("cluster", node_count, resources)
        self.environment["NEROLI_CONFIG"] = str(self.config)
        self.process_ids = find_processes(self.config.parent)
        self.assertEqual(len(self.process_ids), node_count)

    def send_request(self, path, body=None):
        address = tomllib.loads(self.config.read_text())["nodes"][0]["http_address"]
        token = (self.config.parent / "token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
            return json.load(connection.getresponse())

    def write_puzzle(self, definition):
        return self.write_file("puzzle.json", json.dumps(definition))

    def read_cpu_seconds(self):
        """Returns the greatest processor time of a node since reset_cpu_seconds."""
        ticks = map(read_cpu_ticks, self.process_ids)
        return max(map(operator.sub, ticks, self.initial_ticks)) / os.sysconf("SC_CLK_TCK")

    def reset_cpu_seconds(self):
        self.initial_ticks = [read_cpu_ticks(process_id) for process_id in self.process_ids]

    def are_nodes_idle(self):
        for _ in range(5):
            time.sleep(0.02)
            if any(map(has_running_thread, self.process_ids)):
                return False
        return True

    def assert_peak_memory(self, max_mebibytes):
        self.assertLessEqual(max(map(read_peak_mebibytes, self.process_ids)), max_mebibytes)

    def assert_work_ends(self):
        self.reset_cpu_seconds()
        while not self.are_nodes_idle():
            self.assertLess(self.read_cpu_seconds(), MAX_CPU_SECONDS_AFTER_STOP)

    def run_case(self, seed):
        generator = random.Random(seed)
        options, create_puzzle = CASES[seed % len(CASES)]
        puzzle = self.write_puzzle(create_puzzle(generator))
        seconds = round(generator.uniform(0.1, 1.5), 2)
        is_cancelled = generator.random() < 0.5
        print(f"seed={seed}: {create_puzzle.__name__} {options}", flush=True)
        limit = () if is_cancelled else ("--max-seconds", seconds)
        self.reset_cpu_seconds()
        [job] = self.run_json("submit", puzzle, "--force", *options, *limit, expected_status=None)
        end_cpu_seconds = seconds * THREAD_COUNT
        while job["state"] in ("queued", "running"):
            if is_cancelled and self.read_cpu_seconds() >= end_cpu_seconds:
                self.run_neroli("cancel", job["id"], expected_status=None)
            self.assertLess(self.read_cpu_seconds(), end_cpu_seconds + MAX_CPU_SECONDS_AFTER_STOP)
            time.sleep(0.05)
            job = self.get_job(job["id"])
        self.assert_work_ends()
        self.assert_peak_memory(MEMORY_MEBIBYTES)

    def test_extreme_jobs_keep_the_memory_limit_and_stop(self):
        self.start_nodes()
        first_seed, end_seed = os.environ.get("NEROLI_SEEDS", f"0:{len(CASES)}").split(":")
        for seed in range(int(first_seed), int(end_seed)):
            self.run_case(seed)
        self.assert_expected_result(
            HUARONG_DAO, self.run_json("solve", "--config", self.config, HUARONG_DAO)[0]["result"]
        )

    def assert_labels_equal_positions(self, definition, *options):
        puzzle = self.write_puzzle(definition)
        labels, positions = (
            self.run_json(
                "solve",
                "--config",
                self.config,
                puzzle,
                "--force",
                "--representation",
                kind,
                *options,
            )[0]
            for kind in ("labels", "positions")
        )
        for field in ("result", "hardest_start"):
            self.assertEqual(labels.get(field), positions.get(field))

    def test_labels_count_overlapping_goals(self):
        self.start_nodes()
        for seed, goal_sizes in enumerate([(1,), (2,), (6,), (1, 2, 6)]):
            lot = create_independent_cars(random.Random(seed), 22, 3, goal_sizes)
            self.assert_labels_equal_positions(lot)

    def test_labels_find_the_hardest_start_of_long_lanes(self):
        self.start_nodes()
        lot = create_lanes(random.Random(1), 2, 3, 0, 64)
        self.assert_labels_equal_positions(lot, "--hardest-start")

    def test_analysis_of_too_many_optimal_goals_fails_with_its_cause(self):
        self.start_nodes()
        puzzle = self.write_puzzle(create_blocked_lot(7, 19))
        [job] = self.run_json(
            "solve", "--config", self.config, puzzle, "--analyze", expected_status=1
        )
        self.assertIn(f"end in {17**7} or more goal positions", job["error"])

    def test_analysis_of_many_classes_keeps_the_memory_limit(self):
        self.start_nodes(memory_mebibytes=64)
        puzzle = self.write_puzzle(create_paired_lot(3, 1))
        [job] = self.run_json(
            "solve",
            "--config",
            self.config,
            puzzle,
            "--analyze",
            "--max-seconds",
            2,
            expected_status=1,
        )
        self.assertIn("max_seconds", job["error"])
        self.assert_peak_memory(64)

    def test_generation_with_wide_keys_keeps_the_memory_limit(self):
        self.start_nodes()
        status = self.send_request("/v1/cluster")
        [entry] = self.send_request("/v1/check", create_ring())["entries"]
        attempt = {
            "version": status["version"],
            "seed": 1,
            "design": entry["puzzle"]["canonical_form"],
            "max_positions": 2_000_000,
            "max_work": 1,
        }
        self.assertIn("cards", self.send_request("/v1/generate", attempt))
        self.assert_peak_memory(MEMORY_MEBIBYTES)


if __name__ == "__main__":
    run_tests()
