"""Tests the commands and options with which a designer makes a pack."""

import csv
import io

from support import HUARONG_DAO, CommandTest, run_tests

LOTS = """name,board
first,BoooCCBoDDEoAAFGEHIIFGoHJJooKoLLLoKo
obstacle,oBBCDDoEECFFAAGCoHIoGooHIJKooLoJKMML
second,BBoCDoEFFCDoEoGAAoooGHHIJJooKILLLoKo
spare,CCoooooooBooAAoBoooooooooooooooooooo
"""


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


if __name__ == "__main__":
    run_tests()
