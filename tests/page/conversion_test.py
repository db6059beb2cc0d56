"""No conversion between the text, the drawing and a played position drops input."""

import json

from page_case import LOTS, PageTest
from selenium.webdriver import Keys
from selenium.webdriver.support.expected_conditions import alert_is_present
from support import HUARONG_DAO, run_tests

# The drawing tools cannot express these, so they open as text.
TEXT_ONLY_PUZZLES = [{"name": name, "start": "A..", "allowed": {"A": "++."}} for name in "ab"]
TEXT_ONLY_PACK = json.dumps(TEXT_ONLY_PUZZLES)


class ConversionTest(PageTest):
    def select_mode(self, mode):
        self.browser.click_element(f"#input-mode label:has([value={mode}])")

    def wait_for_question(self, expected_text):
        alert = self.browser.wait_until(lambda: alert_is_present()(self.browser.driver), "a dialog")
        self.assertIn(expected_text, alert.text)
        return alert

    def convert_text(self, text):
        self.browser.paste_text("#puzzle-text", text)
        self.browser.click_element("#edit-as-drawing")
        self.browser.find_visible("#draw-panel")

    def test_text_and_drawing_each_keep_their_metric(self):
        browser = self.browser
        browser.select_option("#metric", "step")
        self.convert_text(HUARONG_DAO.read_text())
        self.select_mode("paste")
        self.solve_design()
        self.assertEqual(self.get_figures()["Optimal moves"], "116")
        self.open_editor()
        browser.click_element("#load-example")
        self.select_mode("draw")
        self.assertEqual(browser.get_value("#metric"), "step")
        browser.wait_for_text("#preview-summary", "step metric")

    def test_later_option_of_the_text_is_replaced_only_after_a_question(self):
        self.convert_text('start = "A.."')
        self.select_mode("paste")
        self.browser.select_option("#metric", "step")
        self.select_mode("draw")
        self.browser.click_element("#edit-as-text")
        self.wait_for_question("Replace the text").dismiss()

    def test_drawing_of_an_earlier_release_keeps_its_metric(self):
        design = {"mode": "draw", "text": "", "metric": "step", "drawingMetric": "piece"}
        self.browser.find_visible("#editor-view")
        self.browser.run_script(
            """for (const key of Object.keys(sessionStorage)) {
              if (key.endsWith("neroli-design")) sessionStorage.setItem(key, arguments[0]);
            }""",
            json.dumps([{**design, "startRows": ["A."]}]),
        )
        self.browser.driver.refresh()
        self.browser.wait_for_text("#preview-summary", "step metric")

    def test_newer_copy_is_named_and_replaced_only_after_a_question(self):
        browser = self.browser
        self.convert_text('start = "A.."')
        self.find_cell("start", 0, 2).send_keys("B")
        self.select_mode("paste")
        self.assertIn("later changes under Draw", browser.get_text("#outdated-copy"))
        browser.save_screenshot("outdated-copy")
        browser.click_element("#edit-as-drawing")
        self.wait_for_question("Replace the drawing").dismiss()
        self.select_mode("draw")
        self.assertEqual(self.get_grid(), "A.B")
        browser.click_element("#edit-as-text")
        self.assertIn("A.B", browser.get_value("#puzzle-text"))
        self.assertEqual(browser.get_text("#outdated-copy"), "")

        browser.paste_text("#puzzle-text", 'start = "C."')
        self.select_mode("draw")
        self.assertIn("later changes under Paste", browser.get_text("#outdated-copy"))
        browser.click_element("#edit-as-text")
        self.wait_for_question("Replace the text").accept()
        self.assertIn("A.B", browser.get_value("#puzzle-text"))

    def test_drawing_of_one_card_replaces_its_pack_only_after_a_question(self):
        self.convert_text(LOTS.read_text())
        self.assertEqual(self.browser.get_text("#outdated-copy"), "")
        self.browser.click_element("#edit-as-text")
        self.wait_for_question("Replace the text").dismiss()
        self.select_mode("paste")
        self.assertEqual(self.browser.get_value("#puzzle-text"), LOTS.read_text())

    def test_distinct_applies_to_pieces_that_are_drawn_later(self):
        self.convert_text('distinct = true\nstart = "A.\\n.."')
        self.find_cell("start", 1, 1).send_keys("B")
        self.browser.save_screenshot("distinct")
        self.solve_design()
        self.assertEqual(self.get_figures()["Reachable positions"], "12")

    def test_interchangeable_pieces_are_not_converted_to_ordinary_ones(self):
        self.browser.paste_text("#puzzle-text", 'start = "AB."\ninterchangeable = [["A", "B"]]')
        self.browser.click_element("#edit-as-drawing")
        self.browser.wait_for_text("#editor-error", "no drawing tool")

    def test_position_or_job_replaces_a_pack_only_after_a_question(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", TEXT_ONLY_PACK)
        browser.click_element("#play-design")
        piece = browser.find_visible("#play-board [data-label=A]")
        browser.run_script("arguments[0].focus()", piece)
        browser.press_keys(Keys.RIGHT)
        browser.click_element("#edit-position")
        self.wait_for_question("Replace the whole pack").dismiss()
        self.assertEqual(browser.get_text("#play-status"), "1 move.")
        browser.click_element("#close-game")
        self.assertEqual(browser.get_value("#puzzle-text"), TEXT_ONLY_PACK)
        self.solve_design()
        browser.click_element("#edit-job")
        self.wait_for_question("Replace the whole pack").accept()
        self.assertIn("allowed.A", browser.get_value("#puzzle-text"))

    def test_pack_that_cannot_be_stored_is_downloaded_whole(self):
        browser = self.browser
        browser.find_visible("#editor-view")
        browser.run_script("Storage.prototype.setItem = () => { throw new DOMException('full'); }")
        browser.paste_text("#puzzle-text", LOTS.read_text())
        browser.wait_for_text("#download-design", "Download all")
        self.assertEqual(self.download_file("#download-design", "puzzle.txt"), LOTS.read_text())


if __name__ == "__main__":
    run_tests()
