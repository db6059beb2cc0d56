"""Runs $NEROLI_AARCH64_BINARY under qemu-user. scripts/test_aarch64 builds it."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from support import BINARY, NODE_RESOURCES, WORKLOADS, CommandTest, run_tests, wait_until

# A Cortex-A72 has only the instructions of ARMv8.0, without SVE.
ARM_COMMAND = ("qemu-aarch64", "-cpu", "cortex-a72", os.environ["NEROLI_AARCH64_BINARY"])
SMALL_PUZZLES = sorted(WORKLOADS.glob("small-*.toml"))
LARGE_CASES = [
    (WORKLOADS / "sliding-slide-30m.toml", "matrices"),
    (WORKLOADS / "untuned-sliding-ten-empty.toml", "positions"),
]
CASES = [*LARGE_CASES, (WORKLOADS / "parking-slide-70m.toml", "labels")]


class Aarch64Test(CommandTest):
    def run_arm_json(self, *arguments):
        output = self.run_program(*ARM_COMMAND, *arguments, "--json").stdout
        return [json.loads(line) for line in output.splitlines()]

    def assert_same_jobs(self, *arguments):
        def select_answers(jobs):
            return [
                [job.get(key) for key in ("result", "analysis", "hardest_start")] for job in jobs
            ]

        self.assertEqual(
            select_answers(self.run_arm_json("solve", *arguments, *NODE_RESOURCES)),
            select_answers(self.run_json("solve", *arguments, *NODE_RESOURCES)),
        )

    def test_small_puzzles(self):
        jobs = self.run_arm_json("solve", *SMALL_PUZZLES, *NODE_RESOURCES)
        for path, job in zip(SMALL_PUZZLES, jobs, strict=True):
            self.assert_expected_result(path, job["result"])

    def test_bounded_search_and_analysis(self):
        puzzles = (WORKLOADS / "small-huarong-dao-piece.toml", WORKLOADS / "small-parking.toml")
        self.assert_same_jobs(*puzzles, "--analyze", "--hardest-start")
        tiles = WORKLOADS.parent / "examples/eight-tiles.toml"
        self.assert_same_jobs(*puzzles, tiles, "--solution-only", "--method", "bounded")

    def test_seed_gives_the_same_pack(self):
        arguments = ("generate", "--board-size", 6, "--count", 3, "--min-moves", 12, "--seed", 7)
        self.assertEqual(
            self.run_program(*ARM_COMMAND, *arguments).stdout, self.run_neroli(*arguments).stdout
        )

    def test_representations(self):
        def solve_case(path, representation):
            options = ("--representation", representation, "--threads", 2, "--memory", "1GiB")
            return self.run_arm_json("solve", path, *options)[0]

        with ThreadPoolExecutor() as executor:
            jobs = list(executor.map(solve_case, *zip(*CASES, strict=True)))
        for (path, _), job in zip(CASES, jobs, strict=True):
            self.assert_expected_result(path, job["result"])

    def test_cluster_of_both_architectures(self):
        self.run_cluster("init", "--local", 2)
        config = self.directory / "main/cluster.toml"
        for node_id, command in enumerate([ARM_COMMAND, [BINARY]]):
            arguments = ["node", "--config", config, "--id", node_id, *NODE_RESOURCES]
            arguments += ["--data-dir", self.directory / f"main/node-{node_id}"]
            node = self.enterContext(subprocess.Popen(map(str, [*command, *arguments])))
            self.addCleanup(node.kill)
        wait_until(
            lambda: self.run_cluster("status", expected_status=None).returncode == 0,
            "the nodes are healthy",
        )
        for path, representation in LARGE_CASES:
            options = ("--representation", representation, "--config", config)
            [job] = self.run_json("solve", path, *options)
            self.assert_expected_result(path, job["result"])
            self.assertGreater(job["statistics"]["successors_sent"], 0, path.name)


if __name__ == "__main__":
    run_tests()
