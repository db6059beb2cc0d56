"""The commands of bench/."""

import json
import os
import sys

from support import BINARY, NODE_RESOURCES, PARKING, REPOSITORY, CommandTest, run_tests


class BenchTest(CommandTest):
    def run_bench(self, *arguments, expected_status=0):
        command = (sys.executable, "-B", REPOSITORY / "bench" / "run", "--binary", BINARY)
        return self.run_program(*command, *arguments, expected_status=expected_status)

    def test_repeats_a_search_on_a_temporary_cluster(self):
        output = self.run_bench(
            "small-parking", "--nodes", 3, *NODE_RESOURCES, "--repeats", 2, "--save", "jobs"
        ).stdout
        self.assertRegex(output, r"(small-parking .* exact\n){2}small-parking: median")
        job = json.loads((self.directory / "jobs" / "small-parking-2.json").read_text())
        self.assertEqual(job["statistics"]["positions_expanded"], 838)
        self.assertEqual(os.listdir(self.temporary_directory), [])

    def test_measures_mixed_traffic(self):
        command = [sys.executable, "-B", REPOSITORY / "bench" / "mixed_traffic", "--binary", BINARY]
        command += ["burst", "medium", "small", "--config", self.start_cluster("main", 3)]
        command += ["--burst", PARKING, "--burst-size", 10, "--medium", PARKING, "--repeats", 1]
        output = self.run_program(*command, "--warm-up", 0, "--pack-size", 20).stdout
        burst, medium, small = map(json.loads, output.splitlines())
        self.assertEqual((burst["job_count"], burst["machine_count"]), (10, 3))
        self.assertEqual(list(medium["beside_seconds"]), ["small-parking"])
        self.assertGreater(small["job_count"], 0)

    def test_measures_failures(self):
        command = [sys.executable, "-B", REPOSITORY / "bench" / "failures", "--binary", BINARY]
        command += ["lose-workers", "--workload", "sliding-slide-30m", "--fraction", 0.01]
        output = self.run_program(*command, "--workers", 1, "--memory", "256MiB").stdout
        alone, loss = map(json.loads, output.splitlines())
        self.assertEqual((alone["time_over_alone"], loss["faults"]), (1, 1))
        self.assertEqual(os.listdir(self.temporary_directory), [])

    def run_comparison(self, workload, *arguments, expected_status=0):
        group = f'[[groups]]\nthreads = 1\nworkloads = ["{workload}"]\n'
        cases = self.write_file(
            "cases.toml",
            f'{group}interface = "http"\nnodes = 3\n'
            f'{group}interface = "cli"\nnodes = 1\ncopies = 2\noptions = ["--solution-only"]\n',
        )
        command = [sys.executable, "-B", REPOSITORY / "bench" / "compare", BINARY, BINARY]
        command += ["--cases", cases, "--repeats", 1, *arguments]
        return self.run_program(*command, expected_status=expected_status)

    def test_compares_two_builds_worst_first(self):
        _, *rows, time_summary, _ = self.run_comparison("small-parking").stdout.splitlines()
        self.assertCountEqual(
            [row.rpartition("  ")[2] for row in rows],
            ["small-parking http 3x1", "small-parking*2 cli 1x1 --solution-only"],
        )
        ratios = [float(row.split()[0]) for row in rows]
        self.assertEqual(ratios, sorted(ratios, reverse=True))
        self.assertIn("time ratio of 2 cases", time_summary)

    def test_comparison_fails_above_the_maximum_ratio(self):
        process = self.run_comparison(
            "small-parking", "--select", "cli", "--max-ratio", 0, expected_status=1
        )
        self.assertIn("time ratio of 1 cases", process.stdout)

    def test_comparison_fails_on_a_wrong_answer(self):
        self.write_file("wrong.expected.json", '{"optimal_moves": 24}')
        puzzle = self.write_file("wrong.toml", PARKING.read_text())
        process = self.run_comparison(puzzle, "--select", "cli", expected_status=1)
        self.assertIn("optimal_moves is 25, expected 24", process.stderr)

    def test_fails_on_a_wrong_answer(self):
        self.write_file("wrong.expected.json", '{"reachable_positions": 839}')
        puzzle = self.write_file("wrong.toml", PARKING.read_text())
        process = self.run_bench(puzzle, *NODE_RESOURCES, expected_status=1)
        self.assertIn("reachable_positions is 838, expected 839", process.stderr)

    def test_measures_latency_on_a_running_cluster(self):
        config = self.start_cluster("main", 3)
        output = self.run_bench(
            "--config", config, "--latency", "small-parking", "--duration", 0.5, "--json"
        ).stdout
        summary = json.loads(output)
        self.assertEqual(summary["job_count"], len(self.run_json("jobs", "--config", config)))
        self.assertLessEqual(summary["p50_ms"], summary["p99_ms"])


if __name__ == "__main__":
    run_tests()
