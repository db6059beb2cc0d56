"""The job list, and the table of a pack."""

from page_case import LOTS, PageTest
from support import PARKING, run_tests


class TableTest(PageTest):
    def get_column(self, title):
        titles = self.browser.get_text("#table-headings th").splitlines()
        cells = self.browser.find_all(f"#table-rows td:nth-child({titles.index(title) + 1})")
        return [cell.text for cell in cells]

    def wait_for_listed_count(self, expected_count):
        self.browser.wait_for_value(
            lambda: len(self.browser.find_all("#job-list li")), expected_count
        )

    def submit_files(self, *arguments):
        self.run_neroli("submit", *arguments, "--config", self.config_path)

    def test_pack_is_solved_into_a_sortable_table(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", LOTS.read_text() + "A" * 36)
        browser.click_element("#submit-pack")
        browser.wait_for_text("#table-summary", "3 of 4 complete, 1 error")
        browser.driver.refresh()
        browser.wait_for_text("#table-summary", "3 of 4 complete, 1 error")
        moves = [str(job["result"]["optimal_moves"]) for job in self.run_json("solve", LOTS)]
        self.assertEqual(self.get_column("Line"), ["2", "3", "4", "5"])
        self.assertEqual(self.get_column("Moves"), [*moves, ""])
        self.assertEqual(self.get_column("State")[3], "invalid")
        for is_descending in (False, True):
            browser.click_element("[data-title=Moves]")
            expected_moves = [*sorted(moves, key=int, reverse=is_descending), ""]
            self.assertEqual(self.get_column("Moves"), expected_moves)
        browser.save_screenshot("pack")
        browser.click_element("#table-rows a")
        browser.wait_for_text("#job-figures", f"Optimal moves\n{expected_moves[0]}")

    def test_job_list_is_paged(self):
        self.submit_files(*[PARKING] * 51)
        for button, expected_count in (("#next-jobs", 1), ("#previous-jobs", 50)):
            self.browser.click_element(button)
            self.wait_for_listed_count(expected_count)


if __name__ == "__main__":
    run_tests()
