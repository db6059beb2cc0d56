"""Tests `neroli generate`. The independent reference checks each printed move count."""

import csv
import io
import json
import os
import re
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import HUARONG_DAO, WORKLOADS, CommandTest, run_tests, wait_until

TRAY = {
    "name": "Box",
    "metric": "slide",
    "start": "Taab\ncd.b\n#..-\n",
    "goal": "....\n....\n...T\n",
    "thin_walls": "R...\n....\n....\n",
}
# Its pack takes a quarter of the time.
SMALL_TRAY = TRAY | {
    "start": "Taa\nb.c\n#.-\n",
    "goal": "...\n...\n..T\n",
    "thin_walls": "R..\n...\n...\n",
}


def list_shapes(start):
    """Returns the offsets of each label's cells from its first cell."""
    cells = {}
    for row, text in enumerate(start.split()):
        for column, label in enumerate(text):
            if label.isalnum():
                cells.setdefault(label, []).append(complex(row, column))
    return {label: [cell - piece[0] for cell in piece] for label, piece in cells.items()}


def has_generator_thread(process_id):
    paths = Path(f"/proc/{process_id}/task").glob("*/comm")
    return any(path.read_text() == "neroli-generate\n" for path in paths)


class GenerateTest(CommandTest):
    def solve_to_rows(self, *arguments):
        output = self.run_neroli("solve", *arguments, "--csv", "--threads", 2).stdout
        return list(csv.DictReader(io.StringIO(output)))

    def check_pack(self, pack):
        """Checks the stated move counts, and returns them and the set of component IDs."""
        if pack.startswith("{"):
            cards = [(line, re.search(r"(\d+) moves", line)[1]) for line in pack.splitlines()]
        else:
            cards = [(row["board"], row["moves"]) for row in csv.DictReader(io.StringIO(pack))]
        for card, moves in cards:
            (result,) = self.run_json("reference", self.write_file("card.txt", card))
            self.assertEqual(result["optimal_moves"], int(moves), card)
        rows = self.solve_to_rows(self.write_file("pack.txt", pack), "--strict", "--analyze")
        return [int(moves) for _, moves in cards], {row["component_id"] for row in rows}

    def generate_pack(self, *arguments):
        range_options = ("--count", 6, "--min-moves", 8, "--max-moves", 16)
        return self.run_neroli("generate", *range_options, *arguments).stdout

    def test_generates_minimal_distinct_lots_that_depend_only_on_the_seed(self):
        for board_size in (5, 6):
            size_option = ("--board-size", board_size)
            pack = self.generate_pack(*size_option, "--seed", 1, "--threads", 1)
            self.assertEqual(pack, self.generate_pack(*size_option, "--seed", 1, "--threads", 4))
            self.assertNotEqual(pack, self.generate_pack(*size_option, "--seed", 2, "--threads", 4))
            move_counts, component_ids = self.check_pack(pack)
            self.assertLessEqual(set(move_counts), set(range(8, 17)))
            self.assertEqual(len(component_ids), 6)
            rows = self.solve_to_rows(self.write_file("pack.txt", pack), "--analyze")
            self.assertEqual({row["removable_pieces"] for row in rows}, {""})

    def test_generate_reports_an_impossible_request(self):
        for arguments, status, message in [
            (("--min-moves", 9, "--max-moves", 8), 2, "exceeds --max-moves"),
            (("--board-size", 3), 2, "is not from 4 to 9"),
            (("--from", WORKLOADS / "small-no-goal.toml"), 2, "has no goal"),
            (("--board-size", 4, "--min-moves", 99, "--max-seconds", 1), 1, "only 0 of 10"),
            (("--pieces", WORKLOADS / "small-no-goal.toml"), 2, "has no goal"),
            (("--pieces", HUARONG_DAO, "--walls", 1), 2, "excludes"),
            (("--from", HUARONG_DAO, "--count", 900, "--max-seconds", 1), 1, "of 900 longer"),
            (("--walls", "2-1"), 2, "--walls 2-1"),
            (("--walls", "31"), 2, "--walls 31-31"),
            (("--walls", "1-"), 2, "--walls"),
            (("--moves", "3,,4"), 2, "--moves"),
            (("--moves", "3,4", "--count", 3), 2, "differs from the 2 values"),
            (("--moves", 3, "--max-moves", 4), 2, "excludes"),
            (("--metric", "step"), 2, "requires --from or --pieces"),
            (("--exclude", "absent.csv"), 2, "absent.csv"),
            (("--cars", 1, "--trucks", 0, "--moves", 2, "--max-seconds", 1), 1, "--moves 2)"),
        ]:
            process = self.run_neroli("generate", *arguments, "--threads=2", expected_status=status)
            self.assertIn(message, process.stderr)

    def test_generates_longer_variants(self):
        design = self.write_file("design.txt", "CCoooooooBooAAoBoooooooooooooooooooo")
        limits = ("--count", 3, "--max-moves", 12, "--max-seconds", 500, "--threads", 2)
        variants = self.run_neroli("generate", "--from", design, *limits).stdout
        self.assertEqual(self.check_pack(variants)[0], [12] * 3)

    def test_fewer_variants_than_the_default_count_are_no_error(self):
        design = self.write_file(
            "box.json", '{"start": ["aT", ".."], "goal": ["..", ".T"], "metric": "step"}'
        )
        variants = self.run_neroli("generate", "--from", design, "--max-seconds", 1, "--threads", 1)
        self.assertIn(len(variants.stdout.splitlines()), range(1, 10))

    def test_lots_obey_the_box_and_exclude_an_earlier_pack(self):
        request = ("generate", "--walls", "1-2", "--cars", 7, "--trucks", 1, "--threads", 2)
        request += ("--moves", "14,3,9,9")
        pack = self.run_neroli(*request).stdout
        move_counts, component_ids = self.check_pack(pack)
        self.assertEqual(move_counts, [3, 9, 9, 14])
        for row in csv.DictReader(io.StringIO(pack)):
            cell_counts = Counter(row["board"].replace(".", ""))
            self.assertIn(cell_counts.pop("x"), (1, 2))
            self.assertLessEqual(Counter(cell_counts.values()), Counter({2: 7, 3: 1}))
        unsolvable = WORKLOADS / "small-unsolvable.toml"
        excluded = ("--exclude", self.write_file("old.csv", pack), "--exclude", unsolvable)
        new_move_counts, new_ids = self.check_pack(self.run_neroli(*request, *excluded).stdout)
        self.assertEqual(new_move_counts, move_counts)
        self.assertEqual(new_ids & component_ids, set())

    def test_cards_have_the_tray_and_a_subset_of_the_pieces(self):
        request = ("generate", "--pieces", self.write_file("box.json", json.dumps(TRAY)))
        pack = self.run_neroli(*request, "--count", 6, "--threads", 3).stdout
        move_counts, component_ids = self.check_pack(pack)
        self.assertEqual(move_counts, sorted(set(move_counts)))
        self.assertEqual(len(component_ids), 6)
        for card in map(json.loads, pack.splitlines()):
            self.assertEqual(card.keys() - TRAY.keys(), {"kind"})
            for key in ("metric", "goal", "thin_walls"):
                self.assertEqual(card[key], TRAY[key])
            self.assertEqual(*(re.sub(r"\w", ".", grid["start"]) for grid in (card, TRAY)))
            for label, shape in list_shapes(card["start"]).items():
                self.assertEqual(shape, list_shapes(TRAY["start"])[label])
        self.run_neroli("render", self.write_file("old.json", pack), "--booklet", "pack.pdf")
        new_pack = self.run_neroli(*request, "--moves", "4,2,4", "--exclude", "old.json").stdout
        new_move_counts, new_ids = self.check_pack(new_pack)
        self.assertEqual(new_move_counts, [2, 4, 4])
        self.assertEqual(new_ids & component_ids, set())

    def test_reports_a_box_with_too_few_components(self):
        design = self.write_file("box.json", '{"start": ["Ta", ".."], "goal": ["..", ".T"]}')
        request = ("generate", "--pieces", design, "--count", 5, "--max-seconds", 3)
        process = self.run_neroli(*request, "--threads", 2, expected_status=1)
        self.assertIn("found only 2 of 5 cards", process.stderr)
        self.assertEqual(len(self.check_pack(process.stdout)[1]), 2)

    def test_lots_reach_the_top_of_their_range_or_a_warning_says_so(self):
        request = ("generate", "--walls", "1-2", "--cars", 12, "--trucks", 4, "--seed", 1)
        process = self.run_neroli(*request, "--count", 3, "--min-moves", 40, "--max-moves", 45)
        move_counts, _ = self.check_pack(process.stdout)
        self.assertGreaterEqual(move_counts[-1], 43)
        self.assertEqual(process.stderr, "")
        request = ("generate", "--board-size", 4, "--cars", 2, "--trucks", 0, "--count", 2)
        process = self.run_neroli(*request, "--min-moves", 1, "--max-moves", 99)
        self.assertRegex(process.stderr, r"the pack ends at \d moves")

    def test_cluster_serves_more_threads_than_its_memory_admits(self):
        config = self.start_cluster("main", 1)
        request = ("generate", "--count", 100, "--max-moves", 12)
        process = self.run_neroli(*request, "--threads", 64, "--config", config, "--timeout", 0)
        self.assertEqual(process.stdout, self.run_neroli(*request, "--threads", 2).stdout)

    def test_cluster_without_memory_for_an_attempt_is_named_as_the_cause(self):
        config = self.start_cluster("main", 1, ("--threads", 1, "--memory", "64MiB"))
        request = ("generate", "--config", config, "--max-seconds", 10)
        self.assertIn("raise its --memory", self.run_neroli(*request, expected_status=3).stderr)

    def test_cluster_prints_the_same_pack_beside_two_paused_nodes(self):
        config = self.start_cluster("main", 5)
        for node_id in (0, 1):
            process_id = int((self.directory / f"main/node-{node_id}.pid").read_text())
            os.kill(process_id, signal.SIGSTOP)
            self.addCleanup(os.kill, process_id, signal.SIGCONT)
        # Waiting for the timeout of one request would exceed that limit.
        request = ("generate", "--count", 12, "--max-moves", 12, "--max-seconds", 32)
        process = self.run_neroli(*request, "--config", config)
        self.assertEqual(process.stdout, self.run_neroli(*request, "--threads", 2).stdout)

    def test_cluster_prints_the_same_packs_although_a_node_is_killed(self):
        config = self.start_cluster("main", 3)
        box = self.write_file("box.json", json.dumps(SMALL_TRAY))
        tray = ("generate", "--pieces", box, "--count", 4)
        lots = ("generate", "--walls", "0-2", "--count", 200, "--max-moves", 12, "--seed", 7)
        expected_tray, expected_lots = (
            self.run_neroli(*request, "--threads", 2).stdout for request in (tray, lots)
        )
        process_id = int((self.directory / "main/node-1.pid").read_text())
        with ThreadPoolExecutor() as executor:
            future = executor.submit(self.run_neroli, *lots, "--config", config)
            wait_until(lambda: has_generator_thread(process_id), "node 1 runs an attempt")
            os.kill(process_id, signal.SIGKILL)
            self.assertFalse(future.done())
        self.assertEqual(future.result().stdout, expected_lots)
        self.assertEqual(self.run_neroli(*tray, "--config", config).stdout, expected_tray)
        self.assertEqual(self.run_json("jobs", "--config", config), [])
        self.run_cluster("down")
        self.run_neroli(*lots, "--config", config, "--timeout", 0, expected_status=3)


if __name__ == "__main__":
    run_tests()
