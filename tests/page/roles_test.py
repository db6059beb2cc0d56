"""What the page shows to a designer and to a reader."""

from page_case import PageTest
from support import HUARONG_DAO, LARGE_PUZZLE, run_tests


class RolesTest(PageTest):
    def switch_token(self, name, role):
        arguments = ("add-token", name, "--role", role, "--dir", self.config_path.parent)
        token = self.run_neroli("cluster", *arguments).stdout.strip()
        self.browser.click_element("#forget-token")
        self.enter_token(token)
        self.browser.find_visible(f"body[data-role='{role}']")

    def test_designer_sees_only_its_jobs_and_a_reader_changes_none(self):
        browser = self.browser
        [running_id] = self.submit_files(LARGE_PUZZLE)
        self.switch_token("alice", "designer")
        browser.wait_for_text("#job-list-status", "No jobs.")
        self.submit_text('start = "A."')
        self.assertEqual(self.get_figures("#job-details")["Submitted by"], "alice")

        self.switch_token("rita", "reader")
        browser.wait_for_text("#job-state", "complete")
        self.assertEqual(browser.get_text("#repeat-job"), "")
        self.open_job(running_id, "running")
        self.assertEqual(browser.get_text("#cancel-job"), "")
        browser.click_element("#show-table")
        browser.wait_for_text("#table-rows", "alice")
        self.assertEqual(browser.get_text("#cancel-table"), "")
        self.open_editor()
        browser.find_visible("#play-design")
        self.assertEqual(browser.get_text("#submit-puzzle"), "")

    def test_revocation_removes_the_name_of_the_job_from_the_title(self):
        [job_id] = self.submit_files(HUARONG_DAO)
        self.switch_token("rita", "reader")
        self.open_job(job_id)
        self.assertIn("uarong", self.browser.driver.title)
        self.run_neroli("cluster", "revoke-token", "rita", "--dir", self.config_path.parent)
        self.browser.wait_for_text("#token-error", "rejected")
        self.assertEqual(self.browser.driver.title, "neroli")


if __name__ == "__main__":
    run_tests()
