"""The drawing tools, undo, and the stored design."""

import json
import string

from page_case import PageTest
from selenium.webdriver import Keys
from support import run_tests

LOT_ROWS = ["BB...C", "D..E.C", "DAAE.C", "D..E..", "F...GG", "F.HHH."]


class DrawingTest(PageTest):
    def draw_stroke(self, *cells):
        self.browser.drag_through(*(self.find_cell("start", *cell) for cell in cells))

    def test_drawn_puzzle_is_solved(self):
        browser = self.browser
        self.start_drawing(5, 4)
        self.draw_stroke((0, 0), (0, 1))
        browser.wait_for_text("#preview-summary", "1 piece,")
        keys = [Keys.ARROW_DOWN] * 4 + ["#"]
        self.find_cell("start", 0, 0).send_keys(*keys)

        browser.select_option("#goal-tool", "A")
        self.find_cell("goal", 4, 0).click()
        browser.wait_for_text("#preview-error", "wall")
        self.assertEqual(browser.find_all(".invalid"), [self.find_cell("goal", 4, 0)])
        browser.save_screenshot("drawing")

        self.find_cell("goal", 4, 2).click()
        self.solve_design()
        # A domino has 5 x 3 placements, and the wall blocks one.
        self.assertEqual(self.get_figures()["Reachable positions"], "14")
        self.assertEqual(self.get_figures()["Optimal moves"], "1")

    def test_user_chooses_the_target_of_a_parking_lot(self):
        browser = self.browser
        self.start_drawing(6, 6)
        browser.select_option("#drawing-kind", "parking")
        cells = "".join(LOT_ROWS)
        for label in dict.fromkeys(cells.replace(".", "")):
            self.draw_stroke(divmod(cells.index(label), 6), divmod(cells.rindex(label), 6))
        browser.wait_for_text("#preview-error", "Choose the target")
        self.assertFalse(browser.find_visible("#submit-puzzle").is_enabled())

        browser.click_element("#edit-as-text")
        browser.wait_for_text("#preview-error", 'target: piece ""')
        browser.click_element("#undo-change")

        browser.select_option("#drawing-target", self.find_cell("start", 2, 1).text)
        browser.wait_for_text("#preview-summary", "8 pieces")
        browser.save_screenshot("parking")
        self.solve_design()
        self.assertEqual(self.get_figures()["Optimal moves"], "8")

    def test_new_piece_inherits_nothing_from_an_erased_one(self):
        browser = self.browser
        self.start_drawing(2, 4)
        browser.select_option("#drawing-kind", "parking")
        self.draw_stroke((0, 0), (0, 1))
        self.draw_stroke((1, 0), (1, 1))
        browser.select_option("#drawing-target", "A")
        browser.select_option("#goal-tool", "A")
        self.find_cell("goal", 0, 2).click()
        self.assertEqual(self.get_grid("goal"), "..AA/....")
        browser.select_option("#start-tool", ".")
        self.draw_stroke((0, 0), (0, 1))
        browser.select_option("#start-tool", "piece")
        self.draw_stroke((1, 2), (1, 3))
        self.assertEqual([self.get_grid(), self.get_grid("goal")], ["..../BBAA", "..../...."])
        self.assertEqual(browser.get_value("#goal-tool"), "")
        browser.wait_for_text("#preview-error", "Choose the target")

    def test_axis_of_a_one_cell_car_is_chosen(self):
        browser = self.browser
        self.start_drawing(2, 4)
        browser.select_option("#drawing-kind", "parking")
        self.draw_stroke((0, 0), (0, 1))
        self.draw_stroke((0, 2))
        browser.select_option("#drawing-target", "A")
        browser.wait_for_text("#preview-error", "Choose the axis of car B")
        browser.select_option("#car-axes select", "vertical")
        browser.wait_for_text("#preview-summary", "2 pieces")
        browser.save_screenshot("axis")
        self.solve_design()
        self.assertEqual(self.get_figures()["Optimal moves"], "2")
        self.open_editor()
        browser.click_element("#clear-drawing")
        self.open_job(self.list_jobs()[0]["id"])
        browser.click_element("#edit-job")
        self.assertEqual(browser.get_value("#car-axes select"), "vertical")

    def test_goal_tool_is_explained_and_kept(self):
        self.start_drawing(2, 2)
        self.browser.select_option("#goal-tool", "_")
        self.draw_stroke((0, 0))
        self.assertEqual(self.browser.get_value("#goal-tool"), "_")
        self.assertIn("must be empty", self.browser.get_text("#goal-hint"))

    def test_stroke_skips_no_cell_and_overwrites_no_piece(self):
        self.start_drawing(3, 6)
        self.draw_stroke((0, 4), (2, 4), (1, 4))
        self.draw_stroke((0, 0), (0, 5))
        self.assertEqual(self.get_grid(), "BBBBA./....A./......")
        self.browser.select_option("#start-tool", "move")
        self.draw_stroke((0, 0), (2, 0), (2, 5))
        self.assertEqual(self.get_grid(), "....A./....A./..BBBB")

    def test_each_change_is_undone_also_after_a_reload(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", 'start = "Z."')
        self.start_drawing(2, 3)
        self.draw_stroke((1, 0), (1, 2))
        browser.type_text("#row-count", 1)
        self.assertEqual(self.get_grid(), "...")
        browser.type_text("#row-count", 2)
        self.assertEqual(self.get_grid(), ".../AAA")
        for button in ("#clear-drawing", "#edit-as-text"):
            browser.click_element(button)
        browser.driver.switch_to.alert.accept()
        browser.click_element("#load-example")
        browser.driver.refresh()
        self.assertIn("Huarong Dao", browser.get_value("#puzzle-text"))
        for _ in range(3):
            browser.click_element("#undo-change")
        self.assertEqual(self.get_grid(), ".../AAA")

        self.draw_stroke((0, 0), (0, 1), (0, 2))
        self.find_cell("start", 0, 0).send_keys(Keys.CONTROL, "z")
        self.assertEqual(self.get_grid(), ".../AAA")
        browser.click_element("#redo-change")
        self.assertEqual(self.get_grid(), "BBB/AAA")
        browser.click_element("#input-mode label")
        self.assertEqual(browser.get_value("#puzzle-text"), 'start = "Z."')

    def test_piece_without_a_free_label_is_reported(self):
        labels = [label for label in string.ascii_letters + string.digits if label not in "Xxo0"]
        self.browser.paste_text("#puzzle-text", json.dumps({"start": [labels[:29], labels[29:]]}))
        self.browser.click_element("#edit-as-drawing")
        self.browser.type_text("#row-count", 3)
        self.draw_stroke((2, 0))
        self.assertIn("All 58 labels", self.browser.get_text("#drawing-error"))

    def test_refused_stroke_or_key_is_explained(self):
        browser = self.browser
        self.start_drawing(2, 3)
        self.draw_stroke((0, 0), (0, 1))
        self.find_cell("start", 1, 0).send_keys("#", "?")
        self.assertIn("not ?", browser.get_text("#drawing-error"))
        for grid, tool, cell, expected_message in (
            ("start", "piece", (1, 0), "Erase this cell"),
            ("start", "move", (1, 2), "must start on a piece"),
            ("goal", "", (0, 0), "Choose a piece"),
            ("goal", "A", (0, 2), "Piece A does not fit"),
        ):
            browser.select_option(f"#{grid}-tool", tool)
            self.find_cell(grid, *cell).click()
            self.assertIn(expected_message, browser.get_text("#drawing-error"))
        self.find_cell("goal", 0, 1).click()
        self.assertEqual(browser.get_text("#drawing-error"), "")
        self.assertEqual([self.get_grid(), self.get_grid("goal")], ["AA./#..", ".AA/..."])

    def test_hidden_cells_outlast_a_stroke_until_they_are_discarded(self):
        browser = self.browser
        self.start_drawing(3, 3)
        self.draw_stroke((2, 0), (2, 1))
        self.draw_stroke((1, 2), (2, 2))
        browser.select_option("#goal-tool", "A")
        self.find_cell("goal", 2, 1).click()
        browser.type_text("#row-count", 2)
        self.draw_stroke((0, 0))
        browser.select_option("#start-tool", "move")
        self.draw_stroke((1, 2), (0, 2))
        self.assertIn("Piece B cannot move", browser.get_text("#drawing-error"))
        self.assertIn("omits 5 drawn cells", browser.get_text("#hidden-cells"))
        browser.save_screenshot("hidden-cells")
        browser.type_text("#row-count", 3)
        self.assertEqual([self.get_grid(), self.get_grid("goal")], ["C../..B/AAB", ".../.../.AA"])
        browser.type_text("#row-count", 2)
        browser.click_element("#discard-hidden-cells")
        browser.type_text("#row-count", 3)
        self.assertEqual([self.get_grid(), self.get_grid("goal")], ["C../..B/...", ".../.../..."])

    def test_wall_in_the_goal_does_not_replace_the_target(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", "....\nAAB.\n..B.\n....")
        browser.click_element("#edit-as-drawing")
        self.find_cell("goal", 0, 0).send_keys("#")
        self.solve_design()
        self.assertEqual(self.get_figures()["Optimal moves"], "2")

    def test_thin_walls_are_erased_and_discarded(self):
        browser = self.browser
        self.start_drawing(3, 3)
        browser.select_option("#start-tool", "right")
        self.draw_stroke((0, 0), (2, 0))
        browser.select_option("#start-tool", ".")
        self.draw_stroke((0, 0))
        self.assertEqual(len(browser.find_all("#start-grid .right-wall")), 2)
        browser.type_text("#row-count", 2)
        self.assertIn("omits 1 thin wall", browser.get_text("#hidden-cells"))
        browser.click_element("#discard-hidden-cells")
        browser.type_text("#row-count", 3)
        self.assertEqual(browser.find_all(".right-wall"), [self.find_cell("start", 1, 0)])

    def test_goal_piece_that_is_placed_again_leaves_no_hidden_copy(self):
        self.start_drawing(2, 2)
        self.draw_stroke((0, 0))
        self.browser.select_option("#goal-tool", "A")
        self.find_cell("goal", 1, 1).click()
        self.browser.type_text("#row-count", 1)
        self.find_cell("goal", 0, 1).click()
        self.browser.type_text("#row-count", 2)
        self.assertEqual(self.get_grid("goal"), ".A/..")

    def test_size_is_validated_and_applies_to_the_next_click(self):
        self.start_drawing(1, 2)
        self.draw_stroke((0, 0))
        for text in ("0", "33", "1.5"):
            self.browser.type_text("#column-count", text)
            self.browser.wait_for_text("#preview-error", "Columns must be an integer from 1 to 32")
        self.browser.type_text("#column-count", 7)
        self.solve_design()
        self.assertEqual(self.get_figures()["Reachable positions"], "7")


if __name__ == "__main__":
    run_tests()
