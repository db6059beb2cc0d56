"""A job's puzzle is edited, played, downloaded and run again."""

import base64
import json
import re
from xml.etree import ElementTree

from page_case import PageTest
from selenium.webdriver import Keys
from selenium.webdriver.common.print_page_options import PrintOptions
from support import HUARONG_DAO, REPOSITORY, WORKLOADS, run_tests

RULE_COMBINATIONS = [
    {"start": "AB.\nC..", "allowed": {"A": "++.\n..."}, "name": 'a"\\\n\x7f'},
    {"start": "ABC-.", "allowed": {"A": "+++.+"}},
    {"start": "ABCD.", "interchangeable": [["A", "C"]]},
    {"start": "AB-.", "goal": ["..AB", "_..A"], "interchangeable": [["A", "B"]]},
    {"start": "A.", "goal": ".."},
    {"kind": "parking", "start": ".AA\n.BB", "exit": "left", "interchangeable": [["A", "B"]]},
    {"kind": "parking", "start": "AA.\nBB.", "goal": ".AA\n...", "interchangeable": [["A", "B"]]},
    {"kind": "parking", "start": "AA.\n...", "goal": "...\n.AA"},
    {"start": "AB.#\nC...", "stops": {"A": "+.+.\n....", "B": ".+..\n..++"}, "metric": "push"},
    {"start": "A.A#\nAAA.\n.b..", "thin_walls": "....\n..+.\nRD..", "carry": True},
]


class ReuseTest(PageTest):
    def press_keys(self, label, *keys):
        piece = self.browser.find_visible(f"#play-board [data-label='{label}']")
        self.browser.run_script("arguments[0].focus()", piece)
        self.browser.press_keys(*keys)

    def test_reopened_puzzle_has_the_same_canonical_form(self):
        paths = [*WORKLOADS.glob("*.toml"), *REPOSITORY.glob("examples/*.toml")]
        paths.append(REPOSITORY / "examples" / "forklift.json")
        texts = [path.read_text() for path in paths] + list(map(json.dumps, RULE_COMBINATIONS))
        script = """
            const { formatPuzzle } = await import(`${origin}/board/native_puzzle.js`);
            const { fetchEntries } = await import(`${origin}/editor/design_check.js`);
            const readPuzzle = async (body) => (await fetchEntries({ body, query: {} }))[0].puzzle;
            return Promise.all(arguments[0].map(async (text) => {
              const puzzle = await readPuzzle(text);
              const pair = [puzzle, await readPuzzle(formatPuzzle(puzzle))];
              return pair.map((version) => [version?.name, version?.canonical_form]);
            }));"""
        pairs = self.run_api_script(script, texts)
        for text, (original, reopened) in zip(texts, pairs, strict=True):
            self.assertEqual(reopened, original, text)

    def test_job_is_run_again_and_edited(self):
        browser = self.browser
        self.submit_text(HUARONG_DAO.read_text())
        first_url = browser.driver.current_url
        browser.click_element("#repeat-job")
        browser.wait_until(lambda: browser.driver.current_url != first_url, "another job")
        browser.wait_for_text("#job-details", "Search time")
        browser.click_element("#edit-job")
        browser.wait_for_value(self.get_grid, "ABBC/ABBC/DEEF/DGHF/I..J")
        self.assertTrue(browser.find_visible("[name=force]").is_selected())
        browser.click_element("[name=force]")
        self.solve_design()
        self.assertIn("stored result", browser.get_text("#job-note"))

    def test_hardest_start_is_solved(self):
        browser = self.browser
        browser.click_element("#find-hardest-start")
        self.submit_text(HUARONG_DAO.read_text())
        self.assertEqual(self.get_figures()["Hardest start"], "93 moves")
        self.assertEqual(len(browser.find_all("#hardest-board .piece")), 10)
        browser.save_screenshot("hardest")
        browser.click_element("#solve-hardest")
        browser.wait_for_text("#job-figures", "Optimal moves\n93")

    def test_hardest_start_of_a_puzzle_with_the_longest_name_is_solved(self):
        self.browser.click_element("#find-hardest-start")
        self.submit_text(json.dumps({"name": "é" * 512, "start": "A..", "goal": "..A"}))
        self.browser.click_element("#solve-hardest")
        self.browser.wait_for_text("#job-name", "é" * 504 + ", hardest start")

    def test_edited_hardest_start_keeps_a_gate_under_a_piece(self):
        self.browser.click_element("#find-hardest-start")
        self.submit_text('metric = "step"\nstart = "A.-\\nB.#"\ngoal = "A..\\n..."')
        expected_figures = self.get_figures()
        self.browser.click_element("#edit-hardest")
        self.assertIn("allowed.B", self.browser.get_value("#puzzle-text"))
        self.solve_design()
        figures = self.get_figures()
        self.assertEqual(figures["Reachable positions"], expected_figures["Reachable positions"])
        self.assertEqual(f"{figures['Optimal moves']} moves", expected_figures["Hardest start"])

    def test_name_stays_text_and_names_the_downloads(self):
        name = "<img src=x onerror=alert(1)><b>&amp;"
        self.submit_text(json.dumps({"name": name, "start": "A..", "goal": "..A"}))
        self.assertEqual(self.browser.get_text("#job-name"), name)
        self.browser.wait_for_text("#job-list", name)
        self.assertEqual(self.browser.find_all("main img, main b"), [])

        stem = "img-src-x-onerror-alert-1-b-amp"
        svg = self.download_file("#download-solution", f"{stem}-solution.svg")
        self.assertEqual(ElementTree.fromstring(svg).findtext("{*}title"), name)
        self.download_file("#download-puzzle", f"{stem}.toml")
        self.assertEqual(
            self.run_json("check", self.browser.download_directory / f"{stem}.toml")[0]["name"],
            name,
        )

    def test_solution_sheet_prints_on_one_page(self):
        self.run_neroli("render", HUARONG_DAO)
        self.browser.driver.get(next(self.directory.glob("*-solution.svg")).as_uri())
        for page_centimeters in ((21.0, 29.7), (21.59, 27.94)):
            options = PrintOptions()
            options.page_width, options.page_height = page_centimeters
            options.shrink_to_fit = False
            pdf = base64.b64decode(self.browser.driver.print_page(options))
            (self.directory / "sheet.pdf").write_bytes(pdf)
            text = self.run_program("pdftotext", "-raw", "sheet.pdf", "-").stdout
            move_numbers = sorted(map(int, re.findall(r"(\d+)\. ?[A-J][UDLR]\d", text)))
            self.assertEqual(move_numbers, list(range(1, 82)))
            self.assertEqual(text.count("\f"), 1)

    def test_played_moves_are_counted_in_each_metric(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", 'start = "A..\\n..."\ngoal = "...\\n..A"')
        for metric, expected_moves in (
            ("step", "3 moves"),
            ("slide", "2 moves"),
            ("piece", "1 move"),
        ):
            browser.select_option("#metric", metric)
            browser.click_element("#play-design")
            self.press_keys("A", Keys.RIGHT, Keys.DOWN, Keys.UP, Keys.RIGHT, Keys.DOWN)
            self.assertEqual(browser.get_text("#play-status"), f"Solved in {expected_moves}.")
            browser.click_element("#close-game")

    def test_path_that_returns_to_its_start_is_no_move(self):
        self.browser.paste_text("#puzzle-text", 'metric = "piece"\nstart = "A..\\n..."')
        self.browser.click_element("#play-design")
        self.press_keys("A", Keys.RIGHT, Keys.DOWN, Keys.LEFT, Keys.UP)
        self.assertEqual(self.browser.get_text("#play-status"), "0 moves.")

    def test_play_obeys_the_rules(self):
        browser = self.browser
        self.submit_text(
            'start = "A.-.\\n#B-.\\n.C.."\ngoal = "...A\\n....\\n...."\nvertical = ["C"]'
        )
        browser.click_element("#play-job")
        self.press_keys("A", Keys.UP, Keys.LEFT, Keys.DOWN)
        self.press_keys("B", Keys.LEFT, Keys.RIGHT, Keys.DOWN)
        self.press_keys("C", Keys.LEFT, Keys.RIGHT, Keys.DOWN)
        self.assertEqual(browser.get_text("#play-status"), "0 moves. The optimum is 1.")

        piece = browser.find_visible("#play-board [data-label=A]")
        browser.drag_through(piece, browser.find_all("#play-board .goal")[0])
        self.assertEqual(browser.get_text("#play-status"), "Solved in 1 move. The optimum is 1.")
        browser.save_screenshot("play")
        browser.click_element("#undo-move")
        self.assertEqual(self.get_piece_offset("A", "#play-board"), [0, 0])
        self.press_keys("B", Keys.UP)
        browser.click_element("#edit-position")
        self.assertIn("AB-.\n#.-.\n.C..", browser.get_value("#puzzle-text"))


if __name__ == "__main__":
    run_tests()
