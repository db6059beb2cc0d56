"""The token, links between nodes, and the page while nodes fail."""

import os
import signal

from page_case import PageTest
from support import PARKING, run_tests


class AccessTest(PageTest):
    node_count = 3

    def signal_node(self, node_id, signal_number):
        os.kill(int(self.config_path.with_name(f"node-{node_id}.pid").read_text()), signal_number)

    def test_wrong_token_is_rejected(self):
        self.browser.click_element("#forget-token")
        self.enter_token("wrong")
        self.browser.wait_for_text("#token-error", "rejected")
        self.assertEqual(self.browser.get_text("#workspace"), "")
        self.browser.save_screenshot("token")

    def test_wrong_token_does_not_sign_out_another_tab(self):
        browser = self.browser
        browser.click_element("#forget-token")
        browser.find_visible("#token")
        form_handle = browser.driver.current_window_handle
        with browser.open_other_tab(self.urls[0]):
            other_handle = browser.driver.current_window_handle
            self.remember_token(self.token)
            browser.wait_for_text("#cluster-summary", " up")
            browser.driver.switch_to.window(form_handle)
            for enter_token in (self.enter_token, self.remember_token):
                enter_token("wrong")
                browser.wait_for_text("#token-error", "rejected")
            browser.driver.switch_to.window(other_handle)
            browser.driver.refresh()
            self.submit_text('start = "A."')
            browser.click_element("#forget-token")
            browser.find_visible("#token")

    def test_token_that_another_tab_forgets_is_not_called_rejected(self):
        browser = self.browser
        browser.click_element("#forget-token")
        self.remember_token(self.token)
        browser.wait_for_text("#cluster-summary", " up")
        with browser.open_other_tab(self.urls[0]):
            browser.click_element("#forget-token")
            browser.find_visible("#token")
        browser.wait_for_text("#token-error", "Another tab has removed the token")

    def test_banner_of_a_paused_node_ends_with_its_rejection_of_the_token(self):
        self.browser.click_element("#forget-token")
        self.browser.find_visible("#token")
        self.addCleanup(self.signal_node, 0, signal.SIGCONT)
        self.signal_node(0, signal.SIGSTOP)
        self.enter_token("wrong")
        self.browser.wait_for_text("#cluster-error", "does not respond")
        self.signal_node(0, signal.SIGCONT)
        self.browser.wait_for_text("#token-error", "rejected")
        self.assertEqual(self.browser.get_text("#cluster-error"), "")

    def test_link_can_end_with_a_slash(self):
        [job_id] = self.submit_files(PARKING)
        for view, fragment in (("job", f"jobs/{job_id}/"), ("cluster", "cluster/")):
            self.browser.run_script("location.hash = arguments[0]", f"#/{fragment}")
            self.browser.find_visible(f"#{view}-view")

    def test_banner_is_due_well_within_six_seconds(self):
        # Without a token the page runs no other timer, so these are the watcher's.
        self.browser.click_element("#forget-token")
        self.browser.find_visible("#token")
        script = """
            const { watchCluster } = await import(`${origin}/cluster_view.js`);
            const [controller, originalSetTimeout] = [new AbortController(), setTimeout];
            let timeoutMs;
            AbortSignal.timeout = (milliseconds) => ((timeoutMs = milliseconds), controller.signal);
            window.fetch = async () => new Response('{"nodes":[],"is_healthy":true}');
            const intervalMs = await new Promise((resolve) => {
              window.setTimeout = (_, milliseconds) => resolve(milliseconds);
              watchCluster(controller.signal);
            });
            window.setTimeout = originalSetTimeout;
            return intervalMs + timeoutMs;"""
        self.assertLessEqual(self.browser.run_script(f"return (async () => {{{script}}})()"), 5500)

    def test_banner_has_no_link_to_a_node_that_is_down(self):
        browser = self.browser
        browser.wait_for_text("#cluster-summary", "healthy, 3 of 3 up")
        self.signal_node(2, signal.SIGKILL)
        browser.wait_for_text("#cluster-summary", "degraded, 2 of 3 up")
        self.signal_node(0, signal.SIGKILL)
        browser.wait_for_text("#cluster-error", "does not respond")
        links = [link.get_property("href") for link in browser.find_all("#cluster-error a")]
        self.assertEqual(links, [f"{self.urls[1]}/"])

    def test_banner_of_a_node_without_a_majority_links_to_its_peers(self):
        browser = self.browser
        browser.wait_for_text("#cluster-summary", "healthy, 3 of 3 up")
        self.signal_node(2, signal.SIGKILL)
        browser.wait_for_text("#cluster-summary", "degraded, 2 of 3 up")
        self.signal_node(1, signal.SIGKILL)  # Node 0 cannot distinguish this from a partition.
        # After a reload, the page has no reply from the time with a majority.
        for expected_urls in (self.urls[1:2], self.urls[1:]):
            browser.wait_for_text("#cluster-summary", "unavailable, 1 of 3 up")
            links = [link.get_property("href") for link in browser.find_all("#cluster-error a")]
            self.assertEqual(links, [f"{url}/" for url in expected_urls])
            browser.driver.refresh()

    def test_link_has_no_token_and_opens_on_another_node(self):
        self.submit_text('name = "Shared"\nstart = "A..."')
        link = self.browser.find_visible("#job-link").get_property("href")
        self.assertNotIn(self.token, link + self.browser.driver.current_url)
        self.browser.driver.get(link.replace(self.urls[0], self.urls[1]))
        self.enter_token(self.token)
        self.browser.wait_for_text("#job-name", "Shared")
        self.assertEqual(self.get_figures()["Optimal moves"], "no goal")

    def test_warning_about_a_result_is_shown(self):
        [job_id] = self.submit_files(PARKING)
        self.rewrite_replies(f"{job_id}$", r"}\s*$", ',"result_warning":"solve it again"}')
        self.open_job(job_id)
        self.browser.wait_for_text("#job-note", "Warning: solve it again.")

    def test_unknown_job_is_reported(self):
        self.browser.driver.get(f"{self.urls[0]}/#/jobs/unknown")
        self.browser.find_visible("#job-request-error")
        self.assertEqual(self.browser.get_text("#job-panels"), "")

    def test_cluster_view_shows_stopped_node(self):
        self.browser.wait_for_text("#cluster-summary", "healthy, 3 of 3 up")
        self.browser.click_element("#cluster-summary")
        self.signal_node(2, signal.SIGKILL)
        self.browser.wait_for_text("#cluster-summary", "degraded, 2 of 3 up")
        self.assertIn("down", self.browser.get_text("#node-rows tr:nth-child(3)"))
        self.browser.save_screenshot("cluster")

    def test_cluster_view_lists_workers(self):
        self.rewrite_replies("v1/cluster", r"}\s*$", ',"workers":[{"id":9,"address":"host:1"}]}')
        self.browser.click_element("#cluster-summary")
        self.browser.wait_for_text("#node-rows tr:nth-child(4)", "9 (worker)")
        self.assertEqual(self.get_figures("#cluster-figures")["Workers"], "1")

    def test_paused_node_is_reported_with_links_to_other_nodes(self):
        browser = self.browser
        browser.click_element("#cluster-summary")
        browser.wait_for_text("#cluster-summary", "healthy, 3 of 3 up")
        self.addCleanup(self.signal_node, 0, signal.SIGCONT)
        self.signal_node(0, signal.SIGSTOP)
        browser.wait_for_text("#cluster-summary", "unknown")
        self.assertIn("does not respond", browser.get_text("#cluster-error"))
        links = [link.get_property("href") for link in browser.find_all("#cluster-error a")]
        self.assertEqual(links, [f"{url}/#/cluster" for url in self.urls[1:]])
        self.assertEqual(browser.get_text("#node-rows .badge").split(), ["unknown"] * 3)
        browser.save_screenshot("paused")

        self.signal_node(0, signal.SIGCONT)
        browser.wait_for_text("#cluster-summary", "healthy, 3 of 3 up")
        self.assertEqual(browser.get_text("#cluster-error"), "")


if __name__ == "__main__":
    run_tests()
