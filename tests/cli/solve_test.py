"""`neroli solve` on a temporary cluster."""

import csv
import json
import os
import pty
import re
import select
import shutil
import signal
import subprocess

from support import (
    BINARY,
    HUARONG_DAO,
    LARGE_PUZZLE,
    NODE_RESOURCES,
    PARKING,
    TIMEOUT_SECONDS,
    WORKLOADS,
    CommandTest,
    find_processes,
    run_tests,
    wait_until,
)

ONE_MOVE_ROW = "............AA......................"
TWO_MOVE_ROW = "..........B.AA..B..................."


class MemoryTest(CommandTest):
    def write_board(self, piece_count, metric):
        """Writes a 16x16 puzzle with distinct one-cell pieces, and returns its path."""
        cells = [f"p{index}" for index in range(piece_count)] + ["."] * (256 - piece_count)
        rows = [" ".join(cells[start : start + 16]) for start in range(0, 256, 16)]
        puzzle = {"start": "\n".join(rows), "metric": metric, "distinct": True}
        return self.write_file("board.json", json.dumps(puzzle))

    def assert_stops_within_memory(self, path, max_positions, memory_mebibytes):
        options = ["--max-positions", str(max_positions), "--memory", f"{memory_mebibytes}MiB"]
        with subprocess.Popen(
            [BINARY, "solve", path, "--threads", "1", *options], stderr=subprocess.PIPE, text=True
        ) as process:
            self.assertIn("more than max_positions", process.stderr.read())
            peak_kibibytes = os.wait4(process.pid, 0)[2].ru_maxrss
        self.assertLess(peak_kibibytes, memory_mebibytes << 10)

    def test_wide_keys_stay_within_the_memory_limit(self):
        self.assert_stops_within_memory(self.write_board(255, "step"), 300_000, 128)

    def test_many_moves_stay_within_the_memory_limit(self):
        self.assert_stops_within_memory(self.write_board(3, "piece"), 100_000, 64)

    def test_concurrent_jobs_share_the_memory_limit(self):
        paths = [self.write_board(2, "piece")] * 12
        for thread_count in (1, 8):
            jobs = self.run_json(
                "solve", *paths, "--force", "--threads", thread_count, "--memory", "64MiB"
            )
            peaks = [job["statistics"]["peak_node_memory_bytes"] for job in jobs]
            self.assertLess(max(peaks), 64 << 20, f"thread_count={thread_count}")

    def test_many_moves_give_the_exact_histogram(self):
        path = self.write_board(2, "piece")
        [job] = self.run_json("solve", path, "--threads", 2, "--memory", "64MiB")
        # Only the exchange of the two pieces needs a third move.
        expected_histogram = [1, 2 * 254, 256 * 255 - 2 * 254 - 2, 1]
        self.assertEqual(job["result"]["depth_histogram"], expected_histogram)


def create_bottleneck_puzzle(corridor_length, free_width):
    """The goal lies just behind a door that forced moves open, beside an independent 15-puzzle."""
    width = corridor_length + 3
    start = [["#"] * (width - free_width) + ["."] * free_width for _ in range(2)]
    start.append(["#"] * (width - 1) + ["."])
    start.append([".", *(f"c{index}" for index in range(corridor_length)), "D", "D"])
    start.append(["#"] * (width - 1) + ["P"])
    start.append(["#"] * (width - 6) + [f"q{index}" for index in range(6)])
    start.append(["#"] * width)
    for row in range(4):
        tiles = [f"t{row}x{column}" if row or column else "." for column in range(4)]
        start.append(tiles + ["#"] * (width - 4))
    goal = [["."] * width for _ in start]
    goal[0][width - free_width] = "P"
    return {
        "distinct": True,
        "metric": "piece",
        "start": list(map(" ".join, start)),
        "goal": list(map(" ".join, goal)),
    }


class TraceTest(CommandTest):
    def test_a_goal_behind_a_bottleneck_needs_no_new_search(self):
        path = self.directory / "bottleneck.json"
        path.write_text(json.dumps(create_bottleneck_puzzle(corridor_length=16, free_width=9)))
        [job] = self.run_json("solve", path, "--solution-only", "--memory", "64MiB")
        self.assertEqual(job["result"]["optimal_moves"], 18)
        self.assertEqual(job["statistics"]["recoveries"], 0)


class DiskTest(CommandTest):
    def test_a_search_that_needs_more_than_the_disk_limit_fails(self):
        path = WORKLOADS / "parking-slide-2g.toml"
        options = ("--representation", "positions", "--memory", "64MiB", "--disk", "2MiB")
        [job] = self.run_json("solve", path, *options, expected_status=1)
        self.assertIn("--disk", json.dumps(job["error"]))


class ResultTest(CommandTest):
    def test_results_are_equal_on_1_3_and_8_nodes_and_in_the_reference(self):
        paths = sorted(WORKLOADS.glob("small-*.toml")) + sorted(WORKLOADS.glob("*-deep.toml"))
        references = [self.run_json("reference", path, "--threads", 1)[0] for path in paths]
        for path, result in zip(paths, references, strict=True):
            self.assert_expected_result(path, result)
        for node_count in (1, 3, 8):
            jobs = self.run_json("solve", *paths, "--nodes", node_count, *NODE_RESOURCES)
            for path, job, expected in zip(paths, jobs, references, strict=True):
                with self.subTest(puzzle=path.name, node_count=node_count):
                    self.assertEqual(job["result"], expected)
                    self.assertEqual(
                        job["statistics"]["positions_expanded"], expected["reachable_positions"]
                    )
        self.assertEqual(os.listdir(self.temporary_directory), [])

    def test_report_has_the_reading_figures_histogram_moves_and_hardest_start(self):
        process = self.run_neroli("solve", HUARONG_DAO, "--hardest-start")
        self.assertRegex(
            process.stdout,
            r"(?s)piece metric.*Optimal moves +81\n.*25,955.*Positions by depth.*"
            r"Solution.*Hardest start: 93 moves",
        )
        self.assertEqual(process.stderr, "")

    def test_histogram_bars_are_proportional_to_the_largest_counts(self):
        rows = [f"{label * 2:.<32}" for label in "ABCDEFGHIJKL"] + [f"{'MM':.<12}" + "#" * 20]
        path = self.write_file(
            "lot.json", json.dumps({"kind": "parking", "metric": "step", "start": rows})
        )
        report = self.run_neroli("solve", path, "--threads", 2).stdout
        bars = re.findall(r"^ +\d+-\d+ +([\d,]+)  (#*)", report, re.MULTILINE)
        widths = {int(count.replace(",", "")): len(bar) for count, bar in bars}
        self.assertGreater(36 * max(widths), 2**64)
        self.assertEqual(widths, {count: -(-36 * count // max(widths)) for count in widths})

    def test_metric_option_overrides_the_file(self):
        (job,) = self.run_json("solve", HUARONG_DAO, "--metric", "step")
        self.assert_expected_result(WORKLOADS / "small-huarong-dao-step.toml", job["result"])

    def test_max_positions_fails_the_job(self):
        (job,) = self.run_json("solve", HUARONG_DAO, "--max-positions", 100, expected_status=1)
        self.assertEqual(job["state"], "failed")
        self.assertIn("max_positions", job["error"])


class PackTest(CommandTest):
    def test_bad_row_is_reported_and_keeps_the_other_rows(self):
        self.write_file("pack.txt", f"{TWO_MOVE_ROW}\n\n{ONE_MOVE_ROW[:-1]}\n{ONE_MOVE_ROW}\n")
        process = self.run_neroli("solve", "pack.txt", "--csv", expected_status=2)
        self.assertIn("pack.txt:3", process.stderr)
        rows = csv.DictReader(process.stdout.splitlines())
        self.assertEqual(
            [(row["source"], row["state"], row["solution"], row["unmoved_pieces"]) for row in rows],
            [
                ("pack.txt:1", "complete", "BU1 AR4", ""),
                ("pack.txt:3", "invalid", "", ""),
                ("pack.txt:4", "complete", "AR4", ""),
            ],
        )

    def test_wrong_stated_figure_gets_a_warning(self):
        self.write_file("pack.txt", f"01 {ONE_MOVE_ROW} 5\n03 {TWO_MOVE_ROW}\n")
        self.assertEqual(
            self.run_neroli("solve", "pack.txt").stderr,
            "warning: pack.txt:2: optimal_moves is 2, but the row states 3\n",
        )

    def test_pack_of_several_batches_stays_in_input_order(self):
        self.write_file("pack.txt", f"{ONE_MOVE_ROW}\n{TWO_MOVE_ROW}\n" * 1100)
        jobs = self.run_json("solve", "pack.txt", "--nodes", 3, *NODE_RESOURCES)
        self.assertEqual([job["name"] for job in jobs], [f"pack:{n}" for n in range(1, 2201)])
        self.assertEqual([job["result"]["optimal_moves"] for job in jobs], [1, 2] * 1100)

    def test_names_stay_text_in_every_format(self):
        name = '=SUM(1,2) "quoted" \x1b[31m\x9b'
        for file_name in ("pack/a.json", "pack/b.json"):
            self.write_file(file_name, json.dumps({"name": name, "start": "A."}))
        self.assertEqual([job["name"] for job in self.run_json("solve", "pack")], [name, name])
        for arguments in (["pack"], ["pack/a.json"], ["pack", "--csv"], ["pack", "--json"]):
            self.assertNotRegex(self.run_neroli("solve", *arguments).stdout, "[\x1b\x9b]")
        rows = csv.DictReader(self.run_neroli("solve", "pack", "--csv").stdout.splitlines())
        self.assertEqual(next(rows)["name"], '\'=SUM(1,2) "quoted" \\u001b[31m\\u009b')


class InterruptionTest(CommandTest):
    def start_large_job(self, node_count):
        """Returns the process once its terminal shows the progress of the search."""
        self.puzzle = shutil.copy(LARGE_PUZZLE, self.directory)  # Marks the processes of this test.
        terminal, process_terminal = pty.openpty()
        self.addCleanup(os.close, terminal)
        arguments = [BINARY, "solve", self.puzzle, "--nodes", node_count, *NODE_RESOURCES]
        process = subprocess.Popen(
            list(map(str, arguments)),
            env=self.environment,
            stderr=process_terminal,
            start_new_session=True,
        )
        os.close(process_terminal)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        output = b""
        while b"positions so far" not in output:
            self.assertTrue(select.select([terminal], [], [], TIMEOUT_SECONDS)[0], output)
            output += os.read(terminal, 4096)
        self.assertEqual(len(find_processes(self.puzzle)), node_count + 2)
        return process

    def list_leftovers(self):
        return find_processes(self.puzzle) + os.listdir(self.temporary_directory)

    def test_ctrl_c_leaves_no_process_or_file(self):
        process = self.start_large_job(3)
        os.killpg(process.pid, signal.SIGINT)
        self.assertEqual(process.wait(TIMEOUT_SECONDS), -signal.SIGINT)
        self.assertEqual(self.list_leftovers(), [])

    def test_sigkill_leaves_no_process_or_file(self):
        os.killpg(self.start_large_job(3).pid, signal.SIGKILL)
        wait_until(lambda: not self.list_leftovers(), "the supervisor has cleaned up")

    def test_loss_of_the_only_node_exits_with_3(self):
        process = self.start_large_job(1)
        node_id = process.pid
        for _ in ("supervisor", "node"):
            node_id = int(self.run_program("ps", "-o", "pid=", "--ppid", node_id).stdout)
        os.kill(node_id, signal.SIGKILL)
        self.assertEqual(process.wait(TIMEOUT_SECONDS), 3)
        self.assertEqual(self.list_leftovers(), [])

    def test_full_standard_output_is_an_error(self):
        command = '"$0" solve "$1" >/dev/full'
        self.run_program("sh", "-c", command, BINARY, PARKING, expected_status=1)


if __name__ == "__main__":
    run_tests()
