"""`neroli render`: SVG images and PDF booklets."""

import json
import re
import subprocess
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
EASY_LOT = "oooooooooBooAAoBoooooooooooooooooooo"
WHITE = "ffffff"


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

    def test_start_shows_each_distinct_mask(self):
        allowed = {"A": ["++.", "..."], "B": ["++.", "..."], "C": ["...", "+++"]}
        self.write_file("p.json", json.dumps({"start": ["AB.", "CD."], "allowed": allowed}))
        self.run_neroli("render", "p.json", "--start-only")
        texts = ElementTree.parse(self.directory / "p-start.svg").iterfind(".//{*}text")
        captions = [text.text for text in texts if text.text.startswith("Open to")]
        self.assertEqual(captions, ["Open to A, B", "Open to C"])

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
            "Expert · 25 moves",
            "Master · 81 moves",
            "Unsolvable",
            "6. lots:4",
            "Bring A to the exit.",
        ):
            self.assertIn(text, pages[0])
        self.assertIn("Cards · page 2", pages[1])
        self.assertEqual("".join(pages[2:]).count("Solved"), 6)

    def test_title_does_not_repeat_the_move_count(self):
        names = ("Box, card 1, 2 moves", "Box, 3 moves")
        cards = [{"name": name, "metric": "step", "start": "A..", "goal": "..A"} for name in names]
        self.render_booklet(self.write_file("pack.json", json.dumps(cards)))
        lines = self.extract_text().split("\f")[0].splitlines()
        self.assertIn("Box, card 1", lines)
        self.assertIn("2. Box, 3 moves", lines)

    def read_pixels(self, page_number):
        """Returns a function from a point, in millimeters, to its color."""
        command = f"pdftoppm -r 254 -f {page_number} -l {page_number} b.pdf".split()
        image = subprocess.check_output(command, cwd=self.directory)
        _, size, _, pixels = image.split(b"\n", 3)
        width = int(size.split()[0])
        return lambda x, y: pixels[3 * (round(10 * y) * width + round(10 * x)) :][:3].hex()

    def test_tiers_come_from_the_pack_or_divide_its_range(self):
        self.render_booklet(LOTS, "--tiers", "Easy,Medium,Hard")
        tiers = re.findall(r"(\w+) · (\d+) moves", self.extract_text())
        self.assertEqual(tiers, [("Hard", "22"), ("Medium", "20"), ("Easy", "16")])
        pack = self.write_file("pack.csv", f"Tier,board\nGrün) Tj,{EASY_LOT}\n,{EASY_LOT}")
        self.render_booklet(pack, "--solutions", "none")
        lines = [line for line in self.extract_text().splitlines() if "2 moves" in line]
        self.assertEqual(lines, ["Grün) Tj · 2 moves", "2 moves"])

    def test_solutions_are_text_or_absent(self):
        [job] = self.run_json("solve", HUARONG_DAO)
        for options in (["--solutions", "text"], ["--solutions", "none", "--backs", "solution"]):
            self.render_booklet(HUARONG_DAO, *options)
            _, page, _ = self.extract_text("-layout").split("\f")
            moves = re.findall(r"\b[A-J](?:[UDLR]\d)+\b(?! moves)", page)
            self.assertEqual(moves, job["card_notation"])
        self.render_booklet(HUARONG_DAO, "--solutions", "none")
        self.assertEqual(self.extract_text().count("\f"), 1)

    def test_backs_follow_each_page_with_mirrored_columns(self):
        self.render_booklet(LOTS, LOTS, LOTS, "--start-only", "--backs", "plain")
        pages = self.extract_text("-layout").split("\f")[:-1]
        self.assertEqual(
            [page.split("Backs")[0].split() for page in pages[1::2]],
            [["2", "1", "4", "3", "6", "5"], ["8", "7", "9"]],
        )

    def test_card_has_its_size_and_bleed(self):
        for paper, center_x, center_y in (("a4", 105, 148.5), ("letter", 107.95, 139.7)):
            options = ("--card-size", "5x6in", "--bleed", "4", "--paper", paper)
            self.render_booklet(PARKING, "--start-only", *options)
            get_color = self.read_pixels(1)
            left, top = center_x - 63.5, center_y - 76.2
            frame_color = get_color(left + 1, top + 1)
            self.assertNotEqual(frame_color, WHITE)
            self.assertEqual(get_color(left - 3.7, top - 3.7), frame_color)
            self.assertEqual(get_color(left - 4.3, center_y), WHITE)
            mark_colors = {get_color(left + offset, top - 8) for offset in (-0.1, 0, 0.1)}
            self.assertNotEqual(mark_colors, {WHITE})
            self.assertEqual(get_color(left + 1, top - 8), WHITE)

    def test_each_physical_piece_has_its_own_color(self):
        puzzle = self.write_file("p.json", '{"start": ["AB", "AB"]}')
        for scheme, expected_color_count in (("shape", 1), ("piece", 2)):
            options = ("--card-size", "150x200", "--colors", scheme)
            self.render_booklet(puzzle, "--start-only", *options)
            get_color = self.read_pixels(1)
            self.assertEqual(len({get_color(x, 157) for x in (91, 105)}), expected_color_count)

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
            (["--card-size", "200x200"], "at most 190x277 mm"),
            (["--card-size", "63"], "63x88"),
            (["--bleed", "3"], "--card-size"),
            (["--tiers", ","], "--tiers"),
            (["--backs", "solution", "--start-only"], "--start-only"),
            (["--font", ragged], "TrueType"),
        ):
            process = self.render_booklet(PARKING, *arguments, expected_status=2)
            self.assertIn(expected_text, process.stderr)
        self.assertFalse((self.directory / "b.pdf").exists())


if __name__ == "__main__":
    run_tests()
