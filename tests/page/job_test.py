"""A job's progress, result, replay and charts."""

import json
import unittest

from browser import IS_FIREFOX
from page_case import PageTest
from support import HUARONG_DAO, LARGE_PUZZLE, WORKLOADS, run_tests

CHART = "Chart.getChart(document.querySelector('#depth-histogram canvas'))"


class JobTest(PageTest):
    node_count = 3

    def get_histogram_counts(self):
        return self.browser.run_script(f"return {CHART}.data.datasets[0].data")

    def test_example_is_solved_and_replayed(self):
        browser = self.browser
        other_puzzles = [
            WORKLOADS / f"small-{name}.toml"
            for name in ("unsolvable", "gates", "shapes", "parking")
        ]
        self.run_neroli("submit", *other_puzzles, "--config", self.config_path)
        browser.click_element("#load-example")
        browser.wait_for_text("#preview-summary", "5 × 4 sliding puzzle, 10 pieces")
        browser.save_screenshot("editor")
        self.solve_design()
        self.assertEqual(self.get_figures()["Optimal moves"], "81")
        self.assertEqual(self.get_figures()["Reachable positions"], "25,955")
        self.assertEqual(sum(self.get_histogram_counts()), 25955)
        self.assertNotIn("nfinished", browser.get_text("#job-view"))

        browser.click_element("#last-move")
        self.assertEqual(self.get_piece_offset("B"), [0, 120])
        browser.click_element("#previous-move")
        browser.wait_for_text("#replay-status", "Move 80 of 81")
        self.assertNotEqual(self.get_piece_offset("B"), [0, 120])
        browser.click_element("#play-moves")
        browser.wait_for_text("#replay-status", "Move 81 of 81")
        browser.wait_for_text("#play-moves", "Play")
        browser.click_element("#first-move")
        self.assertEqual(self.get_piece_offset("B"), [0, 0])
        browser.click_element("#next-move")
        browser.wait_for_text("#replay-status", "Move 1 of 81")

        browser.click_element("#move-list li:nth-child(24) button")
        browser.wait_for_text("#replay-status", "Move 24 of 81")
        self.assertRegex(browser.get_text("#move-list [aria-current]"), r"^24\. \w")
        browser.wait_for_text("#job-list [aria-current]", "81 moves")
        browser.save_screenshot("job")

    def test_move_list_has_the_card_notation(self):
        self.submit_text(json.dumps({"start": ["B # .", ". . BD1"], "goal": [". . .", ". B ."]}))
        self.browser.wait_for_text("#move-list button", "B:D1R1")

    def test_unsolvable_puzzle_has_no_replay(self):
        self.submit_text('start = "A#."\ngoal = "..A"')
        self.assertEqual(self.get_figures()["Optimal moves"], "unsolvable")
        self.assertEqual(self.browser.get_text("#replay-controls"), "")

    def test_replay_has_speeds_and_keeps_its_list_still_under_the_pointer(self):
        browser = self.browser
        self.submit_text(HUARONG_DAO.read_text())
        browser.click_element("#move-list li:nth-child(24) button")
        browser.wait_for_text("#replay-status", "Move 24 of 81")
        self.assertEqual(browser.find_visible("#move-list").get_property("scrollTop"), 0)
        durations = []
        for speed in ("1", "10"):
            browser.select_option("#replay-speed", speed)
            browser.click_element("#first-move")
            script = "arguments[0].click(); return document.getAnimations()[0].effect.getTiming()"
            durations.append(
                browser.run_script(script, browser.find_visible("#next-move"))["duration"]
            )
        self.assertEqual(durations[0], 10 * durations[1])

    def test_replay_shows_the_goal_that_is_reached(self):
        get_goal_labels = """
            const getCell = (label) => 3 * Math.floor(label.getAttribute("y") / 40)
                                       + Math.floor(label.getAttribute("x") / 40);
            const cells = [..."......"];
            for (const label of arguments[0]) cells[getCell(label)] = label.textContent;
            return cells.join("");"""
        for start, expected_labels in (("5.3\n241", "25341."), ("532\n1.4", "53214.")):
            self.open_editor()
            goals = ["253\n41.", "532\n14."]
            self.submit_text(json.dumps({"distinct": True, "start": start, "goal": goals}))
            labels = self.browser.find_all("#replay-board .goal-label")
            self.assertEqual(self.browser.run_script(get_goal_labels, labels), expected_labels)

    def test_labels_of_the_largest_board_are_legible(self):
        self.submit_text(json.dumps({"start": "\n".join(["A" + "." * 31] + ["." * 32] * 31)}))
        self.assertGreaterEqual(
            self.browser.find_visible("#replay-board .label").rect["height"], 12
        )

    def test_running_job_has_complete_history_unfinished_and_cancelled(self):
        browser = self.browser
        self.submit_text(LARGE_PUZZLE.read_text(), "running")
        browser.wait_for_text("#depth-heading", "Unfinished")
        browser.click_element("#cancel-job")
        browser.driver.switch_to.alert.dismiss()
        first_depth_count = len(self.get_histogram_counts())
        browser.wait_until(
            lambda: len(self.get_histogram_counts()) > first_depth_count, "a longer histogram"
        )
        self.assertIn("Positions so far", browser.get_text("#progress-card"))
        self.assertNotIn("Reachable positions", browser.get_text("#job-view"))
        browser.save_screenshot("running")

        self.rewrite_replies(r"jobs/\w+$", r'"depth":\d+', '"depth":0')
        browser.wait_for_text("#progress-note", "since its last checkpoint")

        browser.click_element("#cancel-job")
        browser.driver.switch_to.alert.accept()
        browser.wait_for_text("#job-state", "cancelled")
        self.assertNotIn("Reachable positions", browser.get_text("#job-view"))

    def test_best_known_solution_is_not_shown_as_optimal(self):
        browser = self.browser
        puzzle = {
            "metric": "step",
            "start": [".XWVU", "TSRQP", "ONMLK", "JIHGF", "EDCBA"],
            "goal": ["ABCDE", "FGHIJ", "KLMNO", "PQRST", "UVWX."],
        }
        browser.click_element("[name=solution_only]")
        self.submit_text(json.dumps(puzzle), "running")
        browser.wait_for_text("#replay-heading", "Best known solution")
        browser.click_element("#cancel-job")
        browser.driver.switch_to.alert.accept()
        browser.wait_for_text("#job-state", "cancelled")
        self.assertRegex(self.get_figures()["Lower bound"], r"at least 1\d\d moves")
        self.assertIn("not proven", self.get_figures()["Best known solution"])
        browser.click_element("#next-move")
        browser.wait_for_text("#replay-status", "Move 1 of")
        self.assertNotIn("ptimal", browser.get_text("#job-view"))

    def test_action_error_stays_until_the_next_action(self):
        browser = self.browser
        self.submit_text(LARGE_PUZZLE.read_text(), "running")
        self.rewrite_replies("svg$", ".*", "", status=503)
        browser.click_element("#download-start")
        browser.wait_for_text("#job-action-error", "HTTP 503")
        self.rewrite_replies(r"jobs/\w+$", '"name":"', '"name":"Polled ')
        browser.wait_for_text("#job-name", "Polled")
        self.assertEqual(browser.get_text("#job-action-error"), "HTTP 503")
        browser.click_element("#download-start")
        self.assertEqual(browser.get_text("#job-action-error"), "")

    def test_counts_are_not_rounded(self):
        browser = self.browser
        count = 2**63 - 1
        name = f'":{count},"'
        fields = f'"reachable_positions":{count},"goal_positions":{2**53 + 1}'
        self.rewrite_replies(
            r"jobs/\w+$",
            r'"reachable_positions".*?\]',
            f'{fields},"depth_histogram":[1,{count - 1}]',
        )
        self.submit_text(json.dumps({"name": name, "start": "A."}))
        self.assertEqual(browser.get_text("#job-name"), name)
        self.assertEqual(self.get_figures()["Reachable positions"], f"{count:,}")
        self.assertEqual(self.get_figures()["Goal positions"], f"{2**53 + 1:,}")
        browser.click_element("#depth-histogram summary")
        browser.wait_for_text("#depth-histogram tbody", f"{count - 1:,}")

    def test_optimal_depth_is_visible_in_a_long_histogram(self):
        counts = json.dumps([1, 1] + [10**9] * 5000)
        self.rewrite_replies(r"jobs/\w+$", r'(?<="depth_histogram":).*?\]', counts)
        self.submit_text('start = "A."\ngoal = ".A"')
        orange_pixel_count = self.browser.run_script(
            f"const {{ ctx, canvas }} = {CHART};"
            "const { data } = ctx.getImageData(0, 0, canvas.width, canvas.height);"
            "const isOrange = (red, index) => index % 4 === 0 && red > data[index + 2] + 150;"
            "return data.filter(isOrange).length"
        )
        self.assertGreater(orange_pixel_count, 100)

    @unittest.skipIf(IS_FIREFOX, "needs the DevTools protocol")
    def test_chart_follows_the_color_scheme(self):
        self.submit_text(HUARONG_DAO.read_text())
        features = [{"name": "prefers-color-scheme", "value": "dark"}]
        self.browser.driver.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": features})
        script = f"return {CHART}.options.scales.x.ticks.color"
        self.browser.wait_for_value(lambda: self.browser.run_script(script), "#b0a99b")
        self.browser.save_screenshot("dark")

    def test_deleted_job_leaves_its_view_the_list_and_its_link(self):
        browser = self.browser
        [job_id] = self.submit_files(LARGE_PUZZLE)
        self.open_job(job_id, "running")
        name = browser.get_text("#job-name")
        browser.click_element("#delete-job")
        browser.driver.switch_to.alert.dismiss()
        self.assertEqual(len(self.list_jobs()), 1)
        browser.click_element("#delete-job")
        browser.driver.switch_to.alert.accept()
        browser.wait_for_text("#erasure-status", "Every machine has erased it.")
        browser.wait_for_text("#job-list-status", "No jobs.")
        self.assertNotIn(name, browser.get_text("body") + browser.driver.title)

        browser.driver.refresh()
        browser.wait_for_text("#job-state", "deleted")
        self.rewrite_replies(job_id, r'nodes":\[', 'nodes":[2')
        browser.click_element("#check-erasure")
        browser.wait_for_text("#erasure-status", "may still be in the files of node 2")
        self.open_job(*self.submit_files(HUARONG_DAO))
        self.assertNotIn("deleted", browser.get_text("#job-view"))


if __name__ == "__main__":
    run_tests()
