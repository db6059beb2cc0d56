"""Drives the page of a real three-node cluster in headless Chromium."""

import json
import os
import signal
import tomllib
from xml.etree import ElementTree

from browser import Browser
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.support.ui import Select
from support import BINARY, HUARONG_DAO, LARGE_PUZZLE, WORKLOADS, CommandTest, run_tests


class PageTest(CommandTest):
    def setUp(self):
        super().setUp()
        config_path = self.start_cluster("cluster", 3)
        nodes = tomllib.loads(config_path.read_text())["nodes"]
        self.urls = [f"http://{node['http_address']}" for node in nodes]
        self.token = config_path.with_name("token").read_text().strip()
        self.browser = Browser(self.directory, BINARY.parent / "screenshots")
        self.addCleanup(self.browser.driver.quit)
        self.browser.driver.get(self.urls[0])
        self.enter_token(self.token)

    def tearDown(self):
        self.assertEqual(self.browser.take_script_errors(), [])

    def enter_token(self, token):
        self.browser.find_visible("#token").send_keys(token, Keys.ENTER)

    def submit_text(self, text, expected_state="complete"):
        self.browser.paste_text("#puzzle-text", text)
        self.browser.click_element("#submit-puzzle")
        self.browser.wait_for_text("#job-state", expected_state)

    def get_figures(self):
        lines = self.browser.get_text("#job-figures").splitlines()
        return dict(zip(lines[::2], lines[1::2], strict=True))

    def get_histogram_counts(self):
        return self.browser.driver.execute_script(
            "return Chart.getChart(document.querySelector('#depth-histogram canvas'))"
            ".data.datasets[0].data"
        )

    def get_piece_transform(self, label):
        [piece] = self.browser.find_all(f"#replay-board [data-label='{label}']")
        return self.browser.driver.execute_script("return arguments[0].style.transform", piece)

    def find_cell(self, grid, row, column):
        return self.browser.find_visible(f"#{grid}-grid [data-row='{row}'][data-column='{column}']")

    def test_wrong_token_is_rejected(self):
        self.browser.click_element("#forget-token")
        self.enter_token("wrong")
        self.browser.wait_for_text("#token-error", "rejected")
        self.assertEqual(self.browser.get_text("#workspace"), "")
        self.browser.save_screenshot("token")

    def test_example_is_solved_and_replayed(self):
        browser = self.browser
        other_puzzles = [
            WORKLOADS / f"small-{name}.toml"
            for name in ("unsolvable", "gates", "shapes", "parking")
        ]
        self.run_neroli(
            "submit", *other_puzzles, "--config", self.directory / "cluster/cluster.toml"
        )
        browser.click_element("#load-example")
        browser.wait_for_text("#preview-summary", "5 × 4 sliding puzzle, 10 pieces")
        browser.save_screenshot("editor")
        browser.click_element("#submit-puzzle")
        browser.wait_for_text("#job-state", "complete")
        self.assertEqual(self.get_figures()["Optimal moves"], "81")
        self.assertEqual(self.get_figures()["Reachable positions"], "25,955")
        self.assertEqual(sum(self.get_histogram_counts()), 25955)
        self.assertNotIn("nfinished", browser.get_text("#job-view"))

        browser.click_element("#last-move")
        self.assertEqual(self.get_piece_transform("B"), "translate(0px, 120px)")
        browser.click_element("#previous-move")
        browser.wait_for_text("#replay-status", "Move 80 of 81")
        self.assertNotEqual(self.get_piece_transform("B"), "translate(0px, 120px)")
        browser.click_element("#play-moves")
        browser.wait_for_text("#replay-status", "Move 81 of 81")
        browser.wait_for_text("#play-moves", "Play")
        browser.click_element("#first-move")
        self.assertEqual(self.get_piece_transform("B"), "translate(0px, 0px)")
        browser.click_element("#next-move")
        browser.wait_for_text("#replay-status", "Move 1 of 81")

        browser.click_element("#move-list li:nth-child(24) button")
        browser.wait_for_text("#replay-status", "Move 24 of 81")
        browser.wait_for_text("#job-list [aria-current]", "81 moves")
        browser.save_screenshot("job")

    def test_hardest_start_is_shown(self):
        self.browser.click_element("#find-hardest-start")
        self.submit_text(HUARONG_DAO.read_text())
        self.browser.wait_for_text("#hardest-heading", "93 moves")
        self.assertEqual(len(self.browser.find_all("#hardest-board .piece")), 10)

    def test_error_in_pasted_text_is_marked_on_board(self):
        puzzles = {
            'start = """\nAB.\n.?.\n"""': ["?"],
            'start = "AB.\\n..."\ngoal = ["..A\\n...", "...\\n.Z."]': ["Z"],
            json.dumps({"start": "AB.\n...", "goal": "...\nQ.."}): ["Q"],
            'start = """\nAB.\nCD\n..E\n"""': ["C", "D"],
        }
        for text, expected_tokens in puzzles.items():
            self.browser.paste_text("#puzzle-text", text)
            self.browser.wait_for_text("#preview-board .invalid", "\n".join(expected_tokens))
            self.assertIn("row 2", self.browser.get_text("#preview-error"))
            self.assertFalse(self.browser.find_visible("#submit-puzzle").is_enabled())
        self.browser.save_screenshot("error")

    def test_car_list_is_solved_with_a_board_size(self):
        self.browser.paste_text("#puzzle-text", "car,orientation,col,row,length\nX,H,1,1,2\n")
        self.browser.wait_for_text("#preview-error", "--board-size")
        self.browser.find_visible("[name=board_size]").send_keys("5")
        self.browser.click_element("#submit-puzzle")
        self.browser.wait_for_text("#job-state", "complete")
        self.assertEqual(self.get_figures()["Reachable positions"], "4")

    def test_drawn_puzzle_is_solved(self):
        browser = self.browser
        browser.click_element("#input-mode label:last-child")
        drag = ActionChains(browser.driver).click_and_hold(self.find_cell("start", 0, 0))
        drag.move_to_element(self.find_cell("start", 0, 1)).release().perform()
        browser.wait_for_text("#preview-summary", "1 piece,")
        keys = [Keys.ARROW_DOWN] * 4 + ["#"]
        self.find_cell("start", 0, 0).send_keys(*keys)

        Select(browser.find_visible("#goal-tool")).select_by_value("A")
        self.find_cell("goal", 4, 0).click()
        browser.wait_for_text("#preview-error", "wall")
        self.assertEqual(browser.find_all(".invalid"), [self.find_cell("goal", 4, 0)])
        browser.save_screenshot("drawing")

        self.find_cell("goal", 4, 2).click()
        browser.click_element("#submit-puzzle")
        browser.wait_for_text("#job-state", "complete")
        # A domino has 5 x 3 placements, and the wall blocks one.
        self.assertEqual(self.get_figures()["Reachable positions"], "14")
        self.assertEqual(self.get_figures()["Optimal moves"], "1")

    def test_selected_row_of_pack_is_solved(self):
        self.browser.paste_text(
            "#puzzle-text",
            "ooBoooooBoooAABooooooooooooooooooooo\nooooooooooooAAoooooooooooooooooooooo",
        )
        Select(self.browser.find_visible("#pack-entry")).select_by_index(1)
        self.browser.wait_for_text("#preview-summary", "parking puzzle, 1 piece,")
        self.browser.click_element("#submit-puzzle")
        self.browser.wait_for_text("#job-state", "complete")
        self.assertEqual(self.get_figures()["Reachable positions"], "5")

    def test_unsolvable_puzzle_has_no_replay(self):
        self.submit_text('start = "A#."\ngoal = "..A"')
        self.assertEqual(self.get_figures()["Optimal moves"], "unsolvable")
        self.assertEqual(self.browser.get_text("#replay-controls"), "")

    def test_running_job_is_marked_unfinished_and_cancelled(self):
        browser = self.browser
        self.submit_text(LARGE_PUZZLE.read_text(), "running")
        browser.wait_for_text("#depth-heading", "Unfinished")
        first_depth_count = len(self.get_histogram_counts())
        browser.wait_until(
            lambda: len(self.get_histogram_counts()) > first_depth_count, "a longer histogram"
        )
        self.assertIn("Positions so far", self.get_figures())
        self.assertNotIn("Reachable positions", self.get_figures())
        browser.save_screenshot("running")

        browser.click_element("#cancel-job")
        browser.wait_for_text("#job-state", "cancelled")
        self.assertEqual(browser.get_text("#job-figures, #depth-card").strip(), "")

    def test_name_stays_text(self):
        name = "<img src=x onerror=alert(1)><b>&amp;"
        self.submit_text(json.dumps({"name": name, "start": "A..", "goal": "..A"}))
        self.assertEqual(self.browser.get_text("#job-name"), name)
        self.browser.wait_for_text("#job-list", name)
        self.assertEqual(self.browser.find_all("main img, main b"), [])

        self.browser.click_element("#job-downloads button:nth-child(2)")
        [image] = self.browser.wait_until(
            lambda: list(self.directory.glob("*-solution.svg")), "the download"
        )
        self.assertEqual(ElementTree.parse(image).findtext("{*}title"), name)

    def test_link_has_no_token_and_opens_on_another_node(self):
        self.submit_text('name = "Shared"\nstart = "A..."')
        link = self.browser.find_visible("#job-link").get_property("href")
        self.assertNotIn(self.token, link + self.browser.driver.current_url)
        self.browser.driver.get(link.replace(self.urls[0], self.urls[1]))
        self.enter_token(self.token)
        self.browser.wait_for_text("#job-name", "Shared")
        self.assertEqual(self.get_figures()["Optimal moves"], "no goal")

    def test_unknown_job_is_reported(self):
        self.browser.driver.get(f"{self.urls[0]}/#/jobs/unknown")
        self.browser.find_visible("#job-request-error")
        self.assertEqual(self.browser.get_text("#job-panels"), "")

    def test_cluster_view_shows_stopped_node(self):
        self.browser.wait_for_text("#cluster-summary", "healthy, 3 of 3 up")
        self.browser.click_element("#cluster-summary")
        os.kill(int((self.directory / "cluster/node-2.pid").read_text()), signal.SIGKILL)
        self.browser.wait_for_text("#cluster-summary", "degraded, 2 of 3 up")
        self.assertIn("down", self.browser.get_text("#node-rows tr:nth-child(3)"))
        self.browser.save_screenshot("cluster")

    def test_job_list_is_paged(self):
        self.run_neroli(
            "submit", *[HUARONG_DAO] * 13, "--config", self.directory / "cluster/cluster.toml"
        )
        for button, expected_count in (("#older-jobs", 1), ("#newer-jobs", 12)):
            self.browser.click_element(button)
            self.browser.wait_until(
                lambda count=expected_count: len(self.browser.find_all("#job-list li")) == count,
                f"{expected_count} listed jobs",
            )


if __name__ == "__main__":
    run_tests()
