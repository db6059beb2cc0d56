"""After a sign-out, the next user of the browser gets nothing of the last one's."""

from page_case import LOTS, PageTest
from support import PARKING, run_tests

SECRET_TEXT = 'name = "Secret"\nstart = "A."'


class SignOutTest(PageTest):
    node_count = 2

    def add_designer(self, name):
        arguments = ("add-token", name, "--role", "designer", "--dir", self.config_path.parent)
        return self.run_neroli("cluster", *arguments).stdout.strip()

    def sign_out(self):
        self.browser.click_element("#forget-token")
        self.browser.find_visible("#token")

    def assert_editor_is_empty(self):
        self.open_editor()
        self.assertEqual(self.browser.get_value("#puzzle-text"), "")
        self.assertFalse(self.browser.find_visible("#undo-change").is_enabled())

    def assert_storage_has_no_secret(self):
        items = self.browser.run_script("return JSON.stringify([localStorage, sessionStorage])")
        for text in ("Secret", "startRows", "rows", self.token):
            self.assertNotIn(text, items)

    def test_designs_and_packs_return_only_to_their_user(self):
        browser, other_token = self.browser, self.add_designer("bob")
        browser.paste_text("#puzzle-text", LOTS.read_text())
        browser.click_element("#submit-pack")
        browser.wait_for_text("#table-summary", "3 of 3 complete")
        pack_url = browser.driver.current_url
        self.open_editor()
        browser.paste_text("#puzzle-text", SECRET_TEXT)
        self.sign_out()
        self.assert_storage_has_no_secret()

        self.enter_token(other_token)
        self.assert_editor_is_empty()
        self.sign_out()
        self.enter_token(self.token)
        browser.wait_for_value(lambda: browser.get_value("#puzzle-text"), SECRET_TEXT)
        browser.driver.get(pack_url)
        browser.wait_for_text("#table-summary", "3 of 3 complete")

    def test_other_tabs_and_remembered_tokens_of_every_node_end_too(self):
        browser, other_token = self.browser, self.add_designer("bob")
        for url in self.urls:
            self.submit_text(SECRET_TEXT)
            with browser.open_other_tab(self.urls[1]):
                self.remember_token(self.token)
                browser.wait_for_text("#job-list", "Secret")
            with browser.open_other_tab(url):
                if url == self.urls[0]:
                    self.enter_token(self.token)
                self.sign_out()
            browser.wait_for_text("#token-error", "Another tab has removed the token")
            self.assert_storage_has_no_secret()
            self.assertNotIn("Secret", browser.driver.page_source)
            with browser.open_other_tab(self.urls[1]):
                browser.find_visible("#token")
            self.enter_token(other_token)
            browser.wait_for_text("#job-list-status", "No jobs.")
            self.assert_editor_is_empty()
            self.sign_out()
            self.enter_token(self.token)

    def test_tab_that_follows_a_sign_out_late_leaves_the_items_of_the_next_session(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", SECRET_TEXT)
        # Like a frozen tab, this one does not see the sign-out.
        browser.run_script(
            "const cookie = document.cookie;"
            "Object.defineProperty(document, 'cookie', {value: cookie, configurable: true})"
        )
        with browser.open_other_tab(self.urls[0]):
            self.enter_token(self.token)
            browser.find_visible("#editor-view")
            self.sign_out()
            self.enter_token(self.token)
            browser.find_visible("#editor-view")
        browser.run_script("delete document.cookie")
        browser.wait_for_text("#token-error", "Another tab has removed the token")
        self.assertIn("Secret", browser.run_script("return JSON.stringify(localStorage)"))

    def test_back_does_not_return_to_the_session_of_a_host_without_shared_cookies(self):
        browser = self.browser
        browser.find_visible("#editor-view")
        browser.driver.refresh()
        browser.find_visible("#editor-view")
        browser.driver.get(self.urls[1].replace("127.0.0.1", "localhost"))
        self.enter_token(self.token)
        self.sign_out()
        browser.driver.back()
        browser.find_visible("#token")
        self.assertTrue(browser.driver.current_url.startswith(self.urls[0]))

    def test_known_issue_remembered_token_of_a_host_without_shared_cookies_remains(self):
        """An expected failure: its fix makes the last line find "#token" instead."""
        other_url = self.urls[1].replace("127.0.0.1", "localhost")
        with self.browser.open_other_tab(other_url):
            self.remember_token(self.token)
            self.browser.find_visible("#editor-view")
        self.sign_out()
        with self.browser.open_other_tab(other_url):
            self.browser.find_visible("#forget-token")

    def test_revoked_tab_takes_no_remembered_token_and_leaves_nothing_to_the_next_user(self):
        browser = self.browser
        tokens = [self.add_designer(name) for name in ("alice", "bob")]
        self.sign_out()
        self.enter_token(tokens[0])
        browser.paste_text("#puzzle-text", SECRET_TEXT)
        with browser.open_other_tab(self.urls[0]):
            self.remember_token(self.token)
            self.assert_editor_is_empty()
        self.run_neroli("cluster", "revoke-token", "alice", "--dir", self.config_path.parent)
        browser.wait_for_text("#token-error", "rejected")
        self.enter_token("not a token")
        browser.wait_for_text("#token-error", "printable")
        self.enter_token(tokens[1])
        browser.wait_for_text("#job-list-status", "No jobs.")
        self.assert_editor_is_empty()

    def test_previous_token_restores_the_designs_after_a_rotation(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", SECRET_TEXT)
        self.sign_out()
        self.run_neroli("cluster", "rotate", "token", "--dir", self.config_path.parent)
        self.enter_token(self.token)
        browser.wait_for_text("#token-error", "rejected")
        self.enter_token(self.config_path.with_name("token").read_text().strip())
        browser.wait_for_value(lambda: browser.get_value("#puzzle-text"), SECRET_TEXT)

    def test_reload_keeps_the_user_although_another_tab_has_remembered_its_token(self):
        browser, token = self.browser, self.add_designer("alice")
        self.sign_out()
        with browser.open_other_tab(self.urls[0]):
            browser.find_visible("#token")
            admin_handle = browser.driver.current_window_handle
            with browser.open_other_tab(self.urls[0]):
                designer_handle = browser.driver.current_window_handle
                self.remember_token(token)
                browser.find_visible("body[data-role='designer']")
                browser.driver.switch_to.window(admin_handle)
                self.remember_token(self.token)
                browser.find_visible("body[data-role='admin']")
                browser.driver.switch_to.window(designer_handle)
                browser.driver.refresh()
                browser.find_visible("body[data-role='designer']")

    def test_design_of_release_0_5_0_is_kept_and_its_token_removed(self):
        self.sign_out()
        self.browser.run_script(
            "localStorage['neroli-design'] = JSON.stringify([{text: arguments[0]}]);"
            "localStorage['neroli-token'] = arguments[1]",
            SECRET_TEXT,
            self.token,
        )
        self.enter_token(self.token)
        self.browser.wait_for_value(lambda: self.browser.get_value("#puzzle-text"), SECRET_TEXT)
        self.sign_out()
        self.assert_storage_has_no_secret()

    def test_job_that_is_deleted_elsewhere_is_shown_as_deleted_and_not_run_again(self):
        [job_id] = self.submit_files(PARKING)
        self.open_job(job_id)
        # Timers stop, so that the click precedes the view's next request.
        script = "window.originalSetTimeout = setTimeout; window.setTimeout = () => {}"
        self.browser.run_script(script)
        self.browser.run_script("return new Promise((end) => originalSetTimeout(end, 3500))")
        self.run_neroli("delete", job_id, "--config", self.config_path)
        self.browser.click_element("#repeat-job")
        self.browser.wait_for_text("#job-action-error", "deleted")
        self.assertEqual(self.list_jobs(), [])

        self.browser.driver.refresh()
        [job_id] = self.submit_files(PARKING)
        self.open_job(job_id)
        self.run_neroli("delete", job_id, "--config", self.config_path)
        self.browser.wait_for_text("#job-state", "deleted")
        self.assertEqual(self.browser.get_text("#job-panels"), "")


if __name__ == "__main__":
    run_tests()
