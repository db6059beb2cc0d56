"""--method, lower_bound and best_known_solution."""

import csv
import json

from support import HUARONG_DAO, WORKLOADS, CommandTest, read_expected, run_tests, wait_until

FIFTEEN_GOAL = ["ABCD", "EFGH", "IJKL", "MNO."]
# A random instance. No exhaustive search in a test reaches its optimum.
FIFTEEN_PUZZLE = {"metric": "step", "start": ["KAHN", "C.OE", "MBJG", "FLDI"], "goal": FIFTEEN_GOAL}
# The 24-puzzle, rotated by half a turn. No search in a test reaches its optimum.
TWENTY_FOUR_PUZZLE = {
    "metric": "step",
    "start": [".XWVU", "TSRQP", "ONMLK", "JIHGF", "EDCBA"],
    "goal": ["ABCDE", "FGHIJ", "KLMNO", "PQRST", "UVWX."],
}


class BoundedSearchTest(CommandTest):
    def write_puzzle(self, puzzle):
        return self.write_file("puzzle.json", json.dumps(puzzle))

    def test_both_methods_have_the_same_result(self):
        for name in ("huarong-dao-piece", "parking", "gates", "start-is-goal", "unsolvable"):
            command = ("solve", WORKLOADS / f"small-{name}.toml", "--solution-only", "--method")
            [exhaustive] = self.run_json(*command, "exhaustive")
            [bounded] = self.run_json(*command, "bounded", "--nodes", 2)
            self.assertEqual(bounded["result"], exhaustive["result"])
            self.assertEqual(bounded["method"], "bounded")
            self.assertEqual(exhaustive["statistics"]["method"], "exhaustive")
            expected_method = "bounded" if bounded["result"]["solvable"] else "exhaustive"
            self.assertEqual(bounded["statistics"]["method"], expected_method)

    def test_forced_method_reuses_no_result(self):
        config = self.start_cluster("cluster", 1)
        command = ("solve", HUARONG_DAO, "--solution-only", "--config", config)
        self.run_json(*command)
        self.assertFalse(self.run_json(*command, "--method", "bounded")[0]["from_stored_result"])

    def test_large_design_needs_no_option(self):
        path = self.write_puzzle(FIFTEEN_PUZZLE)
        [job] = self.run_json("solve", path, "--solution-only")
        self.assertEqual(job["statistics"]["method"], "bounded")
        self.assertNotIn("lower_bound", job)
        self.run_neroli("verify", path, self.write_file("job.json", json.dumps(job)))

        # A full job proves the same solution, and then counts from the start again.
        [full] = self.run_json("solve", path, "--max-positions", "2e8", expected_status=1)
        self.assertEqual(full["proven_solution"]["solution"], job["result"]["solution"])
        self.assertEqual(full["progress"]["unfinished_histogram"][:5], [1, 4, 10, 20, 38])
        self.assertFalse({"lower_bound", "best_known_solution"} & full.keys())

    def test_cancelled_job_keeps_its_bounds(self):
        path = self.write_puzzle(TWENTY_FOUR_PUZZLE)
        config = self.start_cluster("cluster", 1)
        self.environment["NEROLI_CONFIG"] = str(config)
        job_id = self.run_json("submit", path, "--solution-only")[0]["id"]
        wait_until(lambda: "best_known_solution" in self.get_job(job_id), "it has a solution")
        [job] = self.run_json("cancel", job_id)
        best_known = job["best_known_solution"]
        self.assertEqual(best_known["move_count"], len(best_known["solution"]))
        # The tiles' Manhattan distances sum to 112.
        self.assertLessEqual(112, job["lower_bound"])
        self.assertLessEqual(job["lower_bound"], best_known["move_count"])
        self.assertFalse({"result", "proven_solution"} & job.keys())

        text = self.run_neroli("status", job_id, expected_status=1).stdout
        self.assertIn(f"fewer than {job['lower_bound']} moves", text)
        self.assertIn(f"{best_known['move_count']} moves; not proven", text)
        self.assertNotIn("Optimal", text)

        # An import replays the best known solution.
        self.run_neroli("export", "backup")
        self.environment["NEROLI_CONFIG"] = str(self.start_cluster("second", 1))
        self.run_neroli("import", "backup")
        self.assertEqual(self.get_job(job_id), job)

    def test_job_whose_bounds_have_met_shows_its_optimum(self):
        # Each piece takes seven steps in its own row, so the optimal solutions pass 8^12 positions.
        labels = "ABCDEFGHIJKL"
        start = [label + "." * 7 for label in labels]
        puzzle = {"metric": "step", "distinct": True, "start": start}
        path = self.write_puzzle(puzzle | {"goal": [row[::-1] for row in start]})
        self.environment["NEROLI_CONFIG"] = str(self.start_cluster("cluster", 1))
        job_id = self.run_json("submit", path, "--solution-only", "--method", "bounded")[0]["id"]
        wait_until(
            lambda: self.get_job(job_id).get("best_known_solution", {}).get("is_optimal"),
            "its bounds have met",
        )
        self.run_json("cancel", job_id)
        text = self.run_neroli("status", job_id, expected_status=1).stdout
        self.assertRegex(text, r"Optimal moves\W+84, proven")
        self.assertNotIn("not proven", text)
        (row,) = csv.DictReader(self.run_neroli("jobs", "--csv").stdout.splitlines())
        self.assertEqual(row["optimal_moves"], "84")

    def test_puzzle_that_cannot_have_a_solution_shows_no_bound(self):
        wrong_parity = FIFTEEN_PUZZLE | {"start": ["BACD", *FIFTEEN_GOAL[1:]]}
        no_goal = {"metric": "step", "distinct": True, "start": FIFTEEN_GOAL}
        for puzzle in (wrong_parity, no_goal):
            path = self.write_puzzle(puzzle)
            [job] = self.run_json("solve", path, "--max-positions", "1e6", expected_status=1)
            self.assertGreater(job["progress"]["depth"], 0)
            self.assertNotIn("lower_bound", job)

    def test_lot_that_fails_before_its_first_count_keeps_its_progress(self):
        path = WORKLOADS / "parking-slide-2g.toml"
        [job] = self.run_json("solve", path, "--max-positions", 100, expected_status=1)
        self.assertEqual(job["progress"]["unfinished_histogram"][0], 1)
        self.assertLess(0, job["lower_bound"])
        self.assertLessEqual(job["lower_bound"], read_expected(path)["optimal_moves"])

    def test_check_warns_of_loyds_puzzle(self):
        loyd = FIFTEEN_PUZZLE | {"start": ["ABCD", "EFGH", "IJKL", "MON."]}
        self.assertIn("parity", self.run_neroli("check", self.write_puzzle(loyd)).stderr)
        self.assertEqual(self.run_neroli("check", self.write_puzzle(FIFTEEN_PUZZLE)).stderr, "")


if __name__ == "__main__":
    run_tests()
