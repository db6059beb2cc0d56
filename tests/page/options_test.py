"""The options of a job, the forecast, and what an unfinished job shows."""

from page_case import LOTS, PageTest
from support import HUARONG_DAO, LARGE_PUZZLE, PARKING, run_tests


class OptionsTest(PageTest):
    def setUp(self):
        super().setUp()
        self.browser.click_element("#job-options summary")

    def start_long_search(self):
        self.browser.select_option("[name=representation]", "positions")
        self.submit_text(LARGE_PUZZLE.read_text(), "running")

    def test_position_limit_is_validated_and_applied(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", HUARONG_DAO.read_text())
        browser.type_text("[name=max_positions]", "-1")
        browser.click_element("#submit-puzzle")
        browser.wait_for_text("#editor-error", "Position limit")
        browser.type_text("[name=max_positions]", "1e3")
        browser.driver.refresh()
        self.assertEqual(browser.get_value("[name=max_positions]"), "1e3")
        self.solve_design("failed")
        self.assertEqual(self.get_figures("#job-details")["Position limit"], "1,000")

    def test_limit_that_cannot_apply_is_refused(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", 'start = "A."')
        for name, title in (("max_seconds", "Time limit"), ("max_positions", "Position limit")):
            for text in ("0", "0.0", "1,5", "5 min", "1e999"):
                browser.type_text(f"[name={name}]", text)
                browser.click_element("#submit-puzzle")
                browser.wait_for_text("#editor-error", f"{title} must be")
            browser.type_text(f"[name={name}]", "7")
        self.solve_design()
        [job] = self.list_jobs()
        self.assertEqual([job["max_seconds"], job["max_positions"]], [7, 7])

    def test_errors_name_options_by_their_titles(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", HUARONG_DAO.read_text())
        browser.click_element("[name=solution_only]")
        browser.click_element("#find-hardest-start")
        browser.click_element("#submit-puzzle")
        browser.wait_for_text("#editor-error", '"Stop at the solution" excludes "Find the hardest')
        browser.click_element("[name=solution_only]")
        browser.type_text("[name=max_positions]", "10")
        self.solve_design("failed")
        self.assertIn('"Position limit"=10', browser.get_text("#job-error"))

    def assert_unknown_time_left(self, seconds_json):
        forecast = f'"estimated_positions":4e10,"estimated_remaining_seconds":{seconds_json}'
        self.rewrite_replies(r"jobs/\w+$", r'"estimated_positions".*?_seconds":[^,}]*', forecast)
        self.start_long_search()
        self.browser.wait_for_text("#progress-figures", "Time left, about\nunknown")

    def test_time_left_is_unknown_after_the_estimated_end(self):
        self.assert_unknown_time_left("0")

    def test_time_left_is_unknown_during_a_stall(self):
        self.assert_unknown_time_left("null")

    def test_repeated_job_has_the_same_options(self):
        browser = self.browser
        browser.select_option("[name=representation]", "positions")
        browser.type_text("[name=max_positions]", "10")
        browser.click_element("#find-hardest-start")
        self.submit_text(HUARONG_DAO.read_text(), "failed")
        browser.click_element("#repeat-job")
        browser.wait_for_value(lambda: len(browser.find_all("#job-list li")), 2)
        for job in self.run_json("jobs", "--config", self.config_path):
            options = [job["representation"], job["max_positions"], job["hardest_start_requested"]]
            self.assertEqual(options, ["positions", 10, True])

    def test_position_limit_above_double_precision_is_kept(self):
        limit = 2**63 - 1
        self.open_job(*self.submit_files(PARKING, "--max-positions", limit))
        first_url = self.browser.driver.current_url
        self.browser.click_element("#repeat-job")
        self.browser.wait_until(lambda: self.browser.driver.current_url != first_url, "another job")
        self.browser.click_element("#edit-job")
        self.solve_design()
        self.assertEqual([job["max_positions"] for job in self.list_jobs()], [limit] * 3)

    def test_opened_job_replaces_the_options_of_the_previous_design(self):
        browser = self.browser
        browser.type_text("#job-options [name=tag]", "previous")
        browser.type_text("[name=max_positions]", "10")
        browser.click_element("#find-hardest-start")
        options = ("--tag", "own", "--priority", "high", "--max-seconds", 500.5, "--force")
        self.open_job(*self.submit_files(PARKING, *options))
        browser.click_element("#edit-job")
        self.assertEqual(browser.get_value("#job-options [name=tag]"), "own")
        self.assertTrue(browser.find_all("[name=force]")[0].is_selected())
        self.solve_design()
        names = ("tag", "priority", "max_seconds", "max_positions", "hardest_start_requested")
        new_job, old_job = self.list_jobs()
        self.assertEqual(*([job.get(name) for name in names] for job in (new_job, old_job)))

    def test_opened_job_keeps_its_method(self):
        self.open_job(*self.submit_files(PARKING, "--solution-only", "--method", "bounded"))
        self.browser.click_element("#edit-job")
        self.solve_design()
        self.assertEqual([job.get("method") for job in self.list_jobs()], ["bounded"] * 2)

    def test_conflicting_options_of_a_pack_are_reported_in_the_editor(self):
        self.browser.paste_text("#puzzle-text", LOTS.read_text())
        for selector in ("[name=solution_only]", "#find-hardest-start", "#submit-pack"):
            self.browser.click_element(selector)
        self.browser.wait_for_text("#editor-error", '"Stop at the solution" excludes')

    def test_huge_forecast_is_short(self):
        figures = '"estimated_positions":3.14e40,"estimated_memory_bytes":2e40,'
        figures += '"estimated_cpu_seconds":1e33'
        self.rewrite_replies("estimate", ".+", f'{{"entries":[{{"puzzle":{{{figures}}}}}]}}')
        self.browser.paste_text("#puzzle-text", 'start = "A."')
        self.browser.wait_for_text(
            "#preview-forecast",
            "3.1×10⁴⁰ positions, which take roughly 2×10⁴⁰ bytes of memory and 3.2×10²⁵ years",
        )
        self.browser.save_screenshot("huge-forecast")

    def test_huge_solution_count_does_not_widen_the_table(self):
        self.open_job(*self.submit_files(PARKING, "--analyze"))
        count = f'"optimal_solution_count":"{"7" * 200}"'
        self.rewrite_replies(r"v1/jobs\?", r'"optimal_solution_count":[^,}]*', count)
        self.browser.run_script("location.hash = '#/table'")
        self.browser.wait_for_text("#table-rows", "about 7.8×10¹⁹⁹")
        self.browser.save_screenshot("huge-count")

    def test_growing_preview_does_not_move_the_solve_button(self):
        browser = self.browser
        script = "return document.getElementById('submit-puzzle').getBoundingClientRect().y"
        browser.run_script("scrollTo(0, document.body.scrollHeight)")
        expected_y = browser.run_script(script)
        browser.paste_text("#puzzle-text", HUARONG_DAO.read_text())
        browser.find_visible("#preview-board .board")
        self.assertAlmostEqual(browser.run_script(script), expected_y, delta=1)

    def test_forecast_follows_the_design(self):
        for start, expected_count in (("A....", 5), ("A........", 9)):
            self.browser.paste_text("#puzzle-text", f'start = "{start}"')
            self.browser.wait_for_text("#preview-forecast", f"at most about {expected_count} pos")

    def test_proven_solution_is_shown_apart_from_unfinished_counts(self):
        solution = '{"optimal_moves":1,"solution":[{"piece":"A","path":"RRD"}]}'
        fields = f'"proven_solution":{solution},"card_notation":["AR2D1"]'
        self.rewrite_replies(r"jobs/\w+$", '"state"', f'{fields},"state"')
        self.start_long_search()
        self.assertEqual(self.get_figures(), {"Optimal moves": "1"})
        self.assertEqual(self.browser.get_text("#move-list"), "1. AR2D1")
        self.browser.wait_for_text("#progress-card", "Positions so far")

    def test_queued_job_links_to_the_job_that_it_waits_for(self):
        self.start_long_search()
        job_id = self.browser.driver.current_url.rpartition("/")[2]
        self.rewrite_replies(r"jobs/\w+$", '"running"', f'"queued","waiting_reason":"job {job_id}"')
        link = self.browser.find_visible("#job-note a")
        self.assertEqual(link.get_property("hash"), f"#/jobs/{job_id}")

    def test_progress_has_a_bar_and_times(self):
        browser = self.browser
        forecast = '"estimated_positions":4e10,"estimated_remaining_seconds":125'
        self.rewrite_replies(r"jobs/\w+$", r'"estimated_positions".*?_seconds":[^,}]*', forecast)
        self.start_long_search()
        for text in ("Elapsed", "40 billion", "2 min 5 s"):
            browser.wait_for_text("#progress-figures", text)
        bar = browser.find_visible("#progress-bar")
        browser.wait_until(lambda: bar.get_property("position") > 0, "a determinate progress bar")
        browser.save_screenshot("progress")

        second_search = '"positions_so_far":40,"unfinished_distance_histogram":[4,6]'
        self.rewrite_replies(r"jobs/\w+$", r'"positions_so_far":\d+', second_search)
        browser.wait_for_text("#distance-heading", "Unfinished")
        self.assertEqual(
            self.get_figures("#progress-figures")["Searched for the hardest start"], "10"
        )
        self.assertEqual(bar.get_property("position"), 0.25)


if __name__ == "__main__":
    run_tests()
