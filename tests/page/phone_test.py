"""The page on a narrow touch screen."""

import unittest

from browser import IS_FIREFOX
from page_case import PageTest
from support import HUARONG_DAO, run_tests

SCREEN = {"width": 375, "height": 667, "deviceScaleFactor": 1, "mobile": True}


@unittest.skipIf(IS_FIREFOX, "needs the DevTools protocol")
class PhoneTest(PageTest):
    def setUp(self):
        super().setUp()
        self.run_command = self.browser.driver.execute_cdp_cmd
        self.run_command("Emulation.setDeviceMetricsOverride", SCREEN)
        self.run_command("Emulation.setTouchEmulationEnabled", {"enabled": True})

    def get_box(self, element):
        return self.browser.run_script("return arguments[0].getBoundingClientRect()", element)

    def swipe_horizontally(self, element, distance):
        self.browser.run_script("arguments[0].scrollIntoView({block: 'center'})", element)
        box = self.get_box(element)
        x, y = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
        for step in range(11):
            event = {"touchPoints": [{"x": x + distance * step / 10, "y": y}]}
            event["type"] = "touchMove" if step > 0 else "touchStart"
            self.run_command("Input.dispatchTouchEvent", event)
        self.run_command("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})

    def assert_on_screen(self, selector):
        box = self.get_box(self.browser.find_visible(selector))
        self.assertTrue(0 <= box["top"] < box["bottom"] <= SCREEN["height"], f"{selector}: {box}")
        page_width = self.browser.run_script("return document.documentElement.scrollWidth")
        self.assertEqual(page_width, SCREEN["width"])

    def test_errors_results_and_opened_jobs_are_on_screen(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", 'start = "A?"')
        self.assert_on_screen("#preview-error")
        browser.save_screenshot("phone-error")
        browser.click_element("#find-hardest-start")
        browser.paste_text("#puzzle-text", HUARONG_DAO.read_text())
        # The new preview can move the button after WebDriver has computed where to click.
        browser.wait_for_text("#preview-summary", "sliding puzzle")
        self.solve_design()
        self.assert_on_screen("#job-figures")
        browser.save_screenshot("phone-job")
        browser.click_element("#job-list a")
        self.assert_on_screen("#job-figures")
        self.open_editor()
        browser.click_element("#job-list a:not([aria-current])")
        self.assert_on_screen("#job-figures")

    def test_words_of_the_details_are_not_broken(self):
        self.open_job(*self.submit_files(HUARONG_DAO, "--analyze", "--tag", "t" * 100))
        broken_words = self.browser.run_script(
            """return [...document.querySelectorAll("#job-details :is(dt, dd)")].flatMap((item) =>
              [...(item.firstChild.data ?? "").matchAll(/\\b\\w{1,20}\\b/g)].filter((word) => {
                const range = new Range();
                range.setStart(item.firstChild, word.index);
                range.setEnd(item.firstChild, word.index + word[0].length);
                return range.getClientRects().length > 1;
              }),
            );"""
        )
        self.assertEqual(broken_words, [])
        self.browser.run_script("document.querySelector('#job-details').scrollIntoView()")
        self.browser.save_screenshot("phone-details")

    def assert_reply_keeps_pressed_button(self, url_part, is_failure=False):
        browser = self.browser
        browser.click_element("#find-hardest-start")
        browser.run_script(
            """const [urlPart, isFailure] = arguments;
            const originalFetch = window.fetch;
            const { promise, resolve } = Promise.withResolvers();
            window.releaseCheck = resolve;
            window.fetch = async (url, options) => {
              const response = await originalFetch(url, options);
              if (!url.includes(urlPart)) return response;
              const text = await response.text();
              window.hasCheckReply = true;
              await promise;
              if (isFailure) throw new TypeError("Failed to fetch");
              return { ok: true, text: async () => text };
            };""",
            url_part,
            is_failure,
        )
        browser.paste_text("#puzzle-text", HUARONG_DAO.read_text())
        browser.wait_for_value(lambda: browser.run_script("return window.hasCheckReply"), True)
        button = browser.find_visible("#submit-puzzle")
        browser.run_script("arguments[0].scrollIntoView({block: 'center'})", button)
        box = self.get_box(button)
        self.run_command("Emulation.setTouchEmulationEnabled", {"enabled": False})
        event = {"x": box["x"] + 9, "y": box["y"] + 9, "button": "left", "clickCount": 1}
        self.run_command("Input.dispatchMouseEvent", {**event, "type": "mousePressed"})
        browser.run_script("window.releaseCheck()")
        self.assertEqual(self.get_box(button)["y"], box["y"])
        self.run_command("Input.dispatchMouseEvent", {**event, "type": "mouseReleased"})

    def test_preview_does_not_move_a_pressed_button(self):
        self.assert_reply_keeps_pressed_button("check")
        self.browser.wait_for_text("#job-state", "complete")

    def test_forecast_does_not_move_a_pressed_button(self):
        self.assert_reply_keeps_pressed_button("estimate")
        self.browser.wait_for_text("#job-state", "complete")

    def test_failed_check_does_not_move_a_pressed_button(self):
        self.assert_reply_keeps_pressed_button("check", is_failure=True)

    def test_swipe_scrolls_a_wide_drawing_unless_it_should_draw(self):
        self.start_drawing(2, 4)
        self.swipe_horizontally(self.find_cell("start", 0, 0), 80)
        self.browser.wait_for_value(self.get_grid, "AAA./....")

        self.browser.type_text("#column-count", 16)
        self.browser.click_element("#swipe-option")
        self.swipe_horizontally(self.find_cell("start", 1, 0), 40)
        expected_grid = f"{'AAA':.<16}/{'BB':.<16}"
        self.browser.wait_for_value(self.get_grid, expected_grid)

        self.browser.click_element("#swipe-option")
        self.swipe_horizontally(self.find_cell("start", 1, 6), -160)
        grid = self.browser.find_visible("#start-grid")
        self.browser.wait_until(lambda: grid.get_property("scrollLeft") > 0, "a scrolled grid")
        self.assertEqual(self.get_grid(), expected_grid)
        self.assert_on_screen("#start-grid")
        self.browser.save_screenshot("phone-drawing")

    def test_swipe_plays_a_piece(self):
        self.browser.paste_text("#puzzle-text", 'start = "A.."\ngoal = "..A"')
        self.browser.click_element("#play-design")
        self.swipe_horizontally(self.browser.find_visible("#play-board .piece"), 130)
        self.browser.wait_for_text("#play-status", "Solved in 1 move")


if __name__ == "__main__":
    run_tests()
