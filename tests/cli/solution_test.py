"""proven_solution, --solution-only and --max-seconds."""

import hashlib
import json

from support import (
    HUARONG_DAO,
    LARGE_PUZZLE,
    WORKLOADS,
    CommandTest,
    read_expected,
    run_tests,
    wait_until,
)

STAYS_EXHAUSTIVE = ("--representation", "positions")
NO_COUNTS = dict.fromkeys(("reachable_positions", "goal_positions", "depth_histogram"))
# The Fifteen Puzzle, whose search never ends in a test, two moves from its goal.
FIFTEEN_PUZZLE = {
    "metric": "step",
    "start": "ABCD\nEFGH\nIJKL\nM.NO",
    "goal": "ABCD\nEFGH\nIJKL\nMNO.",
}
FIFTEEN_SOLUTION = {
    "optimal_moves": 2,
    "solution": [{"piece": "N", "path": "L"}, {"piece": "O", "path": "L"}],
}


def encode_varint(number):
    if number < 128:
        return bytes([number])
    return bytes([number & 127 | 128]) + encode_varint(number >> 7)


def encode_field(number, value):
    """Returns a protobuf field with an integer or bytes."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def create_scrambled_puzzle():
    """Returns a Fifteen Puzzle that is too deep to enumerate, and a non-optimal solution."""
    cells, moves = list(FIFTEEN_PUZZLE["goal"]), []
    offsets = {"L": -1, "R": 1, "U": -5, "D": 5}
    for direction in "LLLUUURRRDDD" * 7 + "ULLURD" + "RDLLLUUURRRDDD":
        blank_index = cells.index(".")
        piece_index = blank_index + offsets[direction]
        moves.insert(0, (cells[piece_index], direction))
        cells[blank_index], cells[piece_index] = cells[piece_index], "."
    return FIFTEEN_PUZZLE | {"start": "".join(cells)}, moves


def create_solution_record(job_record_line, moves):
    """Returns an exported solution record with `moves` for an exported, unfinished job."""
    job_record = bytes.fromhex(job_record_line.split(":")[2])
    job_id = job_record[2:34]
    solution = b"".join(
        encode_field(1, encode_field(1, piece.encode()) + encode_field(2, path.encode()))
        for piece, path in moves
    )
    result = encode_field(4, 1) + encode_field(5, len(moves)) + encode_field(6, solution)
    # A later field replaces an earlier one with the same number.
    record = job_record + b"".join(
        (
            encode_field(1, hashlib.sha256(b"proven_solution:" + job_id).digest()),
            encode_field(2, 4),
            encode_field(12, encode_field(1, result)),
            encode_field(40, 1),
            encode_field(45, job_id),
        )
    )
    return f"neroli-record-2:{hashlib.sha256(record).hexdigest()[:16]}:{record.hex()}"


class SolutionTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.puzzle = self.write_file("fifteen.json", json.dumps(FIFTEEN_PUZZLE))

    def test_solution_only_returns_the_result_without_counts(self):
        for name in ("huarong-dao-piece", "parking", "start-is-goal", "unsolvable"):
            path = WORKLOADS / f"small-{name}.toml"
            [expected] = self.run_json("reference", path)
            [job] = self.run_json("solve", path, "--solution-only")
            self.assertEqual((job["solution_only"], job["result"]), (True, expected | NO_COUNTS))
            job_path = self.write_file("job.json", json.dumps(job))
            self.run_neroli("verify", path, job_path)
            self.run_neroli("render", path, job_path, "-o", "images")
        output = self.run_neroli("solve", self.puzzle, "--solution-only").stdout
        self.assertIn("not counted", output)
        table = self.run_neroli("solve", self.puzzle, HUARONG_DAO, "--solution-only").stdout
        self.assertRegex(table, r"complete +81 +piece")

    def test_solution_only_is_equal_in_every_representation(self):
        for path in (WORKLOADS / "small-parking.toml", WORKLOADS / "parking-slide-70m.toml"):
            [expected] = self.run_json("solve", path)
            for name in ("auto", "positions", "labels"):
                [job] = self.run_json("solve", path, "--solution-only", "--representation", name)
                self.assertEqual(job["result"], expected["result"] | NO_COUNTS)

    def test_rejects_invalid_options(self):
        for arguments, cause in (
            ((HUARONG_DAO, "--solution-only", "--hardest-start"), "excludes"),
            ((WORKLOADS / "small-no-goal.toml", "--solution-only"), "with a goal"),
            ((HUARONG_DAO, "--method", "bounded"), "needs `solution_only`"),
            ((HUARONG_DAO, "--solution-only", "--method", "fast"), "exhaustive"),
            (
                (HUARONG_DAO, "--solution-only", "--method=bounded", "--representation=matrices"),
                "excludes",
            ),
            ((HUARONG_DAO, "--max-seconds", "0"), "above 0"),
            ((HUARONG_DAO, "--max-seconds", "nan"), "above 0"),
            ((HUARONG_DAO, "--priority", "urgent"), "normal"),
        ):
            self.assertIn(cause, self.run_neroli("solve", *arguments, expected_status=2).stderr)

    def test_failed_job_keeps_its_solution_and_progress(self):
        [job] = self.run_json(
            "solve", self.puzzle, "--max-seconds", 2, "--threads", 1, expected_status=1
        )
        self.assertIn("max_seconds=2", job["error"])
        self.assertEqual(job["proven_solution"], FIFTEEN_SOLUTION)
        self.assertEqual(job["progress"]["unfinished_histogram"][:2], [1, 3])
        self.assertGreaterEqual(job["progress"]["elapsed_seconds"], 2)

        [result] = self.run_json("reference", HUARONG_DAO)
        arguments = ("solve", HUARONG_DAO, "--max-positions", sum(result["depth_histogram"][:82]))
        [job] = self.run_json(*arguments, expected_status=1)
        self.assertEqual(job["proven_solution"]["solution"], result["solution"])
        self.assertIn("81 (proven)", self.run_neroli(*arguments, expected_status=1).stdout)

    def test_job_that_fails_before_the_goal_has_no_solution(self):
        [job] = self.run_json("solve", LARGE_PUZZLE, "--max-positions", 100, expected_status=1)
        self.assertNotIn("proven_solution", job)
        histogram = job["progress"]["unfinished_histogram"]
        self.assertEqual(
            histogram, read_expected(LARGE_PUZZLE)["depth_histogram"][: len(histogram)]
        )

    def test_solution_survives_cancellation_restart_and_backup(self):
        config = self.start_cluster("first", 3)
        self.environment["NEROLI_CONFIG"] = str(config)
        submission = ("submit", self.puzzle, "--idempotency-key", "key", "--priority", "low")
        job_id = self.run_json(*submission)[0]["id"]
        wait_until(lambda: "proven_solution" in self.get_job(job_id), "it is solved")
        self.assertIn("(proven)", self.run_neroli("status", job_id, expected_status=1).stdout)
        [job] = self.run_json("cancel", job_id)
        self.assertEqual((job["state"], job["priority"]), ("cancelled", "low"))
        self.assertEqual(job["proven_solution"], FIFTEEN_SOLUTION)
        self.assertGreater(job["progress"]["depth"], 2)

        self.run_neroli("cluster", "restart", "--dir", config.parent)
        self.assertEqual(self.run_json("jobs"), [job])
        self.assertEqual(self.run_json(*submission, expected_status=1), [job])
        self.assertIn("Exported 1 jobs", self.run_neroli("export", "backup").stderr)
        [reused] = self.run_json("submit", self.puzzle, "--solution-only")
        self.assertEqual((reused["state"], reused["source_job_id"]), ("complete", job_id))

        self.environment["NEROLI_CONFIG"] = str(self.start_cluster("second", 1))
        self.assertIn("Imported 1 jobs", self.run_neroli("import", "backup").stderr)
        self.assertEqual(self.get_job(job_id), job)
        config = self.environment["NEROLI_CONFIG"]
        [searched] = self.run_json("solve", self.puzzle, "--solution-only", "--config", config)
        self.assertFalse(searched["from_stored_result"])
        self.assertEqual(searched["result"], reused["result"])

    def test_unfinished_job_does_not_show_an_imported_solution(self):
        puzzle, moves = create_scrambled_puzzle()
        path = self.write_file("scrambled.json", json.dumps(puzzle))
        self.environment["NEROLI_CONFIG"] = str(self.start_cluster("first", 3))
        job_id = self.run_json("submit", path, *STAYS_EXHAUSTIVE)[0]["id"]
        backup = json.loads(self.run_neroli("export").stdout)
        [job_line] = backup["records"]
        # The solution record is in a later request than its job.
        backup["records"] = [job_line] * 5000 + [create_solution_record(job_line, moves)]
        self.write_file("backup", json.dumps(backup))
        self.run_neroli("import", "backup")
        self.assertNotIn("proven_solution", self.get_job(job_id))
        self.run_neroli("cancel", job_id)

        self.environment["NEROLI_CONFIG"] = str(self.start_cluster("second", 1))
        for _ in range(2):
            self.run_neroli("import", "backup")
            self.assertNotIn("proven_solution", self.get_job(job_id))
        [job] = self.run_json("submit", path, "--solution-only")
        self.assertNotIn("source_job_id", job)
        self.run_neroli("cancel", job_id)
        wait_until(lambda: "result" in self.get_job(job["id"]), "it is solved")
        self.assertLess(self.get_job(job["id"])["result"]["optimal_moves"], len(moves))

    def test_newer_backup_cancels_an_unfinished_job_and_stores_its_solution(self):
        puzzle, moves = create_scrambled_puzzle()
        path = self.write_file("scrambled.json", json.dumps(puzzle))
        self.environment["NEROLI_CONFIG"] = str(self.start_cluster("first", 1))
        job_id = self.run_json("submit", path, *STAYS_EXHAUSTIVE)[0]["id"]
        older_text = self.run_neroli("export").stdout
        self.run_neroli("cancel", job_id)
        newer = json.loads(self.run_neroli("export").stdout)
        newer["records"].append(create_solution_record(json.loads(older_text)["records"][0], moves))

        self.environment["NEROLI_CONFIG"] = str(self.start_cluster("second", 3))
        self.run_neroli("import", self.write_file("older", older_text))
        process = self.run_neroli("import", self.write_file("newer", json.dumps(newer)))
        self.assertNotIn("not imported", process.stderr)
        [job] = self.run_json("status", job_id, expected_status=1)
        self.assertEqual(job["state"], "cancelled")
        self.assertNotIn("proven_solution", job)
        exported_text = self.run_neroli("export").stdout
        self.assertEqual(len(json.loads(exported_text)["records"]), 2)

        # A job that is imported as cancelled shows the solution of its backup.
        self.environment["NEROLI_CONFIG"] = str(self.start_cluster("restored", 3))
        self.run_neroli("import", self.write_file("exported", exported_text))
        self.assertEqual(self.get_job(job_id)["proven_solution"]["optimal_moves"], len(moves))

    def test_stored_result_is_reused_only_with_every_requested_field(self):
        config = self.start_cluster("cluster", 1)

        def is_reused(path, *options):
            [job] = self.run_json("solve", path, "--config", config, *options)
            self.assertEqual(job["result"]["depth_histogram"] is None, bool(options))
            return job["from_stored_result"]

        self.assertFalse(is_reused(HUARONG_DAO, "--solution-only"))
        self.assertTrue(is_reused(HUARONG_DAO, "--solution-only"))
        self.assertFalse(is_reused(HUARONG_DAO))
        self.assertFalse(is_reused(WORKLOADS / "small-parking.toml"))
        self.assertTrue(is_reused(WORKLOADS / "small-parking.toml", "--solution-only"))


if __name__ == "__main__":
    run_tests()
