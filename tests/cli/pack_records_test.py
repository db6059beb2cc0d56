"""A publisher's checks and records: `solve --strict`, dates, start boards and `render ID`."""

import csv
import io
import json
from datetime import date, timedelta

from support import HUARONG_DAO, LARGE_PUZZLE, PARKING, CommandTest, run_tests

EASY_LOT = "oooooooooBooAAoBoooooooooooooooooooo"
MOVED_EASY_LOT = "ooooooooooooAAoBoooooBoooooooooooooo"
OTHER_LOT = "ooooooooooBoAAooBooooooooooooooooooo"
UNSOLVABLE_LOT = "ooooooooooooAAoBBooooooooooooooooooo"


class StrictTest(CommandTest):
    def solve_rows(self, rows, *options, expected_status):
        self.write_file("pack.csv", "\n".join(["board,moves,positions", *rows]))
        return self.run_neroli("solve", "pack.csv", *options, expected_status=expected_status)

    def test_correct_pack_passes(self):
        process = self.solve_rows([f"{EASY_LOT},2", OTHER_LOT], "--strict", expected_status=0)
        self.assertEqual(process.stderr, "")

    def test_each_finding_fails_the_pack_and_keeps_its_row(self):
        for row, expected_text in (
            (UNSOLVABLE_LOT, "pack.csv:3: the puzzle is unsolvable"),
            (MOVED_EASY_LOT, "pack.csv:3: the puzzle is a duplicate of pack.csv:2"),
            (f"{OTHER_LOT},3", "pack.csv:3: optimal_moves is 2, but the row states 3"),
            (f"{OTHER_LOT},2,1", "but the row states 1"),
            (f'{OTHER_LOT},2,"1,234"', "but the row states 1234"),
            (f"{OTHER_LOT},2 moves", 'states optimal_moves as "2 moves", which is not a count'),
        ):
            self.solve_rows([EASY_LOT, row], expected_status=0)
            for options in (["--json"], ["--json", "--metric", "slide"]):
                process = self.solve_rows([EASY_LOT, row], "--strict", *options, expected_status=1)
                self.assertIn(expected_text, process.stderr)
                self.assertEqual(len(process.stdout.splitlines()), 2)

    def test_single_puzzle_is_checked_without_an_analysis(self):
        process = self.solve_rows([UNSOLVABLE_LOT], "--strict", "--json", expected_status=1)
        self.assertNotIn("analysis", json.loads(process.stdout))

    def test_unsolvable_design_gets_no_analysis(self):
        # It has 30 positions, but very many without one piece.
        start = ["AABCC", "AABDE", "FGHIE", "JGGI.", ".KKLM", "NNOLL"]
        design = json.dumps({"start": start, "goal": ["....."] * 4 + ["...AA"] * 2})
        pack = self.write_file("pack.jsonl", f"{design}\n{design}")
        options = ("--strict", "--max-positions", 1000)
        process = self.run_neroli("solve", pack, *options, expected_status=1)
        self.assertEqual(process.stderr.count("the puzzle is unsolvable"), 2)

    def test_duplicate_of_a_card_in_an_earlier_chunk_is_found(self):
        rows = [EASY_LOT, *[UNSOLVABLE_LOT] * 1200, MOVED_EASY_LOT, EASY_LOT]
        process = self.solve_rows(rows, "--strict", expected_status=1)
        self.assertEqual(process.stderr.count("is a duplicate of pack.csv:2\n"), 2)

    def test_csv_names_the_original_of_each_duplicate(self):
        rows = [EASY_LOT, MOVED_EASY_LOT, *[UNSOLVABLE_LOT] * 1200, OTHER_LOT, EASY_LOT]
        process = self.solve_rows(rows, "--strict", "--csv", expected_status=1)
        table = list(csv.DictReader(io.StringIO(process.stdout)))
        originals = {
            index: name for index, row in enumerate(table) if (name := row["duplicate_of"])
        }
        self.assertEqual(originals, dict.fromkeys([1, len(rows) - 1], table[0]["name"]))

    def test_solution_only_finds_duplicates(self):
        options = ("--strict", "--solution-only")
        self.solve_rows([f"{EASY_LOT},2,1", OTHER_LOT], *options, expected_status=0)
        self.solve_rows([EASY_LOT, MOVED_EASY_LOT], *options, expected_status=1)

    def test_invalid_row_has_the_status_of_bad_input(self):
        self.solve_rows([UNSOLVABLE_LOT, "A" * 36], "--strict", expected_status=2)


class RecordTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.config_path = self.start_cluster("main", 3)
        self.environment["NEROLI_CONFIG"] = str(self.config_path)

    def solve_puzzle(self, path):
        [job] = self.run_json("solve", path, "--config", self.config_path)
        return job

    def list_ids(self, *options):
        return [job["id"] for job in self.run_json("jobs", "--order", "asc", *options)]

    def test_jobs_are_selected_by_date(self):
        jobs = [self.solve_puzzle(path) for path in (PARKING, HUARONG_DAO, PARKING)]
        ids = [job["id"] for job in jobs]
        times = [job["submitted_at"] for job in jobs]
        self.assertEqual(self.list_ids("--since", times[1]), ids[1:])
        self.assertEqual(self.list_ids("--until", times[1]), ids[:2])
        self.assertEqual(self.list_ids("--since", times[0][:10], "--until", times[2][:10]), ids)
        self.assertEqual(
            self.list_ids("--since", times[1], "--sort", "optimal_moves"), [ids[2], ids[1]]
        )
        next_day = date.fromisoformat(times[2][:10]) + timedelta(days=1)
        self.assertEqual(self.list_ids("--since", next_day), [])
        for options, expected_text in (
            (["--since", "31.03.2025"], "must be a date"),
            (["--since", "2025-04-01", "--until", "2025-03-31"], "later"),
        ):
            process = self.run_neroli("jobs", *options, expected_status=2)
            self.assertIn(expected_text, process.stderr)

    def test_name_matches_in_either_case_of_any_script(self):
        puzzle = self.write_file("p.json", json.dumps({"name": "Éclair ЖУК οδος", "start": "A."}))
        job_id = self.solve_puzzle(puzzle)["id"]
        for text in ("éCLAIR", "жук", "ΟΔΟΣ"):
            self.assertEqual(self.list_ids("--name", text), [job_id])
        self.assertEqual(self.list_ids("--name", "eclair"), [])

    def test_tables_show_the_date_and_the_start_as_text(self):
        puzzle = self.write_file("p.json", json.dumps({"name": "=1+1", "start": ["-A", ".."]}))
        job = self.solve_puzzle(puzzle)
        [row] = csv.DictReader(io.StringIO(self.run_neroli("jobs", "--csv").stdout))
        self.assertEqual(
            [row["name"], row["submitted_at"], row["start"]],
            ["'=1+1", job["submitted_at"], "'-A/.."],
        )
        self.assertIn(f"{job['submitted_at']}  -A/..", self.run_neroli("jobs").stdout)

    def test_job_is_rendered_like_its_file(self):
        job_id = self.solve_puzzle(PARKING)["id"]
        paths = self.run_neroli("render", job_id[:10]).stdout.split()
        self.assertEqual(paths[0], f"{job_id[:12]}-start.svg")
        self.assertEqual(len(self.list_ids()), 1)
        expected_paths = self.run_neroli("render", PARKING).stdout.split()
        self.assertEqual(
            [(self.directory / path).read_text() for path in paths],
            [(self.directory / path).read_text() for path in expected_paths],
        )
        other_id = self.solve_puzzle(HUARONG_DAO)["id"]
        self.run_neroli("render", other_id, job_id, "--booklet", "b.pdf")
        text = self.run_program("pdftotext", "-raw", "b.pdf", "-").stdout
        self.assertLess(text.index("81 moves"), text.index("25 moves"))

    def test_job_without_a_result_has_only_its_start(self):
        job_id = self.run_neroli("submit", LARGE_PUZZLE).stdout.strip()
        self.run_neroli("cancel", job_id)
        self.assertIn("cancelled", self.run_neroli("render", job_id, expected_status=1).stderr)
        self.run_neroli("render", job_id, "--metric", "step", expected_status=2)
        self.run_neroli("render", "0" * 64, expected_status=2)
        self.assertEqual(list(self.directory.glob("*.svg")), [])
        output = self.run_neroli("render", job_id, "--start-only").stdout
        self.assertEqual(output, f"{job_id[:12]}-start.svg\n")
        del self.environment["NEROLI_CONFIG"]
        self.assertIn("--config", self.run_neroli("render", job_id, expected_status=2).stderr)


if __name__ == "__main__":
    run_tests()
