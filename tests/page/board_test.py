"""What a board and a histogram mark, and the labels of a hardest start."""

import json
import tomllib

from page_case import PageTest
from selenium.webdriver import Keys
from support import run_tests


class BoardTest(PageTest):
    def use_as_start(self, label, key):
        self.browser.click_element("#play-design")
        piece = self.browser.find_visible(f"#play-board [data-label='{label}']")
        self.browser.run_script("arguments[0].focus()", piece)
        self.browser.press_keys(key)
        self.browser.click_element("#edit-position")
        self.browser.find_visible("#preview-board[aria-busy=false]")

    def test_gate_stays_visible_after_a_start_that_covers_it(self):
        self.browser.paste_text("#puzzle-text", 'start = "A-.\\n.B."\ngoal = "..A\\n..."')
        for _ in range(2):  # Onto the gate, and off it.
            self.use_as_start("A", Keys.RIGHT)
            gates = self.browser.find_all("#preview-board .gate")
            origins = [(gate.get_attribute("x"), gate.get_attribute("y")) for gate in gates]
            self.assertEqual(origins, [("40", "0")])

    def test_goal_is_outlined_unless_it_is_of_tiles(self):
        for start, goal, expected_count in (
            ("AAB.\nAAB.\nC...", "B.AA\nB.AA\n....", 2),
            ("AB.", ".AB", 2),
            ("12\n.3", "12\n3.", 0),
        ):
            self.submit_text(json.dumps({"start": start, "goal": goal}))
            self.assertEqual(len(self.browser.find_all("#replay-board .goal")), expected_count)
            self.open_editor()

    def test_table_of_the_histogram_marks_the_optimum(self):
        self.submit_text('metric = "step"\nstart = "A..."\ngoal = "..A."')
        self.browser.click_element("#depth-histogram summary")
        self.browser.find_visible("#depth-histogram td")
        depths = self.browser.get_text("#depth-histogram td:first-child").splitlines()
        self.assertEqual(depths, ["0", "1", "2 (optimal)", "3"])

    def test_hardest_start_keeps_each_car_in_its_column(self):
        # Row by row, C precedes B in the start, but follows it in the hardest start.
        rows = ["...C.", "...C.", "XX...", "..B..", "..B.."]
        for prefix in ("", "car"):
            tokens = [[prefix + cell if cell in "BC" else cell for cell in row] for row in rows]
            puzzle = {"name": f"lot{prefix}", "kind": "parking", "metric": "step", "start": tokens}
            path = self.write_file("lot.json", json.dumps(puzzle))
            self.open_job(*self.submit_files(path, "--hardest-start"))
            text = self.download_file("#download-hardest", f"lot{prefix}-hardest-start.toml")
            start = tomllib.loads(text)["start"]
            self.assertEqual(start.split(), self.list_jobs()[0]["hardest_start"]["start"].split())
            cells = start.split() if prefix else "".join(start.split())
            indices = [cells.index(prefix + label) for label in "BC"]
            self.assertEqual([divmod(index, 5) for index in indices], [(1, 2), (1, 3)])


if __name__ == "__main__":
    run_tests()
