"""`solve` and `status` as processes: other children, failing streams, signals and exit statuses."""

import json
import os
import subprocess

from support import BINARY, LARGE_PUZZLE, PARKING, CommandTest, run_tests, wait_until


class SolveProcessTest(CommandTest):
    def test_end_of_an_inherited_child_is_not_the_end_of_the_cluster(self):
        command = (BINARY, "solve", LARGE_PUZZLE, "--max-seconds", 2, "--threads", 1)
        script = 'sleep 1 & exec "$@"'
        process = self.run_program("sh", "-c", script, "sh", *command, expected_status=1)
        self.assertIn("max_seconds", process.stderr)

    def test_solution_trace_counts_toward_max_seconds(self):
        # The search is short. The trace must cross a corridor beside an independent 15-puzzle.
        # With `carry`, it cannot prune that puzzle's moves.
        width = 23
        start = [["#"] * (width - 9) + ["."] * 9] * 2 + [
            ["#"] * (width - 1) + ["."],
            [".", *(f"c{index}" for index in range(width - 3)), "D", "D"],
            ["#"] * (width - 1) + ["P"],
            ["#"] * (width - 6) + [f"q{index}" for index in range(6)],
            ["#"] * width,
        ]
        tiles = [".", *(f"t{index}" for index in range(15))]
        start += [tiles[index : index + 4] + ["#"] * (width - 4) for index in range(0, 16, 4)]
        goal = [["."] * width for _ in start]
        goal[0][width - 9] = "P"
        boards = {"start": list(map(" ".join, start)), "goal": list(map(" ".join, goal))}
        text = json.dumps({"distinct": True, "metric": "piece", "carry": True, **boards})
        puzzle = self.write_file("corridor.json", text)
        options = ("--solution-only", "--max-seconds", 3, "--threads", 1, "--memory", "1GiB")
        process = self.run_neroli("solve", puzzle, *options, expected_status=1)
        self.assertIn("max_seconds", process.stderr)

    def test_warning_to_a_full_device_keeps_the_result(self):
        puzzle = self.write_file("tiles.txt", "1 2 3\n4 0 5\n")
        script = 'exec "$@" 2>/dev/full'
        process = self.run_program("sh", "-c", script, "sh", BINARY, "solve", puzzle, "--json")
        self.assertEqual(json.loads(process.stdout)["result"]["optimal_moves"], 1)

    def test_closed_standard_streams_are_not_reused_for_sockets(self):
        command = ("sh", BINARY, "solve", PARKING, "--json")
        process = self.run_program("sh", "-c", 'exec "$@" <&- >&-', *command, expected_status=1)
        self.assertIn("Bad file descriptor", process.stderr)
        process = self.run_program("sh", "-c", 'exec "$@" <&- 2>&-', *command)
        self.assertEqual(json.loads(process.stdout)["state"], "complete")

    def test_sigkill_right_after_the_creation_of_the_directory_leaves_no_file(self):
        for _ in range(5):
            command = [BINARY, "solve", LARGE_PUZZLE, "--max-seconds", "60", "--threads", "1"]
            with subprocess.Popen(command, env=self.environment) as process:
                while process.poll() is None and not os.listdir(self.temporary_directory):
                    pass
                process.kill()
            wait_until(lambda: not os.listdir(self.temporary_directory), "the files are removed")

    def test_pack_whose_batch_exceeds_a_node_is_solved(self):
        labels = [str(number) for number in range(1, 144)]
        cells = [".", *labels]
        rows = [" ".join(cells[index : index + 12]) for index in range(0, 144, 12)]
        puzzle = json.dumps({"start": "\n".join(rows), "interchangeable": [labels]})
        pack = self.write_file("pack.jsonl", "\n".join([puzzle] * 1000))
        config = self.start_cluster("main", 3, ("--threads", 1, "--memory", "64MiB"))
        output = self.run_neroli("solve", pack, "--csv", "--config", config).stdout
        self.assertEqual(output.count(",complete,"), 1000)

    def test_nodes_do_not_inherit_the_memory_of_the_inputs(self):
        goal = ["A" + "." * 31] + ["." * 32] * 31
        row = json.dumps({"start": ["A#" + "#" * 30] + ["#" * 32] * 31, "goal": [goal] * 25})
        pack = self.write_file("pack.jsonl", "\n".join([row] * 900))
        command = ("solve", pack, "--memory", "64MiB", "--threads", 1)
        rows = self.run_json(*command)
        self.assertEqual(sum("result" in row for row in rows), 900)

    def test_pack_accepts_the_longest_idempotency_key(self):
        rows = self.run_json("solve", PARKING, PARKING, "--idempotency-key", "k" * 256)
        self.assertEqual(len({row["id"] for row in rows}), 2)

    def test_pack_accepts_the_longest_multibyte_idempotency_key(self):
        rows = self.run_json("solve", PARKING, PARKING, "--idempotency-key", "é" * 256)
        self.assertEqual(len({row["id"] for row in rows}), 2)

    def test_pack_appends_the_index_to_a_multibyte_key_that_fits(self):
        config = ("--config", self.start_cluster("cluster", 1))
        key = "é" * 128
        rows = self.run_json("submit", PARKING, PARKING, *config, "--idempotency-key", key)
        single_row = self.run_json("submit", PARKING, *config, "--idempotency-key", f"{key}:1")[0]
        self.assertEqual(rows[1]["id"], single_row["id"])

    def test_status_succeeds_only_with_a_result(self):
        config = ("--config", self.start_cluster("cluster", 1))
        job_id = self.run_json("submit", LARGE_PUZZLE, *config)[0]["id"]
        self.run_neroli("status", job_id, *config, expected_status=1)
        self.run_neroli("cancel", job_id, *config)
        self.run_neroli("status", job_id, *config, expected_status=1)
        self.run_neroli("status", self.run_json("solve", PARKING, *config)[0]["id"], *config)


if __name__ == "__main__":
    run_tests()
