"""`neroli render`: SVG images and PDF booklets."""

import json
import re
from xml.etree import ElementTree

from support import (
    HUARONG_DAO,
    LARGE_PUZZLE,
    PARKING,
    REPOSITORY,
    WORKLOADS,
    CommandTest,
    run_tests,
)

LOTS = REPOSITORY / "examples" / "lots.txt"


class ImageTest(CommandTest):
    def test_images_of_a_json_array_are_named_by_index(self):
        (self.directory / "pack.json").write_text('[{"start": "A."}, {"start": "A.."}]')
        output = self.run_neroli("render", "pack.json", "--start-only").stdout
        self.assertEqual(output.split(), ["pack-1-start.svg", "pack-2-start.svg"])

    def test_render_writes_three_images(self):
        result = self.write_file("r.json", self.run_neroli("reference", PARKING, "--json").stdout)
        paths = self.run_neroli("render", PARKING, result, "-o", "images").stdout.split()
        names = ("start", "solution", "histogram")
        self.assertEqual(paths, [f"images/small-parking-{name}.svg" for name in names])
        for path in paths:
            self.assertTrue(ElementTree.parse(self.directory / path).getroot().tag.endswith("svg"))

        solved_paths = self.run_neroli("render", PARKING).stdout.split()
        self.assertEqual(
            [(self.directory / path).read_text() for path in solved_paths],
            [(self.directory / path).read_text() for path in paths],
        )
        output = self.run_neroli("render", PARKING, "--start-only").stdout
        self.assertEqual(output, "small-parking-start.svg\n")

    def test_replaced_file_stays_private(self):
        path = self.directory / "small-parking-start.svg"
        path.touch(mode=0o600)
        self.run_neroli("render", PARKING, "--start-only")
        self.assertIn("<svg", path.read_text())
        self.assertEqual(path.stat().st_mode & 0o777, 0o600)

    def test_each_puzzle_gets_files_of_its_own(self):
        first = self.write_file("a/p.json", '{"start": "A."}')
        second = self.write_file("b/p.json", '{"start": ".B"}')
        output = self.run_neroli("render", first, second, "--start-only").stdout
        self.assertEqual(output.split(), ["p-start.svg", "p.2-start.svg"])
        paths = self.run_neroli("render", LOTS).stdout.split()
        self.assertEqual(paths[1::3], [f"lots-{line}-solution.svg" for line in (2, 3, 4)])

    def test_name_with_noncharacters_is_well_formed(self):
        puzzle = self.write_file("p.json", json.dumps({"name": "a\ufffe\uffffé", "start": "A."}))
        for path in self.run_neroli("render", puzzle).stdout.split():
            self.assertEqual(ElementTree.parse(self.directory / path).findtext("{*}title"), "a  é")


class BookletTest(CommandTest):
    def render_booklet(self, *arguments, expected_status=0):
        return self.run_neroli(
            "render", *arguments, "--booklet", "b.pdf", expected_status=expected_status
        )

    def extract_text(self, mode="-raw"):
        process = self.run_program("pdftotext", mode, "b.pdf", "-")
        self.assertEqual(process.stderr, "")
        return process.stdout

    def test_cards_precede_their_solutions(self):
        paths = [PARKING, HUARONG_DAO, WORKLOADS / "small-unsolvable.toml", LOTS, PARKING]
        self.assertEqual(self.render_booklet(*paths).stdout, "b.pdf\n")
        pages = self.extract_text().split("\f")[:-1]
        for text in (
            "Advanced · 25 moves",
            "Master · 81 moves",
            "Unsolvable",
            "6. lots:4",
            "Bring A to the exit.",
        ):
            self.assertIn(text, pages[0])
        self.assertIn("Cards · page 2", pages[1])
        self.assertEqual("".join(pages[2:]).count("Solved"), 6)

    def test_every_move_is_inside_the_margins(self):
        corridor = "\n".join(["." * 32, "#" * 31 + ".", "." * 32] + ["#" * 32] * 29)
        goal = corridor.replace("\n.", "\nA", 1)
        puzzle = {"name": "W" * 1000, "metric": "step", "start": "A" + corridor[1:], "goal": goal}
        path = self.write_file("corridor.json", json.dumps(puzzle))
        for paper, width, height in (("A4", 595, 842), ("letter", 612, 792)):
            self.render_booklet(HUARONG_DAO, path, "--paper", paper)
            numbers = re.findall(r"(\d+)\. ?[A-J][UDLR]\d", self.extract_text())
            self.assertEqual(list(map(int, numbers)), [*range(1, 82), *range(1, 65)])
            document = ElementTree.fromstring(self.extract_text("-bbox"))
            page = document.find(".//{*}page")
            self.assertEqual(
                [round(float(page.get(key))) for key in ("width", "height")], [width, height]
            )
            for word in document.iterfind(".//{*}word"):
                left, top, right, bottom = map(float, word.attrib.values())
                self.assertGreater(min(left, top, width - right, height - bottom), 20, word.text)

    def test_name_stays_text_and_missing_characters_are_reported(self):
        puzzle = self.write_file("p.json", json.dumps({"name": "Łoś) Tj (\\ Ж 道", "start": "A."}))
        self.assertRegex(self.render_booklet(puzzle).stderr, "道.*--font")
        self.assertIn("Łoś) Tj (\\ Ж ?", self.extract_text())

    def test_start_only_solves_nothing(self):
        self.render_booklet(LARGE_PUZZLE, "--start-only")
        self.assertEqual(self.extract_text().count("\f"), 1)

    def test_bad_input_writes_nothing(self):
        ragged = self.write_file("ragged.toml", 'start = "AB\\nC"')
        for arguments, expected_text in (
            ([ragged], "ragged.toml"),
            (["--paper", "a5"], "letter"),
            (["--font", ragged], "TrueType"),
        ):
            process = self.render_booklet(PARKING, *arguments, expected_status=2)
            self.assertIn(expected_text, process.stderr)
        self.assertFalse((self.directory / "b.pdf").exists())


if __name__ == "__main__":
    run_tests()
