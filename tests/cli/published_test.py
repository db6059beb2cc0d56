"""Published puzzles and packs. They are not distributed with the repository."""

import json
import unittest

from support import REPOSITORY, CommandTest, run_tests

PUBLISHED = REPOSITORY.parent / "shared" / "published"
# These have over 300 million positions, or an unknown number.
EXCLUDED_NAMES = {
    "course-9x9-4",
    "poppy",
    "solomon",
    "the-greatest-escape-2",
    "the-time-machine",
    "tiles-2x7",
    "tiles-4x4",
}


def read_rows(path):
    return [line.split() for line in path.read_text().splitlines() if line.strip()]


@unittest.skipUnless(PUBLISHED.is_dir(), f"{PUBLISHED} is absent")
class PublishedTest(CommandTest):
    def solve_paths(self, *paths):
        jobs = self.run_json("solve", *paths, "--nodes", 3, "--threads", 2, "--memory", "1GiB")
        return [job["result"] for job in jobs]

    def test_confirmed_files(self):
        paths = [
            path
            for path in sorted(PUBLISHED.glob("*/*.toml")) + sorted(PUBLISHED.glob("*/*.csv"))
            if path.parent.name != "unconfirmed" and path.stem not in EXCLUDED_NAMES
        ]
        self.assertGreater(len(paths), 30)
        for path, result in zip(paths, self.solve_paths(*paths), strict=True):
            with self.subTest(puzzle=path.name):
                self.assert_expected_result(path, result)

    def test_fogleman_rows(self):
        path = PUBLISHED / "parking" / "fogleman.txt"
        self.assertEqual(
            [(row["optimal_moves"], row["reachable_positions"]) for row in self.solve_paths(path)],
            [(int(moves), int(positions)) for moves, _, positions in read_rows(path)],
        )

    def test_thinkfun_rows(self):
        path = PUBLISHED / "parking" / "thinkfun.txt"
        expected_rows = json.loads(path.with_suffix(".expected.json").read_text())["rows"]
        self.assertEqual(
            [result["optimal_moves"] for result in self.solve_paths(path)],
            [row["optimal_moves"] for row in expected_rows],
        )

    def test_huarong_dao_rows(self):
        path = PUBLISHED / "sliding" / "huarong-dao.txt"
        self.assertEqual(
            [result["optimal_moves"] for result in self.solve_paths(path)],
            [int(moves) or None for moves, _ in read_rows(path)],  # 0 means unsolvable.
        )


if __name__ == "__main__":
    run_tests()
