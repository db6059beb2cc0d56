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
CARDS = [
    "ooooooooooooAAoooooooooooooooooooooo",
    "BoooCCBoDDEoAAFGEHIIFGoHJJooKoLLLoKo",
    "oooooooooBooAAoBoooooooooooooooooooo",
]
NEW_CARD = "ooooAAoooooooooo"  # The only one of 4 x 4 cells.


class SelectionTest(PageTest):
    def select_second_puzzle(self, text):
        self.browser.paste_text("#puzzle-text", "")
        self.browser.paste_text("#puzzle-text", text)
        self.browser.find_visible("#preview-board[aria-busy=false]")
        self.browser.click_element("#pack-entry option:nth-child(2)")

    def type_at(self, offset, *keys):
        self.browser.select_range("#puzzle-text", offset, offset)
        self.browser.press_keys(*keys)

    def select_text(self, part):
        start = self.browser.get_value("#puzzle-text").index(part)
        self.browser.select_range("#puzzle-text", start, start + len(part))

    def get_checked_summary(self):
        self.browser.find_visible("#preview-board[aria-busy=false]")
        return self.browser.get_text("#preview-summary")

    def test_line_that_is_pasted_after_an_undo_replaces_the_same_card(self):
        browser = self.browser
        self.select_second_puzzle("\n".join(CARDS))
        browser.copy_text(NEW_CARD)
        self.select_text(CARDS[1])
        for key in "vzv":
            browser.press_shortcut(key)
        self.assertEqual(browser.get_value("#puzzle-text").split(), [CARDS[0], NEW_CARD, CARDS[2]])
        self.assertIn("4 × 4", self.get_checked_summary())

    def test_card_pasted_over_most_of_the_text_is_solved_with_the_options(self):
        browser = self.browser
        long_line = f"60 {CARDS[1]} 1000"
        self.select_second_puzzle(f"{NEW_CARD}\n{long_line}")
        browser.type_text("[name=textName]", "Pack")
        browser.select_option("#metric", "step")
        browser.copy_text(CARDS[2])
        self.select_text(long_line)
        browser.press_shortcut("v")
        self.solve_design()
        [job] = self.list_jobs()
        self.assertEqual([job["name"], job["metric"]], ["Pack:2", "step"])

    def test_card_pasted_after_deleting_the_selected_one_is_selected(self):
        browser = self.browser
        cases = [
            ("\n", f"{CARDS[1]}\n", f"{NEW_CARD}\n"),
            ("\n", CARDS[1], NEW_CARD),
            ("\n", f"\n{CARDS[1]}", f"\n{NEW_CARD}"),
            ("\n", f"{CARDS[1]}\n", f"# New\n{NEW_CARD}\n"),
            ("\n# Next\n", f"# Next\n{CARDS[1]}\n", f"# New\n{NEW_CARD}\n"),
        ]
        for separator, deleted_text, pasted_text in cases:
            with self.subTest(deleted_text=deleted_text, pasted_text=pasted_text):
                self.select_second_puzzle(separator.join(CARDS))
                browser.copy_text(pasted_text)
                self.select_text(deleted_text)
                browser.press_keys(Keys.DELETE)
                self.assertIn("6 × 6", self.get_checked_summary())
                browser.press_shortcut("v")
                self.assertIn("4 × 4", self.get_checked_summary())

    def test_selection_follows_a_card_that_is_cut_and_pasted(self):
        for is_moved in (False, True):
            self.select_second_puzzle(f"{CARDS[0]}\n{NEW_CARD}\n{CARDS[2]}\n")
            self.select_text(f"{NEW_CARD}\n")
            self.browser.press_shortcut("x")
            if is_moved:
                self.browser.press_shortcut(Keys.END)
            self.browser.press_shortcut("v")
            self.assertIn("4 × 4", self.get_checked_summary())
            self.assertEqual(self.browser.get_value("#pack-entry"), "3" if is_moved else "2")

    def test_retyped_card_is_selected(self):
        self.select_second_puzzle("\n".join(CARDS))
        backspaces = Keys.BACKSPACE * (len(CARDS[1]) + 1)
        self.type_at(len("\n".join(CARDS[:2])), backspaces, Keys.ENTER, NEW_CARD)
        self.assertIn("4 × 4", self.get_checked_summary())

    def test_selector_of_an_outdated_text_is_disabled(self):
        self.select_second_puzzle("\n".join(CARDS))
        self.browser.run_script("window.fetch = () => new Promise(() => {})")
        self.type_at(0, Keys.ENTER)
        self.assertFalse(self.browser.find_visible("#pack-entry").is_enabled())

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
