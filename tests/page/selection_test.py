"""The selected puzzle of a pack is the one that is solved, also after edits."""

import json

from page_case import PageTest
from selenium.webdriver import Keys
from support import run_tests

PUZZLES = [
    {"name": 'a "],[{', "start": ["A.."], "goal": ["..A"]},
    {"name": "b", "start": ["B..."], "goal": ["...B"]},
    {"name": "c", "start": ["C...."], "goal": ["....C"]},
]
GRIDS = [
    "....\nXX..\n....\n....\n",
    ".....\n.....\nXX...\n.....\n.....\n",
    "......\n......\nXX....\n......\n......\n......\n",
]


class SelectionTest(PageTest):
    def select_second_puzzle(self, text):
        self.browser.paste_text("#puzzle-text", "")
        self.browser.paste_text("#puzzle-text", text)
        self.browser.find_visible("#preview-board[aria-busy=false]")
        self.browser.click_element("#pack-entry option:nth-child(2)")

    def type_at(self, offset, *keys):
        self.browser.run_script(
            "arguments[0].focus(); arguments[0].setSelectionRange(arguments[1], arguments[1])",
            self.browser.find_visible("#puzzle-text"),
            offset,
        )
        self.browser.press_keys(*keys)

    def test_element_of_a_json_array_is_solved(self):
        for indent in (None, 2):
            self.select_second_puzzle(json.dumps(PUZZLES, indent=indent))
            self.browser.driver.refresh()
            self.solve_design()
            self.assertEqual(self.browser.get_text("#job-name"), "b")
            self.open_editor()

    def test_selection_follows_an_element_when_a_similar_one_is_typed_before_it(self):
        text = json.dumps(PUZZLES)
        self.select_second_puzzle(text)
        self.type_at(text.index('{"name": "b"'), '{"name": "new", "start": "A."}, ')
        self.solve_design()
        self.assertEqual(self.browser.get_text("#job-name"), "b")

    def test_selection_follows_a_grid_that_gets_a_title(self):
        self.select_second_puzzle("\n".join(GRIDS))
        self.type_at(len(GRIDS[0]) + 1, Keys.ENTER, Keys.UP, "The middle lot:")
        self.solve_design()
        self.assertEqual(self.get_figures()["Reachable positions"], "4")


if __name__ == "__main__":
    run_tests()
