"""Submissions and other actions whose replies are slow or lost."""

import json

from page_case import LOTS, PageTest
from support import HUARONG_DAO, LARGE_PUZZLE, PARKING, run_tests


class ActionTest(PageTest):
    def hold_next_submission(self):
        """Passes the next submission to the node, and holds its reply until release_reply."""
        self.browser.run_script(
            """const originalFetch = window.fetch;
            window.releaseReply = null;
            window.fetch = async (url, options) => {
              if (!url.includes("submit")) return originalFetch(url, options);
              window.fetch = originalFetch;
              const text = await (await originalFetch(url, options)).text();
              const isDelivered = await new Promise((resolve) => (window.releaseReply = resolve));
              if (!isDelivered) throw new TypeError("the reply is lost");
              return { ok: true, text: async () => text };
            };"""
        )

    def click_and_hold_reply(self, button):
        self.hold_next_submission()
        self.browser.click_element(button)
        self.browser.wait_until(
            lambda: self.browser.run_script("return window.releaseReply !== null"), "the reply"
        )

    def release_reply(self, is_delivered):
        """The page handles the reply in microtasks, which all run before the timer."""
        script = "releaseReply(arguments[0]); return new Promise((resolve) => setTimeout(resolve))"
        self.browser.run_script(script, is_delivered)

    def open_cluster_view(self):
        self.browser.click_element("#cluster-summary")
        self.browser.find_visible("#cluster-view")

    def test_retry_of_an_unconfirmed_pack_creates_each_job_once(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", LOTS.read_text())
        for interrupt in (browser.driver.refresh, self.open_cluster_view):
            self.click_and_hold_reply("#submit-pack")
            self.release_reply(is_delivered=False)
            browser.wait_for_text("#editor-error", "not confirmed")
            interrupt()
            self.open_editor()
        self.click_and_hold_reply("#submit-pack")
        self.open_cluster_view()
        self.release_reply(is_delivered=True)
        for expected_job_count in (3, 6):  # Only the first is a retry.
            self.open_editor()
            browser.click_element("#submit-pack")
            browser.wait_for_text("#table-summary", "3 of 3 complete")
            self.assertEqual(len(self.list_jobs()), expected_job_count)

    def test_double_click_runs_a_job_again_once(self):
        browser = self.browser
        self.open_job(*self.submit_files(PARKING))
        first_url = browser.driver.current_url
        browser.dispatch_click("#repeat-job", click_count=1)
        browser.wait_until(lambda: browser.driver.current_url != first_url, "another job")
        browser.find_visible(f"#job-link[href$='{browser.driver.current_url[-64:]}']")
        self.hold_next_submission()
        browser.dispatch_click("#repeat-job", click_count=2)
        self.assertIsNone(browser.find_visible("#repeat-job").get_attribute("aria-busy"))
        self.assertEqual(len(self.list_jobs()), 2)

    def test_held_key_does_not_repeat_an_action(self):
        self.open_job(*self.submit_files(PARKING))
        script = """const options = { key: "Enter", repeat: arguments[1], cancelable: true };
            return arguments[0].dispatchEvent(new KeyboardEvent("keydown", options));"""
        button = self.browser.find_visible("#repeat-job")
        for is_repeat in (False, True):
            self.assertEqual(self.browser.run_script(script, button, is_repeat), not is_repeat)

    def test_second_click_does_not_operate_the_next_view(self):
        self.open_job(*self.submit_files(HUARONG_DAO))
        self.browser.dispatch_click("#edit-job", click_count=1)
        empty_cell = "#start-grid [data-row='4'][data-column='1']"
        for selector in ("#input-mode label", empty_cell, "#clear-drawing"):
            self.browser.dispatch_click(selector, click_count=2)
        self.assertEqual(self.get_grid(), "ABBC/ABBC/DEEF/DGHF/I..J")
        for column in (1, 2):
            self.find_cell("start", 4, column).send_keys("#")
        for click_count in (1, 2):  # Both clicks on one stepping button count.
            self.browser.dispatch_click("#undo-change", click_count)
        self.assertEqual(self.get_grid(), "ABBC/ABBC/DEEF/DGHF/I..J")

    def test_pack_that_fills_a_batch_is_submitted_in_parts(self):
        # Each distinct piece adds a mask to the canonical form, so a batch takes about 110 puzzles.
        labels = [f"p{index}" for index in range(255)] + ["."]
        start = [labels[index : index + 16] for index in range(0, 256, 16)]
        goal = [["."] * 16] * 15 + [["."] * 15 + ["_"]]
        line = json.dumps({"start": start, "goal": goal, "distinct": True})
        self.browser.paste_text("#puzzle-text", f"{line}\n" * 140)
        self.browser.wait_for_text("#submit-pack", "Solve all 140")
        self.browser.click_element("[name=solution_only]")
        self.browser.click_element("#submit-pack")
        self.browser.wait_for_text("#table-summary", "140 of 140 complete")

    def test_pack_that_exceeds_the_body_limit_is_submitted_in_parts(self):
        cars = "".join(f"{column} 0 v 32\n" for column in range(2, 32))
        pack = "".join(f"Lot {index}\n32\n0 15 h 2\n{cars}.\n" for index in range(1000))
        self.browser.paste_text("#puzzle-text", pack)
        self.browser.wait_for_text("#submit-pack", "Solve all 1")
        self.browser.click_element("#submit-pack")
        self.browser.wait_for_text("#table-summary", "1,000 of 1,000 complete")

    def check_slow_reply_leaves_another_job_alone(self, is_delivered):
        [first_id], [second_id] = map(self.submit_files, (PARKING, HUARONG_DAO))
        self.open_job(first_id)
        self.click_and_hold_reply("#repeat-job")
        self.open_job(second_id)
        self.release_reply(is_delivered)
        self.assertEqual(self.browser.get_text("#job-action-error"), "")
        self.assertEqual(self.browser.run_script("return location.hash"), f"#/jobs/{second_id}")

    def test_slow_error_is_not_shown_under_another_job(self):
        self.check_slow_reply_leaves_another_job_alone(is_delivered=False)

    def test_slow_reply_does_not_leave_another_job(self):
        self.check_slow_reply_leaves_another_job_alone(is_delivered=True)

    def test_slow_error_is_not_shown_under_another_design(self):
        self.browser.paste_text("#puzzle-text", 'start = "A."')
        self.click_and_hold_reply("#submit-puzzle")
        self.browser.click_element("#load-example")
        self.release_reply(is_delivered=False)
        self.assertEqual(self.browser.get_text("#editor-error"), "")

    def test_submission_is_linked_if_the_design_changes_before_its_reply(self):
        browser = self.browser
        for text, button, selector, expected_text in (
            ('name = "Lane"\nstart = "A."', "#submit-puzzle", "#job-name", "Lane"),
            (LOTS.read_text(), "#submit-pack", "#table-summary", "3 of 3 complete"),
        ):
            browser.paste_text("#puzzle-text", text)
            self.click_and_hold_reply(button)
            browser.click_element("#load-example")
            self.release_reply(is_delivered=True)
            browser.wait_for_text("#action-notices", "is submitted")
            browser.save_screenshot("late-reply")
            browser.click_element("#action-notices a")
            browser.wait_for_text(selector, expected_text)
            browser.click_element("#action-notices button")
            self.open_editor()

    def test_failed_deletion_is_reported_after_an_outage_and_in_another_view(self):
        browser = self.browser
        self.open_job(*self.submit_files(HUARONG_DAO))
        browser.run_script(
            """const originalFetch = window.fetch;
            window.fetch = (url, options) =>
              options.method === "DELETE"
                ? new Promise((_, reject) => (window.failDeletion = reject))
                : originalFetch(url, options);"""
        )
        fail_script = "failDeletion(new TypeError('the node is unreachable'))"
        browser.click_element("#delete-job")
        browser.driver.switch_to.alert.accept()
        browser.run_script(fail_script)
        browser.wait_for_text("#deletion-error", "does not respond")
        browser.run_script("dispatchEvent(new Event('recovered'))")
        self.assertIn("not confirmed", browser.get_text("#deletion-error"))
        browser.click_element("#delete-job")
        browser.driver.switch_to.alert.accept()
        self.open_cluster_view()
        browser.run_script(fail_script)
        browser.wait_for_text("#action-notices", '"Delete" has failed')

    def test_refused_entry_of_a_cancel_is_reported(self):
        self.submit_files(LARGE_PUZZLE)
        self.browser.run_script("location.hash = '#/table'")
        reply = '{"entries":[{"status":403,"error":{"message":"another owner"}}]}'
        self.rewrite_replies("batch/cancel", ".+", reply)
        self.browser.run_script(
            """const rewritingFetch = window.fetch;
            window.fetch = (url, options) =>
              rewritingFetch(url, url.includes("cancel") ? { ...options, body: "{}" } : options);"""
        )
        self.browser.click_element("#cancel-table")
        self.browser.driver.switch_to.alert.accept()
        self.browser.wait_for_text("#table-action-error", "did not cancel 1 job: another owner")

    def fail_cancel(self, view, url_pattern):
        """`view` is "job" or "table". The requests that match `url_pattern` fail from now on."""
        self.browser.find_visible(f"#cancel-{view}")
        self.browser.run_script(
            """window.originalFetch ??= window.fetch;
            window.fetch = async (url, options) => {
              if (url.match(arguments[0])) throw new TypeError("the node is unreachable");
              return originalFetch(url, options);
            };""",
            url_pattern,
        )
        self.browser.click_element(f"#cancel-{view}")
        self.browser.driver.switch_to.alert.accept()
        self.browser.wait_for_text(f"#{view}-action-error", "does not respond")

    def test_failed_cancel_is_still_reported_after_the_outage(self):
        browser = self.browser
        [job_id] = self.submit_files(LARGE_PUZZLE)
        for view, fragment in (("job", f"#/jobs/{job_id}"), ("table", "#/table")):
            browser.run_script("location.hash = arguments[0]", fragment)
            self.fail_cancel(view, "v1/")
            browser.wait_for_text(f"#{view}-request-error", "does not respond")
            browser.run_script("window.fetch = originalFetch")
            browser.wait_for_text(f"#{view}-action-error", "was not confirmed; try again")
            browser.wait_for_text("#cluster-summary", " up")

    def test_error_of_cancel_ends_with_the_job(self):
        [job_id] = self.submit_files(LARGE_PUZZLE)
        self.open_job(job_id, "running")
        self.fail_cancel("job", "cancel")
        self.run_neroli("cancel", job_id, "--config", self.config_path)
        self.browser.wait_for_text("#job-state", "cancelled")
        self.assertEqual(self.browser.get_text("#job-action-error"), "")


if __name__ == "__main__":
    run_tests()
