"""The job list, and the table of a pack."""

import json
import re
from datetime import datetime, timedelta

from page_case import LOTS, PageTest
from selenium.webdriver import Keys
from support import HUARONG_DAO, LARGE_PUZZLE, PARKING, run_tests


class TableTest(PageTest):
    def get_column(self, title):
        titles = self.browser.get_text("#table-headings th").splitlines()
        cells = self.browser.find_all(f"#table-rows td:nth-child({titles.index(title) + 1})")
        return [cell.text for cell in cells]

    def wait_for_listed_count(self, expected_count):
        self.browser.wait_for_value(
            lambda: len(self.browser.find_all("#job-list li")), expected_count
        )

    def open_table(self, query):
        self.browser.run_script("location.hash = arguments[0]", f"#/table?{query}")

    def test_deleted_job_of_a_pack_is_no_error(self):
        self.browser.paste_text("#puzzle-text", LOTS.read_text())
        self.browser.click_element("#submit-pack")
        self.browser.wait_for_text("#table-summary", "3 of 3 complete")
        self.run_neroli("delete", self.list_jobs()[0]["id"], "--config", self.config_path)
        self.browser.wait_for_text("#table-summary", "2 of 3 complete")
        self.browser.driver.refresh()
        self.browser.wait_for_text("#table-summary", "2 of 3 complete")
        self.assertEqual(self.browser.get_text("#table-summary"), "2 of 3 complete")
        self.assertCountEqual(self.get_column("State"), ["complete", "complete", "deleted"])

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

    def test_analysis_shows_duplicates_and_removable_pieces(self):
        boards = [
            "BoooCCBoDDEoAAFGEHIIFGoHJJooKoLLLoKo",
            "BBoCDoEFFCDoEoGAAoooGHHIJJooKILLLoKo",
            "BBooooooooooAAoooooooooooooooooooooo",
        ]
        self.browser.paste_text("#puzzle-text", "\n".join(boards))
        # The new preview can move the checkbox after WebDriver has computed where to click.
        self.browser.find_visible("#submit-pack")
        self.browser.click_element("[name=analyze]")
        self.browser.click_element("#submit-pack")
        self.browser.wait_for_text("#table-summary", "3 of 3 complete, 1 duplicate")
        self.assertEqual(self.get_column("Duplicate of"), ["", "Untitled:1", ""])
        self.assertEqual(self.get_column("Removable")[2], "B")
        self.assertEqual(self.get_column("Solutions")[2], "1")
        self.assertEqual(self.get_column("First moves")[2], "AR4")
        self.browser.click_element("#table-rows tr:last-child a")
        self.browser.wait_for_text("#job-details", "Removable pieces, each by itself\nB")
        self.browser.wait_for_text("#job-details", "Optimal solutions\n1\nTheir first moves\nAR4")

    def test_job_list_is_searched_filtered_and_sorted(self):
        browser = self.browser
        self.run_neroli("solve", HUARONG_DAO, "--config", self.config_path, "--tag", "a&b c")
        self.run_neroli("solve", *[LOTS] * 20, "--config", self.config_path)
        self.wait_for_listed_count(50)
        for field, text in (("name", "huarong"), ("tag", "a&b c")):
            browser.type_text(f"#job-filter [name={field}]", text)
            self.wait_for_listed_count(1)
            browser.type_text(f"#job-filter [name={field}]", Keys.DELETE)
            self.wait_for_listed_count(50)
        browser.select_option("[name=ordering]", "optimal_moves desc")
        browser.wait_for_text("#job-list li:first-child", "81 moves")
        browser.click_element("#show-table")
        browser.wait_for_text("#table-summary", "61 of 61 complete")
        browser.select_option("[name=state]", "failed")
        self.wait_for_listed_count(0)

    def test_name_is_searched_in_either_case_beyond_ascii(self):
        self.submit_files(self.write_file("p.json", '{"name": "ÉCLAIR", "start": "A."}'), PARKING)
        self.wait_for_listed_count(2)
        self.browser.type_text("#job-filter [name=name]", "éclair")
        self.browser.wait_for_value(lambda: self.browser.get_text("#job-list .name"), "ÉCLAIR")

    def test_jobs_are_selected_by_local_date_and_show_their_start(self):
        browser = self.browser
        self.submit_files(self.write_file("p.json", '{"start": ["A.", ".B"]}'))
        self.wait_for_listed_count(1)
        submitted_at = datetime.fromisoformat(self.list_jobs()[0]["submitted_at"]).astimezone()
        for name, day_offset, expected_count in (
            ("until", -1, 0),
            ("until", 1, 1),
            ("since", 1, 0),
            ("since", 0, 1),
            ("until", 0, 1),
        ):
            browser.run_script(
                "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))",
                browser.find_visible(f"#job-filter [name={name}]"),
                str(submitted_at.date() + timedelta(days=day_offset)),
            )
            self.wait_for_listed_count(expected_count)
        browser.click_element("#show-table")
        browser.wait_for_text("#table-name", "submitted until")
        browser.wait_for_text("#table-summary", "1 of 1 complete")
        self.assertEqual(self.get_column("Start"), ["A.\n.B"])
        self.assertIn(str(submitted_at.year), self.get_column("Submitted")[0])
        browser.save_screenshot("dates")

    def test_jobs_of_a_tag_are_cancelled_together(self):
        browser = self.browser
        self.submit_files(LARGE_PUZZLE, "--tag", "other")
        self.submit_files(LARGE_PUZZLE, "--tag", "a&b c")
        browser.click_element("#job-options summary")
        browser.type_text("#job-options [name=tag]", "a&b c")
        browser.paste_text("#puzzle-text", LARGE_PUZZLE.read_text())
        browser.click_element("#submit-puzzle")
        browser.click_element("#job-details a")
        browser.click_element("#cancel-table")
        browser.driver.switch_to.alert.accept()
        browser.wait_for_value(lambda: self.get_column("State"), ["cancelled"] * 2)
        jobs = self.run_json("jobs", "--config", self.config_path)
        self.assertEqual([job["tag"] for job in jobs if job["state"] != "cancelled"], ["other"])

    def test_table_and_its_cancel_name_every_filter(self):
        for name in ("kept", "chosen"):
            text = re.sub(r"(?m)^name = .*", f'name = "{name}"', LARGE_PUZZLE.read_text())
            self.submit_files(self.write_file(f"{name}.toml", text), "--tag", "t")
        self.open_table("tag=t&name=chosen&state=queued,running")
        expected_text = 'tagged t, whose name contains "chosen", in state queued or running'
        self.browser.wait_for_text("#table-name", expected_text)
        self.browser.save_screenshot("filtered-table")
        self.browser.click_element("#cancel-table")
        alert = self.browser.driver.switch_to.alert
        self.assertIn(expected_text, alert.text)
        alert.accept()
        self.browser.wait_for_value(
            lambda: [job["name"] for job in self.list_jobs() if job["state"] == "cancelled"],
            ["chosen"],
        )

    def test_cancel_of_queued_jobs_spares_a_search_that_is_listed_as_queued(self):
        self.submit_files(LARGE_PUZZLE)
        self.browser.wait_for_value(lambda: self.list_jobs()[0]["state"], "running")
        # A node lists a search as queued while its driver pauses.
        self.browser.run_script(
            "const send = fetch;"
            "window.fetch = (url, options) => send(options.method === 'POST' ? url :"
            " String(url).replace('state=queued', 'state=running'), options)"
        )
        self.open_table("state=queued")
        self.browser.click_element("#cancel-table")
        self.browser.driver.switch_to.alert.accept()
        self.browser.wait_for_value(
            lambda: self.browser.run_script(
                "return performance.getEntries().some(({name}) => name.includes('batch/cancel'))"
            ),
            True,
        )
        self.assertEqual(self.list_jobs()[0]["state"], "running")

    def test_filtered_list_shows_a_cancellation_without_its_next_poll(self):
        browser = self.browser
        job_ids = [self.submit_files(LARGE_PUZZLE)[0] for _ in range(2)]
        browser.run_script(
            """const originalSetTimeout = setTimeout;
            window.setTimeout = (callback, delay) =>
              delay < 5000 && originalSetTimeout(callback, delay);"""
        )
        browser.select_option("[name=state]", "queued,running")
        for view, fragment, count in (("job", f"#/jobs/{job_ids[0]}", 2), ("table", "#/table", 1)):
            browser.run_script("location.hash = arguments[0]", fragment)
            self.wait_for_listed_count(count)
            browser.click_element(f"#cancel-{view}")
            browser.driver.switch_to.alert.accept()
            self.wait_for_listed_count(count - 1)

    def test_table_of_an_unknown_tag_says_so(self):
        self.open_table("tag=unknown")
        self.browser.wait_for_text("#table-summary", "No job matches")
        self.assertFalse(self.browser.find_all("#table-card")[0].is_displayed())

    def test_long_name_and_error_leave_the_table_within_the_window(self):
        puzzles = [{"name": "n" * 1000, "start": "A."}, {"start": "A.", "k" * 200: 1}]
        self.browser.paste_text("#puzzle-text", json.dumps(puzzles))
        self.browser.click_element("#submit-pack")
        self.browser.wait_for_text("#table-summary", "1 of 2 complete, 1 error")
        self.browser.driver.set_window_size(1500, 1000)
        self.addCleanup(self.browser.driver.set_window_size, 1280, 1000)
        card = self.browser.find_visible("#table-card")
        self.browser.wait_until(
            lambda: card.get_property("scrollWidth") == card.get_property("clientWidth"),
            "no overflow",
        )
        self.browser.save_screenshot("long-table")

    def test_table_of_a_tag_lists_later_jobs(self):
        self.submit_files(PARKING, "--tag", "t")
        self.open_table("tag=t")
        self.browser.wait_for_text("#table-summary", "1 of 1 complete")
        self.submit_files(LOTS, "--tag", "t")
        self.browser.wait_for_text("#table-summary", "4 of 4 complete")

    def test_cancel_includes_jobs_that_the_table_does_not_show_yet(self):
        self.submit_files(LARGE_PUZZLE, "--tag", "t")
        self.open_table("tag=t")
        self.browser.click_element("#cancel-table")
        # The open dialog blocks the page, so the table cannot list this job.
        self.submit_files(LARGE_PUZZLE, "--tag", "t", "--metric", "slide")
        self.browser.driver.switch_to.alert.accept()
        self.browser.wait_for_value(
            lambda: [job["state"] for job in self.list_jobs()], ["cancelled"] * 2
        )

    def test_later_job_is_the_duplicate_in_every_order(self):
        puzzles = [{"name": name, "start": "A..", "goal": "..A"} for name in "bca"]
        self.submit_files(self.write_file("pack.json", json.dumps(puzzles)), "--analyze")
        for query, names in (("", "acb"), ("order=asc", "bca"), ("sort=name", "abc")):
            self.open_table(query)
            self.browser.wait_for_value(
                lambda: self.browser.get_text("#table-rows td:first-child").split(), list(names)
            )
            self.browser.wait_for_text("#table-summary", "3 of 3 complete, 2 duplicates")
            expected_names = ["" if name == "b" else "b" for name in names]
            self.assertEqual(self.get_column("Duplicate of"), expected_names)

    def test_job_list_is_paged(self):
        self.submit_files(*[PARKING] * 51)
        for button, expected_count in (("#next-jobs", 1), ("#previous-jobs", 50)):
            self.browser.click_element(button)
            self.wait_for_listed_count(expected_count)

    def test_job_list_returns_to_its_first_page_if_the_cursor_is_rejected(self):
        self.submit_files(*[PARKING] * 51)
        self.browser.click_element("#next-jobs")
        self.wait_for_listed_count(1)
        self.rewrite_replies("cursor=", ".*", "{}", status=400)
        self.wait_for_listed_count(50)


if __name__ == "__main__":
    run_tests()
