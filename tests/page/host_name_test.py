"""The page at an HTTP origin that is not a secure context."""

from browser import LOOPBACK_HOST_NAME
from page_case import LOTS, PageTest
from selenium.webdriver import Keys
from support import PARKING, run_tests


class HostNameTest(PageTest):
    def setUp(self):
        super().setUp()
        self.browser.driver.get(self.urls[0].replace("127.0.0.1", LOOPBACK_HOST_NAME))
        self.assertFalse(self.browser.run_script("return isSecureContext"))
        self.enter_token(self.token)

    def test_submits_a_pack(self):
        self.browser.paste_text("#puzzle-text", LOTS.read_text())
        self.browser.click_element("#submit-pack")
        self.browser.wait_for_text("#table-summary", "3 of 3 complete")

    def test_copies_the_hardest_start(self):
        [job_id] = self.submit_files(PARKING, "--hardest-start")
        self.open_job(job_id)
        self.browser.click_element("#copy-hardest")
        self.assertEqual(self.browser.get_text("#job-action-error"), "")
        self.open_editor()
        self.browser.find_visible("#puzzle-text").send_keys(Keys.CONTROL, "a", "v")
        self.assertIn("hardest start", self.browser.get_value("#puzzle-text"))
        self.solve_design()


if __name__ == "__main__":
    run_tests()
