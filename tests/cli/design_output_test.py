"""Hardest starts, images and hint files show the solved puzzle, and replace no input."""

import csv
import io
import json
import re
import sqlite3
import tomllib
from contextlib import closing

from support import PARKING, CommandTest, run_tests

GATED_DESIGN = {"start": "accd\nae.-\nbeTT\nbgTT\n..ff", "goal": "....\n....\n....\n.TT.\n.TT."}
WALLED_DESIGN = {"start": "A.#..\n.....", "goal": "....A\n.....", "metric": "step"}


class DesignTest(CommandTest):
    def write_design(self, design, name="design.json"):
        return self.write_file(name, json.dumps(design))


class HardestStartTest(DesignTest):
    def test_masks_keep_a_covered_gate(self):
        path = self.write_design(GATED_DESIGN)
        job = self.run_json("solve", path, "--hardest-start")[0]
        hardest = job["hardest_start"]
        report = self.run_neroli("solve", path, "--hardest-start").stdout
        table = self.run_neroli("solve", path, "--hardest-start", "--csv").stdout

        design = GATED_DESIGN | {"start": hardest["start"], "allowed": hardest.get("allowed", {})}
        result = self.run_json("reference", self.write_design(design))[0]
        self.assertEqual(result["optimal_moves"], hardest["optimal_moves"])
        self.assertEqual(result["reachable_positions"], job["result"]["reachable_positions"])
        printed_masks = tomllib.loads(re.search(r"\[allowed\]\n(  .*\n)+", report)[0])["allowed"]
        self.assertEqual(
            printed_masks, {label: mask.split() for label, mask in hardest["allowed"].items()}
        )
        self.assertEqual(next(csv.DictReader(io.StringIO(table)))["hardest_start"], "")

    def test_masks_merge_no_distinct_pieces(self):
        # The mask of `a` closes only the gate, which is closed to `b` and `c` as well.
        design = {"start": "-T.\nab.\nc..", "goal": "...\n...\n..T", "metric": "step"}
        design["allowed"] = {"a": ".++\n+++\n+++"}
        path = self.write_design(design)
        job = self.run_json("solve", path, "--hardest-start")[0]
        report = self.run_neroli("solve", path, "--hardest-start").stdout
        hardest = job["hardest_start"]
        keys = {key: hardest[key] for key in hardest.keys() & {"allowed", "interchangeable"}}

        path = self.write_design(design | keys | {"start": hardest["start"]})
        result = self.run_json("reference", path)[0]
        self.assertEqual(result["reachable_positions"], job["result"]["reachable_positions"])
        self.assertEqual(result["optimal_moves"], hardest["optimal_moves"])
        printed_keys = tomllib.loads(re.search(r"these keys:\n((  .*\n)+)", report)[1])
        self.assertEqual(printed_keys["interchangeable"], keys["interchangeable"])

    def test_cars_stay_in_their_columns(self):
        start = ".....B\n.....B\n.C.AAD\n.C...D\n.EFFGG\n.E...."
        path = self.write_design({"kind": "parking", "start": start})
        rows = self.run_json("solve", path, "--hardest-start")[0]["hardest_start"]["start"].split()
        columns = ["".join(column).replace(".", "") for column in zip(*rows, strict=True)]
        self.assertRegex(columns[1], "CC.*EE")
        self.assertRegex(columns[5], "BB.*DD")


class ImageContentTest(DesignTest):
    def write_goals(self, goal_count):
        cells = ["." * index + "A" + "." * (254 - index) for index in range(goal_count + 1)]
        grids = [re.findall(".{17}", text) for text in cells]
        return self.write_design({"start": grids[0], "goal": grids[1:]})

    def test_card_and_sheet_show_every_goal(self):
        self.run_neroli("render", self.write_goals(24), "--booklet", "b.pdf", "-o", ".")
        booklet = self.run_program("pdftotext", "b.pdf", "-").stdout
        for text in (booklet, (self.directory / "design-start.svg").read_text()):
            numbers = sorted(map(int, re.findall(r"Goal (\d+) of", text)))
            self.assertEqual(numbers, list(range(1, 25)))

    def test_card_refuses_more_goals_than_it_shows(self):
        path = self.write_goals(201)
        process = self.run_neroli("render", path, "--booklet", "b.pdf", expected_status=2)
        self.assertIn("201 goals", process.stderr)

    def test_goal_accepts_either_identical_piece(self):
        design = {"start": "521\n43.", "goal": "123\n45.", "interchangeable": [["1", "2"]]}
        self.run_neroli("render", self.write_design(design), "--start-only")
        goal = (self.directory / "design-start.svg").read_text().split(">Goal</text>")[1]
        self.assertCountEqual(re.findall(r">([^<]+)</text>", goal), ["2/1", "2/1", "3", "4", "5"])

    def test_result_of_another_metric_is_refused(self):
        for command in ("solve", "reference"):
            output = self.run_neroli(command, PARKING, "--metric", "step", "--json").stdout
            result = self.write_file("result.json", output)
            process = self.run_neroli("render", PARKING, result, expected_status=1)
            self.assertIn("--metric", process.stderr)
            self.run_neroli("render", PARKING, result, "--metric", "step")

    def test_unsolvable_version_removes_the_earlier_solution(self):
        self.run_neroli("render", self.write_design({"start": "A..", "goal": "..A"}))
        self.assertTrue((self.directory / "design-solution.svg").exists())
        self.run_neroli("render", self.write_design({"start": "A#.", "goal": "..A"}))
        self.assertFalse((self.directory / "design-solution.svg").exists())

    def test_start_only_removes_the_images_of_an_earlier_version(self):
        def list_images():
            return sorted(path.stem for path in self.directory.glob("*.svg"))

        path = self.write_design({"start": "A..", "goal": "..A"})
        self.run_neroli("render", path)
        self.run_neroli("render", path, "--start-only")
        self.assertEqual(list_images(), ["design-histogram", "design-solution", "design-start"])
        self.run_neroli("render", self.write_design({"start": ".A."}), "--start-only")
        self.assertEqual(list_images(), ["design-start"])

    def test_start_only_keeps_the_image_of_another_program(self):
        image = self.write_file("design-solution.svg", "<svg ><title>Sketch</title></svg>")
        self.run_neroli("render", self.write_design({"start": "A."}), "--start-only")
        self.assertTrue(image.exists())

    def test_booklet_prints_a_composite_of_composite_glyphs(self):
        def count_dark_pixels(name):
            path = self.write_design({"name": name, "start": "A."})
            self.run_neroli("render", path, "--start-only", "--booklet", "b.pdf")
            self.run_program("pdftoppm", "-gray", "-singlefile", "b.pdf", "page")
            return sum(value < 128 for value in (self.directory / "page.pgm").read_bytes())

        # Each letter has at least the stem of an i, which is over 20 pixels.
        self.assertGreater(count_dark_pixels("\u0457" * 10), count_dark_pixels("-") + 200)


class StaleResultTest(DesignTest):
    def assert_rejected(self, design, document, expected_error):
        result = self.write_file("result.json", json.dumps(document))
        for command in ("verify", "render"):
            process = self.run_neroli(command, self.write_design(design), result, expected_status=1)
            self.assertIn(expected_error, process.stderr)
        self.assertEqual(list(self.directory.glob("*.svg")), [])

    def test_digest_rejects_the_job_of_another_puzzle(self):
        (job,) = self.run_json("solve", self.write_design(WALLED_DESIGN))
        self.assert_rejected(WALLED_DESIGN | {"start": "A....\n....."}, job, "another puzzle")
        self.assertEqual(
            job["puzzle_digest"], "94e825c238b991fa", "saved job objects have this value"
        )

    def test_search_rejects_a_stale_result_without_a_digest(self):
        path = self.write_design(WALLED_DESIGN)
        (result,) = self.run_json("reference", path)
        job = {"state": "complete", "metric": "step", "result": result}
        self.run_neroli("verify", path, self.write_file("job.json", json.dumps(job)))
        for change, expected_error in (
            ({"start": "A....\n....."}, "optimal_moves is 6"),
            ({"start": "A.#..\n....#"}, "depth_histogram[5] is 2"),
        ):
            for document in (result, job):
                self.assert_rejected(WALLED_DESIGN | change, document, expected_error)

    def test_search_counts_the_goal_positions(self):
        design = {"start": "A..", "goal": ".A."}
        (result,) = self.run_json("reference", self.write_design(design))
        self.assert_rejected(design | {"goal": [[".A."], ["..A"]]}, result, "goal_positions is 1")

    def create_stale_design(self, goal_distance):
        """Returns a design, its bare result, and a version with a goal that is one move nearer."""

        def draw_grid(distance, lanes):
            rows = ["." * distance + "A", "#" * 32, *lanes, *[""] * (7 - len(lanes))]
            return [row.ljust(32, ".") for row in rows]

        labels = list("BCDEFGH")
        goal = draw_grid(goal_distance, [])
        design = {"metric": "step", "start": draw_grid(0, labels), "horizontal": labels}
        moves = [{"piece": "A", "path": "R"}] * goal_distance
        result = dict.fromkeys(("reachable_positions", "goal_positions", "depth_histogram"))
        result |= {"solvable": True, "optimal_moves": goal_distance, "solution": moves}
        nearer_goal = draw_grid(goal_distance - 2, [".B"])
        return design | {"goal": [goal]}, result, design | {"goal": [goal, nearer_goal]}

    def test_search_finds_a_nearer_goal_behind_a_million_positions(self):
        design, result, edited_design = self.create_stale_design(19)
        self.assert_rejected(edited_design, result, "optimal_moves is 19")
        process = self.run_neroli("verify", self.write_design(design), "result.json")
        self.assertIn("confirms the figures", process.stdout)

    def test_no_figure_beyond_the_local_search_is_shown_as_checked(self):
        # 24 million positions have a depth of at most 27.
        design, result, edited_design = self.create_stale_design(28)
        arguments = [self.write_design(edited_design), self.write_design(result, "result.json")]
        self.assertIn("Not checked: optimal_moves", self.run_neroli("verify", *arguments).stdout)
        process = self.run_neroli("render", *arguments, expected_status=1)
        self.assertIn("optimal_moves is 28, but a search of this puzzle finds 27", process.stderr)
        self.assertEqual(list(self.directory.glob("*.svg")), [])
        self.run_neroli("render", self.write_design(design), "result.json")
        self.assertTrue((self.directory / "design-solution.svg").exists())


class OutputFileTest(DesignTest):
    def test_no_output_replaces_an_input(self):
        pack = self.write_design([{"start": "A."}, {"start": "A.."}], "pack/pack.json")
        text = pack.read_text()
        for command, option in (("render", "--booklet"), ("hints", "-o")):
            for path, output in (
                (pack, pack),
                (pack.parent, pack),
                (pack, "new/../pack/pack.json"),
            ):
                process = self.run_neroli(command, path, option, output, expected_status=2)
                self.assertIn("is also an input", process.stderr)
                self.assertEqual(pack.read_text(), text)

    def test_no_output_replaces_a_file_of_the_cluster(self):
        self.run_neroli("cluster", "init", "--dir", "cluster", "--local", 1)
        arguments = [self.write_design(WALLED_DESIGN), "--config", "cluster/cluster.toml"]
        for name in ("token", "secret", "launch.json", "cluster.toml"):
            path = self.directory / "cluster" / name
            content = path.read_bytes()
            process = self.run_neroli("render", *arguments, "--booklet", path, expected_status=2)
            self.assertIn("is also an input", process.stderr)
            self.assertEqual(path.read_bytes(), content)

    def test_no_output_creates_the_client_tokens_of_the_cluster(self):
        self.run_neroli("cluster", "init", "--dir", "cluster", "--local", 1)
        arguments = [self.write_design(WALLED_DESIGN), "--config", "cluster/cluster.toml"]
        path = self.directory / "cluster" / "client_tokens"
        process = self.run_neroli("render", *arguments, "--booklet", path, expected_status=2)
        self.assertIn("is also an input", process.stderr)
        self.assertFalse(path.exists())

    def test_no_output_replaces_a_file_of_a_cluster_without_config(self):
        self.run_neroli("cluster", "init", "--dir", "cluster", "--local", 1)
        cluster = self.directory / "cluster"
        config = cluster / "cluster.toml"
        text = re.sub(r"(?m)^http_key_file.*", "", config.read_text())
        config.write_text('http_key_file = "tls/own.key"\n' + text)
        self.write_file("cluster/tls/own.key", "key")
        self.write_file("cluster/node-0.pid", "")
        (cluster / "secret").symlink_to((cluster / "secret").rename(self.directory / "moved"))
        (self.directory / "link").symlink_to(cluster / "token")
        design = self.write_design(WALLED_DESIGN)
        for command in (("hints", design, "-o"), ("render", design, "--start-only", "--booklet")):
            for name in ("token", "secret", "cluster.toml", "tls/own.key", "node-0.pid", "../link"):
                content = (cluster / name).read_bytes()
                self.run_neroli(*command, cluster / name, expected_status=2)
                self.assertEqual((cluster / name).read_bytes(), content)
            for name in ("cluster/output", "cluster/output", "cluster/tls/token", "token"):
                self.run_neroli(*command, name)
        (self.directory / "design-start.svg").symlink_to(cluster / "node-0.pid")
        self.run_neroli("render", design, "--start-only", expected_status=2)

    def test_output_outside_a_data_directory_can_have_the_name_of_a_store(self):
        for name in ("identity", "identity", "jobs.db", "jobs.db"):
            self.run_neroli("hints", self.write_design(WALLED_DESIGN), "-o", name)

    def test_no_image_replaces_an_input(self):
        design = self.write_design(WALLED_DESIGN)
        text = design.read_text()
        for suffix in ("start", "solution", "histogram"):
            link = self.directory / f"design-{suffix}.svg"
            link.symlink_to(design)
            process = self.run_neroli("render", design, expected_status=2)
            self.assertIn("is also an input", process.stderr)
            self.assertEqual(design.read_text(), text)
            link.unlink()

    def test_hints_remove_no_input_that_is_named_like_a_journal(self):
        pack = self.write_design({"start": "A."}, "spring-journal")
        self.run_neroli("hints", pack, "-o", "spring", expected_status=2)
        self.assertTrue(pack.exists())

    def test_hints_remove_the_journal_of_the_replaced_file(self):
        journal = self.write_file("hints.sqlite-wal", "stale")
        self.run_neroli("hints", PARKING, "-o", "hints.sqlite")
        self.assertFalse(journal.exists())

    def test_hints_of_a_large_board_take_about_their_counted_size(self):
        rows = [(label * 2).ljust(32, ".") for label in "AB"] + ["." * 32] * 30
        self.run_neroli("hints", self.write_design({"kind": "parking", "start": rows}), "-o", "h")
        with closing(sqlite3.connect(self.directory / "h")) as database:
            self.assertEqual(database.execute("SELECT count(*) FROM hints").fetchone(), (961,))
        self.assertLess((self.directory / "h").stat().st_size, 2.5 * 961 * (32 + 6 + 1024))


if __name__ == "__main__":
    run_tests()
