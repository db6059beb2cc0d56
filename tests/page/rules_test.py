"""Thin walls, stops, carrying and pushing in the editor, the game and the replay."""

import json
import random
import tomllib

from page_case import PageTest
from selenium.webdriver import Keys
from support import REPOSITORY, run_tests

FORKLIFT = REPOSITORY / "examples" / "forklift.json"
CELL_SIZE = 40
STARTS = ("ab.c\nFdF.\nFFF.\n....", "aab.\nc.b.\ncde.\n....", "AA.b\nAc..\nAAd.\n....")
# Returns the depth histogram of a puzzle with distinct pieces, under `slide` or `push`.
SEARCH_SCRIPT = """
    const { Position, replaceStart } = await import(`${origin}/board/position.js`);
    const { fetchEntries } = await import(`${origin}/editor/design_check.js`);
    const [{ puzzle }] = await fetchEntries({ body: arguments[0], query: {} });
    const listGroups = (position, label, direction) =>
      puzzle.metric === "push"
        ? [position.findPushedGroup(label, direction)].filter(Boolean)
        : position.listPocketPieces(label).reduce(
            (groups, other) => groups.flatMap((group) => [group, [...group, other]]), [[label]]);
    function* listSuccessors(anchors) {
      const start = replaceStart(puzzle, anchors);
      for (const { label } of puzzle.pieces) for (const direction of "UDLR") {
        for (const group of listGroups(new Position(start), label, direction)) {
          const position = new Position(start);
          while (position.isLegalStep(group, direction)) {
            for (const member of group) position.stepPiece(member, direction);
            if (group.every((member) => position.isOnStop(member))) yield position.listAnchors();
          }
        }
      }
    }
    let frontier = [new Position(puzzle).listAnchors()];
    const [seen, histogram] = [new Set([String(frontier[0])]), []];
    while (frontier.length > 0 && histogram.length < arguments[1]) {
      histogram.push(frontier.length);
      frontier = frontier.flatMap((anchors) => [...listSuccessors(anchors)])
        .filter((anchors) => !seen.has(String(anchors)) && seen.add(String(anchors)));
    }
    return histogram;"""


def generate_rule_puzzle(generator):
    """Returns a puzzle whose start spans no thin wall and is on its stops."""
    start = generator.choice(STARTS)
    cells = start.replace("\n", "")

    def format_grid(get_token):
        return [[get_token(4 * row + column) for column in range(4)] for row in range(4)]

    def draw_wall(cell):
        token, offset = generator.choice((("R", 1), ("D", 4)))
        is_inside_piece = cells[cell] != "." and cells[cell + offset :].startswith(cells[cell])
        return token if generator.random() < 0.15 and not is_inside_piece else "."

    label = generator.choice(sorted(set(cells) - {"."}))
    stops = format_grid(lambda cell: "+" if cell == cells.index(label) else generator.choice("++."))
    return {
        "start": start,
        "distinct": True,
        "thin_walls": format_grid(draw_wall),
        "stops": {label: stops},
        **generator.choice(({"metric": "push"}, {"metric": "slide", "carry": True})),
    }


class RulesTest(PageTest):
    def open_game(self, puzzle):
        self.browser.paste_text("#puzzle-text", json.dumps(puzzle))
        self.browser.click_element("#play-design")
        self.browser.find_visible("#play-board .piece")

    def play_steps(self, label, *keys):
        piece = self.browser.find_visible(f"#play-board [data-label='{label}']")
        self.browser.run_script("arguments[0].focus()", piece)
        self.browser.press_keys(*keys)

    def list_columns(self, labels, board="#play-board"):
        """Returns the number of columns by which each piece has moved."""
        return [self.get_piece_offset(label, board)[0] / CELL_SIZE for label in labels]

    def test_moves_equal_those_of_the_reference(self):
        depth_count = 4
        generator = random.Random(1)
        for _ in range(24):
            text = json.dumps(generate_rule_puzzle(generator))
            path = self.write_file("rules.json", text)
            histogram = self.run_api_script(SEARCH_SCRIPT, text, depth_count)
            [result] = self.run_json("reference", path)
            self.assertEqual(histogram, result["depth_histogram"][:depth_count], text)

    def test_pushed_row_is_one_move(self):
        self.open_game({"metric": "push", "start": "AB..C.", "goal": "..A..."})
        self.play_steps("A", Keys.RIGHT, Keys.RIGHT)
        self.browser.wait_for_text("#play-status", "Solved in 1 move.")
        self.play_steps("A", Keys.RIGHT)
        self.browser.wait_for_text("#play-status", "2 moves.")
        self.assertEqual(self.list_columns("ABC"), [3, 3, 1])
        self.browser.click_element("#undo-move")
        self.assertEqual(self.list_columns("ABC"), [2, 2, 0])

    def test_move_between_stops_must_continue(self):
        self.open_game({"start": "A...B", "goal": ".A...", "stops": {"A": "++.+."}})
        self.assertEqual(len(self.browser.find_all("#play-board .stop")), 3)
        self.play_steps("A", Keys.RIGHT, Keys.RIGHT)
        self.browser.wait_for_text("#play-status", "Piece A must go on to one of its stops.")
        self.assertFalse(self.browser.find_visible("#edit-position").is_enabled())
        self.play_steps("B", Keys.LEFT)
        self.play_steps("A", Keys.LEFT)
        self.browser.wait_for_text("#play-status", "Solved in 1 move.")
        self.assertEqual(self.list_columns("AB"), [1, 0])

    def test_carried_piece_can_be_left_behind(self):
        self.open_game({"carry": True, "start": "FKF.\nFFF.\n...."})
        self.play_steps("F", Keys.RIGHT)
        self.browser.click_element("#carried-pieces input")
        self.play_steps("F", Keys.DOWN)
        self.browser.wait_for_text("#play-status", "2 moves.")
        offsets = [self.get_piece_offset(label, "#play-board") for label in "FK"]
        self.assertEqual(offsets, [[CELL_SIZE, CELL_SIZE], [CELL_SIZE, 0]])

    def test_replay_moves_every_member_of_a_group(self):
        self.submit_text(
            json.dumps({"metric": "push", "start": "AB..\nC...", "goal": "..AB\n.C.."})
        )
        self.browser.click_element("#last-move")
        self.assertEqual(self.list_columns("ABC", "#replay-board"), [2, 2, 1])
        for _ in range(2):
            self.browser.click_element("#previous-move")
        self.assertEqual(self.list_columns("ABC", "#replay-board"), [0, 0, 0])

    def test_rules_are_drawn_and_survive_a_job(self):
        browser = self.browser
        self.submit_text(FORKLIFT.read_text())
        self.assertEqual(len(browser.find_all("#replay-board .thin-wall")), 1)
        browser.click_element("#edit-job")
        self.assertTrue(browser.find_visible("[name=drawingCarry]").is_selected())
        for tool, row, column in (("bottom", 3, 0), ("bottom", 1, 4), ("stops:F", 0, 0)):
            browser.select_option("#start-tool", tool)
            self.find_cell("start", row, column).click()
        browser.wait_for_value(lambda: len(browser.find_all("#preview-board .thin-wall")), 2)
        self.assertEqual(len(browser.find_all("#start-grid .stop")), 6)
        browser.save_screenshot("rules")
        browser.click_element("#edit-as-text")
        browser.driver.switch_to.alert.accept()
        native = tomllib.loads(browser.get_value("#puzzle-text"))
        self.assertEqual(native["thin_walls"].split(), [".....", "....D", ".....", "+...."])
        self.assertEqual(native["stops"]["F"].split(), ["..+..", "+++..", "+.+..", "....."])
        self.assertTrue(native["carry"])


if __name__ == "__main__":
    run_tests()
