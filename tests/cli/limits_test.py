"""Tests that nodes keep their limits of memory, disk and positions for any puzzle."""

import json
import random
import re
import resource
import tempfile
from pathlib import Path

from support import (
    BINARY,
    HUARONG_DAO,
    LARGE_PUZZLE,
    CommandTest,
    find_processes,
    read_peak_mebibytes,
    run_tests,
    wait_until,
)

MEMORY_MEBIBYTES = 64
RESOURCES = ("--threads", 2, "--memory", f"{MEMORY_MEBIBYTES}MiB")


class LimitsTest(CommandTest):
    def write_open_board(self, size, piece_count, metric="piece"):
        """Returns the path of a square board with distinct one-cell pieces on random cells."""
        cells = [f"p{index}" if index < piece_count else "." for index in range(size * size)]
        random.Random(1).shuffle(cells)
        start = "\n".join(" ".join(cells[row * size : (row + 1) * size]) for row in range(size))
        definition = {"metric": metric, "distinct": True, "start": start}
        return self.write_file(f"open-{size}-{piece_count}.json", json.dumps(definition))

    def start_nodes(self, node_count):
        self.config = self.start_cluster("cluster", node_count, RESOURCES)
        self.environment["NEROLI_CONFIG"] = str(self.config)
        self.process_ids = find_processes(self.config.parent)
        self.assertEqual(len(self.process_ids), node_count)

    def has_position_files(self):
        return any(self.config.parent.glob("node-*/positions/*"))

    def solve_on_nodes(self, *arguments, expected_status=0):
        """`solve` ignores NEROLI_CONFIG."""
        [job] = self.run_json(
            "solve", *arguments, "--config", self.config, expected_status=expected_status
        )
        return job

    def assert_exceeds_max_positions(self, puzzle, max_positions):
        job = self.solve_on_nodes(puzzle, "--max-positions", max_positions, expected_status=1)
        self.assertIn(f"max_positions={max_positions}", job["error"])

    def assert_peak_memory_within_limit(self):
        for process_id in self.process_ids:
            self.assertLessEqual(read_peak_mebibytes(process_id), MEMORY_MEBIBYTES)

    def test_max_positions_ends_a_depth_of_any_width(self):
        self.start_nodes(1)
        for size, piece_count, max_positions in [
            (8, 12, 5_000_000),
            (32, 4, 10_000),
            (32, 255, 300_000),
            (8, 63, 2_000_000),
        ]:
            with self.subTest(size=size, piece_count=piece_count):
                puzzle = self.write_open_board(size, piece_count)
                self.assert_exceeds_max_positions(puzzle, max_positions)
                self.assert_peak_memory_within_limit()

    def test_max_positions_counts_only_distinct_positions(self):
        self.start_nodes(1)
        puzzle = self.write_open_board(12, 2)
        job = self.solve_on_nodes(puzzle, "--max-positions", 144 * 143)
        self.assertEqual(job["result"]["reachable_positions"], 144 * 143)
        self.assert_exceeds_max_positions(puzzle, 144 * 143 - 1)

    def test_long_tasks_admit_a_small_job_and_end_on_cancellation(self):
        self.start_nodes(1)
        puzzles = [self.write_open_board(32, piece_count) for piece_count in (255, 254, 8)]
        jobs = [self.run_json("submit", puzzle)[0] for puzzle in puzzles]
        wait_until(self.has_position_files, "the searches spill")
        self.assert_expected_result(HUARONG_DAO, self.solve_on_nodes(HUARONG_DAO)["result"])
        for job in jobs:
            self.run_neroli("cancel", job["id"])
        wait_until(lambda: not self.has_position_files(), "the tasks have released their runs")
        self.assert_peak_memory_within_limit()

    def test_searches_wait_for_the_memory_of_large_puzzles(self):
        self.start_nodes(1)
        puzzles = [self.write_open_board(32, count, "push") for count in range(224, 218, -1)]
        job_ids = [self.run_json("submit", puzzle)[0]["id"] for puzzle in puzzles]
        self.wait_until_running(job_ids[0])
        states = [self.get_job(job_id)["state"] for job_id in job_ids]
        self.assertEqual(states, ["running"] + ["queued"] * 5)
        for job_id in job_ids:
            self.wait_until_running(job_id)
            self.run_neroli("cancel", job_id)
        self.assert_peak_memory_within_limit()

    def test_many_large_jobs_share_the_memory(self):
        self.start_nodes(1)
        puzzle = self.write_open_board(5, 24, "step")
        for _ in range(40):
            self.run_neroli("submit", puzzle, "--force", "--max-positions", 1_000_000)
        self.assert_exceeds_max_positions(puzzle, 2_000_000)
        self.assert_peak_memory_within_limit()

    def test_full_disks_do_not_move_positions_to_memory(self):
        self.start_nodes(3)
        [job] = self.run_json("submit", self.write_open_board(5, 24, "step"))
        [driver_process_id] = find_processes(self.config.parent / f"node-{job['driver_id']}")
        resource.prlimit(driver_process_id, resource.RLIMIT_FSIZE, (4 << 20, 4 << 20))

        def has_passed_driver_capacity():
            current_job = self.get_job(job["id"])
            return current_job.get("progress", {}).get("positions_so_far", 0) > 20_000_000

        wait_until(has_passed_driver_capacity, "the other nodes have continued the search")
        self.assert_peak_memory_within_limit()

    def test_spills_to_a_disk_if_tmpdir_is_in_memory(self):
        self.environment["TMPDIR"] = self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))
        [job] = self.run_json(
            "solve",
            self.write_open_board(5, 24, "step"),
            *("--max-positions", 12_000_000, *RESOURCES),
            expected_status=1,
        )
        self.assertIn("max_positions", job["error"])

    def test_job_that_cannot_fit_warns_with_the_capacity_that_it_needs(self):
        resources = ("--threads", 1, "--memory", "256MiB", "--disk", "256MiB")
        self.environment["NEROLI_CONFIG"] = str(self.start_cluster("cluster", 1, resources))
        [job] = self.run_json("submit", LARGE_PUZZLE)

        def has_warning():
            job.update(self.get_job(job["id"]))
            return "capacity_warning" in job.get("progress", {})

        wait_until(has_warning, "the job warns")
        self.assertEqual(job["state"], "running")
        self.assertRegex(job["progress"]["capacity_warning"], r"about [\d.]+ [GM]iB .* 256.0 MiB;")
        [forecast] = self.run_json("check", LARGE_PUZZLE)
        for estimates in (job["progress"], forecast):
            self.assertGreater(estimates["estimated_memory_bytes"], 256 << 20)
            self.assertGreater(estimates["estimated_disk_bytes"], 256 << 20)

    def test_refused_allocation_ends_the_search_but_not_the_node(self):
        resources = ("--threads", 2, "--memory", "2GiB")
        config = self.start_cluster("cluster", 1, resources)
        [process_id] = find_processes(config.parent)
        self.run_json("solve", HUARONG_DAO, "--config", config)
        status = Path(f"/proc/{process_id}/status").read_text()
        limit_bytes = (int(re.search(r"VmData:\s*(\d+)", status)[1]) << 10) + (10 << 20)
        resource.prlimit(process_id, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))

        puzzle = self.write_open_board(5, 24, "step")
        [job] = self.run_json("solve", puzzle, "--config", config, expected_status=1)
        self.assertIn("refused an allocation", job["error"])
        self.assertEqual(find_processes(config.parent), [process_id])

        def can_search():
            arguments = ("solve", HUARONG_DAO, "--force", "--config", config)
            return self.run_neroli(*arguments, expected_status=None).returncode == 0

        wait_until(can_search, "the node runs searches again")

    def test_fits_the_address_space_limit(self):
        process = self.run_program(
            *("prlimit", f"--as={300 << 20}", BINARY, "solve"),
            *(self.write_open_board(5, 24, "step"), "--max-positions", 30_000_000, "--json"),
            expected_status=1,
        )
        self.assertIn("max_positions", json.loads(process.stdout)["error"])


if __name__ == "__main__":
    run_tests()
