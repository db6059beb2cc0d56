"""Tests the commands and options with which a designer makes a pack."""

import csv
import io
import json
import re
import sqlite3
from contextlib import closing

from support import (
    HUARONG_DAO,
    LARGE_PUZZLE,
    REPOSITORY,
    CommandTest,
    run_tests,
    wait_until,
)

LOTS = """name,board
first,BoooCCBoDDEoAAFGEHIIFGoHJJooKoLLLoKo
obstacle,oBBCDDoEECFFAAGCoHIoGooHIJKooLoJKMML
second,BBoCDoEFFCDoEoGAAoooGHHIJJooKILLLoKo
spare,CCoooooooBooAAoBoooooooooooooooooooo
"""


def load_documented_function():
    """Returns normalize_board of the designer's guide."""
    guide = (REPOSITORY / "docs" / "designer-guide.md").read_text()
    definitions = {}
    exec(re.search(r"```python\n(.*?)```", guide, re.DOTALL)[1], definitions)
    return definitions["normalize_board"]


def apply_card_move(cells, column_count, move):
    strides = {"L": -1, "R": 1, "U": -column_count, "D": column_count}
    label, segments = move[0], re.findall(r"([LRUD])(\d+)", move[1:])
    offset = sum(strides[direction] * int(count) for direction, count in segments)
    moved = ["." if cell == label else cell for cell in cells]
    for index, cell in enumerate(cells):
        if cell == label:
            moved[index + offset] = label
    return moved


class PackDesignTest(CommandTest):
    def solve_to_rows(self, *arguments):
        output = self.run_neroli("solve", *arguments, "--csv", "--threads", 2).stdout
        return list(csv.DictReader(io.StringIO(output)))

    def test_table_shows_duplicates_and_removable_pieces(self):
        pack = self.write_file("lots.csv", LOTS)
        rows = self.solve_to_rows(pack, "--analyze")
        self.assertEqual([row["duplicate_of"] for row in rows], ["", "", "first", ""])
        self.assertIn("L", rows[1]["unmoved_pieces"])
        self.assertNotIn("L", rows[1]["removable_pieces"])
        self.assertEqual(rows[3]["removable_pieces"], "C")
        table = self.run_neroli("solve", pack, "--analyze", "--threads", 2).stdout
        self.assertRegex(table, r"second .* slide +duplicate of first")
        self.assertRegex(table, r"spare .* removable: C")

    def test_shows_the_optimal_solutions(self):
        (job,) = self.run_json("solve", HUARONG_DAO, "--analyze", "--threads", 2)
        self.assertEqual(job["analysis"]["optimal_solution_count"], "256")
        self.assertIn(job["result"]["solution"][0], job["analysis"]["optimal_first_moves"])
        notation = " ".join(job["analysis"]["first_move_notation"])
        report = self.run_neroli("solve", HUARONG_DAO, "--analyze", "--threads", 2).stdout
        self.assertRegex(report, rf"Optimal solutions +256\nTheir first moves +{notation}\n")
        (row,) = self.solve_to_rows(HUARONG_DAO, "--analyze")
        self.assertEqual(row["optimal_solution_count"], "256")
        self.assertEqual(row["optimal_first_moves"], notation)

    def test_hardest_start_in_a_table_is_a_valid_puzzle(self):
        row = self.solve_to_rows(self.write_file("lots.csv", LOTS), "--hardest-start")[0]
        self.assertEqual(row["metric"], "slide")
        (hardest,) = self.solve_to_rows(self.write_file("hardest.txt", row["hardest_start"]))
        self.assertEqual(hardest["optimal_moves"], row["hardest_start_moves"])

    def test_reuses_only_a_stored_result_that_has_the_analysis(self):
        solve = ("solve", HUARONG_DAO, "--config", self.start_cluster("cluster", 1))
        (plain,) = self.run_json(*solve, "--idempotency-key", "key")
        (analyzed,) = self.run_json(*solve, "--idempotency-key", "key", "--analyze")
        (reused,) = self.run_json(*solve, "--analyze")
        self.assertNotIn("analysis", plain)
        self.assertNotEqual(plain["id"], analyzed["id"])
        self.assertEqual(analyzed["analysis"]["removable_pieces"], [])
        self.assertTrue(reused["from_stored_result"])
        self.assertEqual(reused["analysis"], analyzed["analysis"])

    def test_progress_has_a_forecast(self):
        config = ("--config", self.start_cluster("cluster", 3))
        (job,) = self.run_json("submit", LARGE_PUZZLE, *config)

        def has_remaining_time():
            job.update(self.get_job(job["id"], *config))
            return job.get("progress", {}).get("estimated_remaining_seconds")

        wait_until(has_remaining_time, "the job has a forecast")
        progress = job["progress"]
        self.assertGreater(progress["elapsed_seconds"], 0)
        self.assertGreater(progress["estimated_positions"], progress["positions_so_far"])

    def test_check_estimates_the_position_count(self):
        small, large = self.run_json("check", HUARONG_DAO, LARGE_PUZZLE)
        self.assertEqual(small["estimated_positions"], 25955)
        self.assertAlmostEqual(large["estimated_positions"] / 38.8e9, 1.7, delta=0.3)
        self.assertIn("at most about 26,000", self.run_neroli("check", HUARONG_DAO).stdout)

    def test_documented_lookup_follows_the_hints_to_a_goal(self):
        paths = (self.write_file("lots.csv", LOTS), HUARONG_DAO)
        self.run_neroli("hints", *paths, "-o", "hints.sqlite")
        database = self.enterContext(closing(sqlite3.connect(self.directory / "hints.sqlite")))
        normalize_board = load_documented_function()
        jobs = self.run_json("solve", *paths, "--threads", 2)
        puzzles = database.execute("SELECT * FROM puzzles ORDER BY rowid").fetchall()
        for job, (name, column_count, start, identical_pieces) in zip(jobs, puzzles, strict=True):
            count = database.execute("SELECT COUNT(*) FROM hints WHERE puzzle = ?", [name])
            self.assertEqual(count.fetchone()[0], job["result"]["reachable_positions"])
            cells = list(start)
            for expected_moves in range(job["result"]["optimal_moves"], -1, -1):
                cells = normalize_board(cells, json.loads(identical_pieces))
                moves_left, next_move = database.execute(
                    "SELECT moves_left, next_move FROM hints WHERE puzzle = ? AND board = ?",
                    [name, "".join(cells)],
                ).fetchone()
                self.assertEqual(moves_left, expected_moves)
                self.assertEqual(next_move is None, moves_left == 0)
                if next_move:
                    cells = apply_card_move(cells, column_count, next_move)

    def test_hints_within_a_distance_are_rows_of_the_whole_table(self):
        def list_rows(*options):
            self.run_neroli("hints", HUARONG_DAO, *options, "-o", "hints.sqlite")
            with closing(sqlite3.connect(self.directory / "hints.sqlite")) as database:
                return set(database.execute("SELECT board, moves_left FROM hints"))

        optimal_rows, nearby_rows = list_rows("--within", 0), list_rows("--within", 2)
        self.assertEqual({moves_left for _, moves_left in optimal_rows}, set(range(82)))
        self.assertLess(optimal_rows, nearby_rows)
        self.assertLess(nearby_rows, list_rows())

    def test_refused_hints_keep_the_previous_file(self):
        output = self.write_file("hints.sqlite", LOTS)
        long_name = self.write_file("n" * 200, re.sub("name = .*", "", LARGE_PUZZLE.read_text()))
        for paths, message in [
            ((long_name,), "limit of 1.0 GiB"),
            ((HUARONG_DAO, HUARONG_DAO), "also has the name"),
            ((output,), "is also an input"),
        ]:
            process = self.run_neroli("hints", *paths, "-o", output, expected_status=2)
            self.assertIn(message, process.stderr)
            self.assertEqual(output.read_text(), LOTS)


if __name__ == "__main__":
    run_tests()
