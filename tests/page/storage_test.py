"""The stored design and its history, with several tabs and large files."""

import unittest
from contextlib import contextmanager

from browser import IS_FIREFOX
from page_case import LOTS, PageTest
from support import run_tests

FIRST_TEXT = 'start = "A."'
SECOND_TEXT = 'name = "Second"\nstart = "B.."'


class StorageTest(PageTest):
    @contextmanager
    def open_other_editor(self):
        with self.browser.open_other_tab(self.urls[0]):
            self.enter_token(self.token)
            self.browser.find_visible("#editor-view")
            yield

    def list_history(self):
        """Returns the start of each text that Undo reaches, the newest first."""
        return self.browser.run_script(
            """const [textArea, button] = arguments;
            const texts = [textArea.value.slice(0, 40)];
            while (!button.disabled) {
              button.click();
              texts.push(textArea.value.slice(0, 40));
            }
            return texts;""",
            self.browser.find_visible("#puzzle-text"),
            self.browser.find_visible("#undo-change"),
        )

    def test_design_of_a_closed_tab_outlasts_changes_in_an_older_one(self):
        self.browser.find_visible("#editor-view")
        with self.open_other_editor():
            self.browser.paste_text("#puzzle-text", FIRST_TEXT)
        self.browser.click_element("#find-hardest-start")
        # More changes than a history holds.
        self.browser.run_script(
            "for (let index = 0; index < 250; ++index) {"
            "  arguments[0].value = `# ${index}`;"
            "  arguments[0].dispatchEvent(new Event('input'));"
            "}",
            self.browser.find_visible("#puzzle-text"),
        )
        with self.open_other_editor():
            history = self.list_history()
        self.assertEqual(history[:2], ["# 249", "# 248"])
        self.assertIn(FIRST_TEXT, history)

    def test_unedited_tab_keeps_its_design_across_a_reload(self):
        self.browser.paste_text("#puzzle-text", FIRST_TEXT)
        with self.open_other_editor():
            with self.open_other_editor():
                self.browser.paste_text("#puzzle-text", SECOND_TEXT)
            self.browser.driver.refresh()
            self.assertEqual(self.browser.get_value("#puzzle-text"), FIRST_TEXT)

    def test_pack_is_solved_with_a_full_storage(self):
        self.browser.run_script(
            """for (const storage of [localStorage, sessionStorage]) {
              for (let size = 2 ** 24; size >= 1; size /= 2) {
                try {
                  storage.setItem(size, "x".repeat(size));
                } catch {}
              }
            }"""
        )
        self.check_pack_is_solved_with_a_warning()

    @unittest.skipIf(IS_FIREFOX, "needs the DevTools protocol")
    def test_pack_is_solved_with_a_blocked_storage(self):
        source = """for (const name of ["localStorage", "sessionStorage"]) {
          Object.defineProperty(window, name, { get() { throw new DOMException("denied"); } });
        }"""
        driver = self.browser.driver
        driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": source})
        driver.refresh()
        self.remember_token(self.token)
        self.check_pack_is_solved_with_a_warning()

    def check_pack_is_solved_with_a_warning(self):
        self.browser.paste_text("#puzzle-text", LOTS.read_text())
        self.browser.find_visible("#storage-warning")
        self.browser.click_element("#submit-pack")
        self.browser.wait_for_text("#table-summary", "3 of 3 complete")

    def test_history_outlasts_a_large_file_and_a_reload(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", FIRST_TEXT)
        self.open_file(self.write_file("large.txt", ("#" * 799 + "\n") * 2000))
        browser.wait_until(lambda: browser.get_value("#puzzle-text") != FIRST_TEXT, "the file")
        browser.click_element("#find-hardest-start")
        browser.driver.refresh()
        self.assertEqual(self.list_history(), ["#" * 40, "#" * 40, FIRST_TEXT, ""])


if __name__ == "__main__":
    run_tests()
