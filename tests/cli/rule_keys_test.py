"""Thin walls, stops, carried and pushed pieces through the commands, the job store and a backup."""

import json
import sqlite3

from support import REPOSITORY, CommandTest, run_tests

CARRIED = """
carry = true
start = ["CbC..", "#...."]
goal = ["..CbC", "#...."]
thin_walls = ["...D.", "....."]
stops.C = ["+.+..", "+++++"]
"""
ROW = 'start = "abc.."\ngoal = "..a.."\n'
CARRIED_MOVE = {"piece": "C", "with": ["b"], "path": "RR"}


class RuleKeysTest(CommandTest):
    def test_result_survives_a_restart_and_a_backup(self):
        path = self.write_file("carried.toml", CARRIED)
        config = self.start_cluster("main", 3)
        options = ("--hardest-start", "--analyze")
        job = self.run_json("solve", path, "--config", config, *options)[0]
        self.assertEqual(job["result"]["solution"], [CARRIED_MOVE])
        self.assertEqual((job["card_notation"], job["unmoved_pieces"]), (["C+b:R2"], []))
        reference = self.run_json("reference", path)[0]
        self.assertEqual(job["result"], {key: reference[key] for key in job["result"]})
        self.run_neroli("verify", path, self.write_file("job.json", json.dumps(job)))

        self.run_cluster("down")
        self.run_cluster("up", "--threads", 1, "--memory", "256MiB")
        self.run_neroli("export", "backup.json", "--config", config)
        other_config = self.start_cluster("other", 1)
        self.run_neroli("import", "backup.json", "--config", other_config)
        imported = self.get_job(job["id"], "--config", other_config)
        for key in ("result", "card_notation", "hardest_start", "analysis", "puzzle_digest"):
            self.assertEqual(imported[key], job[key], key)

    def test_metric_option_pushes_and_verify_needs_every_member(self):
        path = self.write_file("row.toml", ROW)
        for options in ((), ("--solution-only", "--method", "bounded")):
            job = self.run_json("solve", path, "--metric", "push", *options)[0]
            self.assertEqual(job["card_notation"], ["a+b+c:R2"])
        result = self.run_json("reference", path, "--metric", "push")[0]
        result_path = self.write_file("result.json", json.dumps(result))
        self.run_neroli("verify", path, result_path, "--metric", "push")
        self.run_neroli("verify", path, result_path, expected_status=1)
        result["solution"][0]["with"].pop()
        result_path.write_text(json.dumps(result))
        process = self.run_neroli(
            "verify", path, result_path, "--metric", "push", expected_status=1
        )
        self.assertIn("neither carries nor pushes", process.stdout + process.stderr)

    def test_check_shows_the_rules_and_refuses_a_conflicting_metric(self):
        path = self.write_file("carried.toml", CARRIED)
        output = self.run_neroli("check", path).stdout
        for expected in ("Carry", "\n  ...D.\n", "first cell of C\n  +.+..\n"):
            self.assertIn(expected, output)
        for metric, key in (("step", "stops"), ("push", "carry")):
            process = self.run_neroli("check", path, "--metric", metric, expected_status=2)
            self.assertIn(f"{key}: this key cannot be combined", process.stdout + process.stderr)

    def test_example_equals_the_reference(self):
        path = REPOSITORY / "examples" / "forklift.json"
        job = self.run_json("solve", path)[0]
        reference = self.run_json("reference", path)[0]
        self.assertEqual(job["result"], {key: reference[key] for key in job["result"]})
        self.assertEqual((len(job["card_notation"]), job["card_notation"][-1]), (24, "F+K:D2"))

    def test_hints_name_the_carried_piece(self):
        self.run_neroli("hints", self.write_file("carried.toml", CARRIED), "-o", "hints.db")
        database = sqlite3.connect(self.directory / "hints.db")
        self.addCleanup(database.close)
        query = "SELECT moves_left, next_move FROM hints WHERE board = 'CbC..#....'"
        self.assertEqual(database.execute(query).fetchall(), [(1, "C+b:R2")])


if __name__ == "__main__":
    run_tests()
