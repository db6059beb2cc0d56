"""Pasted puzzles and packs."""

import tomllib

from page_case import LOTS, PageTest
from selenium.webdriver import Keys
from support import PARKING, run_tests


class TextTest(PageTest):
    def test_car_list_is_solved_with_a_board_size(self):
        self.browser.paste_text("#puzzle-text", "car,orientation,col,row,length\nX,H,1,1,2\n")
        self.browser.wait_for_text("#preview-error", "--board-size")
        self.browser.find_visible("[name=board_size]").send_keys("5")
        self.solve_design()
        self.assertEqual(self.get_figures()["Reachable positions"], "4")

    def test_extension_of_an_opened_file_selects_its_format(self):
        directory = self.config_path.parent
        files = {
            "quoted.toml": ('"start" = "A..."\n', "1 × 4"),
            "pack.CSV": ("name = Spring\nname,board\na,.../AA./...\n", "3 × 3"),
            "walls.tsv": ("Wall: part 1\nname\tboard\na\t..../AA../..../....\n", "4 × 4"),
            "grid.tsv": ("A\tB\n.\tC\n", "2 × 2"),
        }
        for name, (text, expected_size) in files.items():
            (directory / name).write_text(text)
            self.open_file(directory / name)
            self.browser.wait_for_text("#preview-summary", expected_size)
        self.open_file(directory / "quoted.toml")
        self.browser.wait_for_text("#preview-summary", "1 × 4")
        self.browser.paste_text("#puzzle-text", "AB.\nCC.")
        self.browser.wait_for_text("#preview-summary", "2 × 3")

    def test_extension_does_not_apply_to_a_text_of_another_format(self):
        path = self.config_path.parent / "empty.json"
        path.write_text("")
        self.open_file(path)
        self.browser.find_visible("#puzzle-text").send_keys("AB.\nCC.")
        self.browser.wait_for_text("#preview-summary", "2 × 3")
        path = path.with_name("edited.toml")
        path.write_text('start = """\nAAB.\nCCB.\nDD..\nE...\n"""')
        self.open_file(path)
        self.browser.wait_for_text("#preview-summary", "4 × 4")
        self.browser.run_script(
            """const text = document.querySelector("#puzzle-text");
            text.focus();
            for (const [start, end] of [[26, 35], [0, 12]]) {
              text.setSelectionRange(start, end);
              document.execCommand("delete");
            }
            document.execCommand("insertText", false, "F...\\nG...\\n");"""
        )
        self.browser.wait_for_text("#preview-summary", "5 × 4")

    def test_error_has_complete_history_in_the_text(self):
        browser = self.browser
        texts_with_locations = [
            'start = """\nAB.\n.|?.\n"""',
            '# start = "ZZ"\nname = "😀"\nstart = "AB."\ngoal = ["..A", ".|Z."]',
            '{"name": "😀", "start": "AB.\\n...", "goal": "...\\n|Q.."}',
            'start = """\nCD|\nAB.\n..E\n"""',
        ]
        for text in texts_with_locations:
            prefix, suffix = text.split("|")
            browser.paste_text("#puzzle-text", prefix + suffix)
            browser.click_element("#preview-board[aria-busy=false] button")
            self.assertEqual(browser.get_text("#preview-board mark").strip(), suffix[0].strip())
            script = "return arguments[0].value.slice(0, arguments[0].selectionStart)"
            self.assertEqual(
                browser.run_script(script, browser.find_visible("#puzzle-text")), prefix
            )
        browser.save_screenshot("error")

    def test_target_is_chosen_from_the_candidates(self):
        self.browser.paste_text("#puzzle-text", "AA....\n...B..\nRR.B..\n......\n......\n......")
        self.browser.select_option("[name=kind]", "parking")
        self.browser.wait_for_text("#option-candidates", "Use target R")
        self.browser.click_element("#option-candidates button")
        self.solve_design()
        self.assertEqual(self.get_figures()["Optimal moves"], "2")

    def test_format_of_an_ambiguous_text_is_chosen(self):
        self.browser.paste_text("#puzzle-text", "ooooAAoooooooooo\nooooAAooooooBBoo")
        self.browser.wait_for_text("#preview-error", "--format grid")
        self.browser.select_option("[name=format]", "fogleman")
        self.browser.wait_for_text("#submit-pack", "Solve all 2")
        self.browser.select_option("[name=format]", "")
        self.browser.wait_for_text("#option-candidates", "Use format grid")
        self.browser.click_element("#option-candidates button:last-child")
        self.browser.wait_for_text("#preview-summary", "2 × 16")

    def test_selected_puzzle_of_a_pack_stays_selected(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", LOTS.read_text())
        browser.select_option("#pack-entry", "4")
        browser.select_option("#metric", "step")
        browser.wait_for_text("#preview-summary", "step metric")
        self.assertEqual(browser.get_value("#pack-entry"), "4")
        browser.find_visible("#puzzle-text").send_keys(Keys.CONTROL, Keys.HOME)
        browser.find_visible("#puzzle-text").send_keys("# A\n")
        browser.wait_for_value(lambda: browser.get_value("#pack-entry"), "5")
        self.solve_design()
        expected_result = self.run_json("solve", LOTS, "--metric", "step")[2]["result"]
        self.assertEqual(self.get_figures()["Optimal moves"], str(expected_result["optimal_moves"]))
        self.open_editor()
        self.assertEqual(browser.get_value("#pack-entry"), "5")

    def test_read_options_apply_to_edits_but_not_to_the_next_file(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", 'kind = "parking"\nstart = "BB.."')
        browser.type_text("[name=target]", "B")
        browser.type_text("[name=textName]", "Lane")
        browser.find_visible("#puzzle-text").send_keys(Keys.CONTROL, Keys.END)
        browser.press_keys(Keys.LEFT, ".")
        self.solve_design()
        self.assertEqual(browser.get_text("#job-name"), "Lane")
        self.open_editor()
        self.submit_text(PARKING.read_text())
        self.assertNotEqual(browser.get_text("#job-name"), "Lane")
        self.assertEqual(self.get_figures()["Optimal moves"], "25")

    def test_similar_puzzle_pasted_over_the_text_inherits_nothing(self):
        browser = self.browser
        browser.paste_text("#puzzle-text", 'kind = "parking"\nstart = "AA..\\nBB.."')
        browser.type_text("[name=target]", "B")
        browser.type_text("[name=textName]", "Lane")
        browser.select_option("#metric", "step")
        new_text = 'kind = "parking"\nstart = "AA..\\n.BB."'
        browser.paste_over_text("#puzzle-text", new_text)
        browser.wait_for_value(lambda: browser.get_value("#puzzle-text"), new_text)
        values = [browser.get_value(f"[name={name}]") for name in ("target", "textName", "metric")]
        self.assertEqual(values, [""] * 3)
        self.assertIn("cleared Name, Target, Metric", browser.get_text("#cleared-options"))
        browser.find_visible("#preview-board[aria-busy=false]")
        browser.save_screenshot("cleared")
        browser.click_element("#restore-options")
        values = [browser.get_value(f"[name={name}]") for name in ("target", "textName", "metric")]
        self.assertEqual(values, ["B", "Lane", "step"])
        self.assertEqual(browser.get_text("#cleared-options"), "")
        browser.click_element("#load-example")
        browser.wait_for_text("#preview-summary", "5 × 4")
        browser.click_element("#dismiss-options")
        self.assertEqual(browser.get_text("#cleared-options"), "")
        self.assertEqual(browser.get_value("[name=target]"), "")

    def test_options_outlast_a_backspace_on_the_first_character(self):
        self.browser.type_text("[name=textName]", "Lane")
        self.browser.select_option("#metric", "step")
        self.browser.find_visible("#puzzle-text").send_keys("x", Keys.BACKSPACE, 'start = "A."')
        self.solve_design()
        [job] = self.list_jobs()
        self.assertEqual([job["name"], job["metric"]], ["Lane", "step"])

    def test_options_that_are_set_before_the_first_file_apply_to_it(self):
        self.browser.select_option("#metric", "step")
        self.open_file(LOTS)
        self.browser.wait_for_text("#preview-summary", "step metric")
        self.assertEqual(self.browser.get_text("#file-name"), LOTS.name)

    def test_unreadable_file_is_reported(self):
        self.browser.run_script("File.prototype.text = () => Promise.reject(new Error('denied'))")
        self.open_file(LOTS)
        self.browser.wait_for_text("#editor-error", f"Cannot read {LOTS.name}: denied")

    def test_name_does_not_change_the_board_size_of_a_car_list(self):
        self.open_file(self.write_file("lot-6x6.csv", "car,orientation,col,row,length\nX,H,1,1,2"))
        self.browser.wait_for_text("#preview-summary", "6 × 6")
        self.browser.type_text("[name=textName]", "Like the 9x9")
        self.solve_design()
        self.assertEqual(self.browser.get_text("#job-name"), "Like the 9x9")
        self.assertEqual(self.get_figures()["Reachable positions"], "5")

    def test_name_is_the_stem_of_the_names_in_a_pack(self):
        self.browser.paste_text("#puzzle-text", '[{"start":"A."},{"name":"own","start":"A.."}]')
        self.browser.type_text("[name=textName]", "Set")
        self.browser.click_element("#submit-pack")
        self.browser.wait_for_value(lambda: self.browser.get_text("#table-rows a"), "Set[1]\nown")

    def test_invalid_row_of_a_pack_is_named_while_another_is_selected(self):
        self.browser.paste_text("#puzzle-text", LOTS.read_text() + "A" * 36)
        self.browser.wait_for_text("#pack-problems", "1 puzzle with an error: line 5.")
        self.browser.save_screenshot("pack-problems")
        self.browser.paste_text("#puzzle-text", LOTS.read_text())
        self.browser.wait_for_value(lambda: self.browser.get_text("#pack-problems"), "")

    def test_design_is_downloaded_without_the_node(self):
        self.browser.find_visible("#editor-view")
        self.browser.run_script("window.fetch = () => Promise.reject(new TypeError('unreachable'))")
        self.browser.paste_text("#puzzle-text", "AB.\nCC.")
        self.assertEqual(self.download_file("#download-design", "puzzle.txt"), "AB.\nCC.")
        self.start_drawing(1, 2)
        self.find_cell("start", 0, 0).click()
        self.browser.select_option("#metric", "step")
        drawing = tomllib.loads(self.download_file("#download-design", "Drawing.toml"))
        self.assertEqual([drawing["start"], drawing["metric"]], ["A.\n", "step"])

    def test_file_is_opened(self):
        self.open_file(LOTS)
        self.browser.wait_for_text("#submit-pack", "Solve all 3")

    def test_format_list_equals_that_of_the_command_line(self):
        message = self.run_neroli("check", PARKING, "--format", "?", expected_status=2).stderr
        names = [
            option.get_property("value") for option in self.browser.find_all("[name=format] *")
        ]
        self.assertIn(f"one of auto{', '.join(names)} (see", message)


if __name__ == "__main__":
    run_tests()
