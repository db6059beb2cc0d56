"""A pack has a row of output for each row of input, even if none is valid."""

from support import CommandTest, run_tests


class InvalidPackTest(CommandTest):
    def test_pack_of_only_invalid_rows_prints_each_row(self):
        pack = self.write_file("lots.txt", f"{'A' * 35}\n{'A' * 34}\n")
        rows = self.run_json("solve", pack, expected_status=2)
        self.assertEqual(
            [(row["name"], row["state"]) for row in rows],
            [("lots:1", "invalid"), ("lots:2", "invalid")],
        )


if __name__ == "__main__":
    run_tests()
