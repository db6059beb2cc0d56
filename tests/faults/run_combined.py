#!/usr/bin/env python3
"""Runs the puzzles of rule_puzzles.py with every job option on unequal nodes and workers.

Faults overlap with each other, with resizes and with deletions of running jobs. Exit status: 0 if
the history keeps every promise, 1 otherwise, 77 if the system refuses network namespaces.
"""

import argparse
import collections
import dataclasses
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import checker
import puzzles
from history import HistoryWriter, get_time, read_records
from load import ENDED_STATES, Load, LoadOptions
from local_cluster import LocalCluster, wait_until
from network import NamespaceUnavailableError, get_node_host
from oracle import DEFAULT_BINARY, Oracle
from promises import Promise, Violation
from random_faults import RandomFaults
from recording_client import Submission
from run_faults import EVENTS, SKIPPED_STATUS

SPARE_HOST_COUNT = 24
FAULT_WEIGHTS = {
    "terminate": 6,
    "kill": 4,
    "wipe_disk": 3,
    "throttle": 3,
    "pause": 1,
    "partition": 1,
    "cut_link": 1,
    "damage_positions": 1,
}
# A stop waits for these faults, so it is never injected during one.
BLOCKING_KINDS = ("pause", "partition", "cut_link")


@dataclasses.dataclass(frozen=True)
class CombinedSubmission(Submission):
    analyze: bool = False
    method: str = "auto"


class CombinedLoad(Load):
    def _create_large_submission(
        self, generator: random.Random, puzzle: puzzles.Puzzle
    ) -> Submission:
        definition, count = puzzle.definition, puzzle.expected["reachable_positions"]
        choices = [{}, {"hardest_start": True}, {"solution_only": True}]
        choices.append({"max_positions": count - generator.randrange(2)})
        if "analysis" in puzzle.expected:
            choices += [{"analyze": True, "hardest_start": generator.random() < 0.3}] * 2
        options = generator.choice(choices)
        representations = ["auto", "auto", "positions"]
        if definition.get("kind") == "parking":
            representations.append("labels")
        elif definition.get("metric") != "push" and not definition.get("carry"):
            representations.append("matrices")
        if "solution_only" in options and generator.random() < 0.6:
            options["method"] = "bounded"
        else:
            options["representation"] = generator.choice(representations)
        options["priority"] = generator.choice(["low", "normal", "high"])
        name = self._create_name()
        submission = CombinedSubmission(name, name, puzzle, **options)
        self._client.declare_submission(submission)
        return submission

    def _run_jobs(self, generator: random.Random, choices: list[puzzles.Puzzle]) -> None:
        """Keeps one job of `choices` unfinished. An eighth are deleted or cancelled meanwhile."""
        client = self._client
        while not self._stop_event.is_set():
            submission = self._create_large_submission(generator, generator.choice(choices))
            reply = self._submit_with_retries(generator, submission, 1000)
            job_id = reply.body.get("id")
            interrupt = generator.choice([None] * 14 + [client.delete_job, client.cancel_job])
            interruption_time = get_time() + generator.uniform(0, 4)
            while job_id and reply.status != 410 and reply.body.get("state") not in ENDED_STATES:
                if self._stop_event.is_set():
                    return
                if interrupt and get_time() > interruption_time:
                    interrupt(self._choose_node(generator), job_id)
                reply = client.get_job(self._choose_node(generator), job_id, 0.2)
                if reply.status != 200:
                    time.sleep(0.05)


class UnequalCluster(LocalCluster):
    """Each start of a process draws its resources. A resize takes new hosts in ascending order."""

    def __init__(
        self, arguments: argparse.Namespace, history: HistoryWriter, generator: random.Random
    ) -> None:
        node_count, worker_count = arguments.nodes, SPARE_HOST_COUNT + arguments.workers
        super().__init__(
            arguments.binary, arguments.output, history, node_count, 1, [0], worker_count
        )
        self._spare_ids = self.worker_ids[:SPARE_HOST_COUNT]
        self.worker_ids = self.worker_ids[SPARE_HOST_COUNT:]
        self._arguments = arguments
        self._generator = generator

    def choose_new_ids(self) -> list[int]:
        """Returns 3 to 6 nodes, of which up to 3 are new."""
        added_count = min(self._generator.randint(0, 3), len(self._spare_ids))
        kept_count = min(self._generator.randint(3, 6) - added_count, len(self.node_ids))
        added_ids, self._spare_ids = self._spare_ids[:added_count], self._spare_ids[added_count:]
        return sorted(self._generator.sample(self.node_ids, kept_count) + added_ids)

    def request_resize(self, node_ids: list[int]) -> bool:
        """Takes the steps that the command names. Returns True once the resize is finished."""
        hosts_path = self._directory / "hosts.txt"
        hosts_path.write_text("".join(f"{get_node_host(i)}\n" for i in node_ids))
        command = [self._binary, "cluster", "resize", "--no-launch", "--hosts", hosts_path]
        command += ["--dir", self._config_path.parent]
        self._record_fault("resize", node_ids)
        with (self._directory / "resize.log").open("ab") as log:
            status = subprocess.run(command, stdout=log, stderr=log, check=False).returncode
        self.client.read_configuration()
        added_ids = sorted({*self.client.node_ids} - {*self.node_ids})
        self.node_ids += added_ids
        self.start_nodes(added_ids)
        return status == 0

    def remove_other_nodes(self, node_ids: list[int]) -> None:
        for node_id in {*self.node_ids} - {*node_ids}:
            process = self._processes.pop(node_id)
            if not wait_until(lambda p=process: p.poll() is not None, 90):
                self.report_violation(Promise.LIVENESS, f"the removed {node_id=} still runs")
            process.kill()
            process.wait()
            self.wipe_disks([node_id])
        self.node_ids = list(node_ids)
        self.max_faulty_count = (len(node_ids) - 1) // 2

    def _get_resource_options(self, node_id: int) -> list[str]:
        arguments, choose = self._arguments, self._generator.choice
        self._memory_mebibytes[node_id] = choose(arguments.memory)
        self._thread_count = choose(arguments.threads)
        return [*super()._get_resource_options(node_id), "--disk", f"{choose(arguments.disk)}MiB"]


class CombinedFaults:
    def __init__(self, cluster: UnequalCluster, generator: random.Random, seconds: float) -> None:
        self._cluster = cluster
        self._generator = generator
        self._seconds = seconds
        self._faults = RandomFaults(cluster, generator)
        self._episode_count = 0

    def inject_episode(self) -> None:
        """Ends with all nodes healthy. The second episode is always a resize."""
        cluster, generator = self._cluster, self._generator
        self._sleep()
        self._episode_count += 1
        draw = generator.random()
        if draw < 0.08 or self._episode_count == 2:
            self._resize_cluster()
        elif draw < 0.14:
            kind = generator.choice(["kill", "terminate"])
            self._faults.start_fault(kind, cluster.node_ids + cluster.worker_ids)()
        else:
            self._overlap_faults()
        cluster.wait_until_healthy(cluster.node_ids)

    def _sleep(self) -> None:
        time.sleep(self._seconds * self._generator.random() ** 2)

    def _overlap_faults(self) -> None:
        cluster, generator = self._cluster, self._generator
        faulty_ids = generator.sample(cluster.node_ids, cluster.max_faulty_count)
        faulty_ids += cluster.worker_ids
        faulty_ids = generator.sample(faulty_ids, generator.randint(1, len(faulty_ids)))
        weights, undo_functions = dict(FAULT_WEIGHTS), []
        for node_id in faulty_ids:
            (kind,) = generator.choices(list(weights), list(weights.values()))
            # The other end of a cut link, and an isolated worker, are outside the count of faults.
            if kind in BLOCKING_KINDS and (node_id in cluster.worker_ids or len(faulty_ids) > 1):
                kind = "pause"
            if kind in BLOCKING_KINDS:
                weights.pop("terminate", None)
            undo_functions.append(self._faults.start_fault(kind, [node_id]))
            self._sleep()
        for undo in undo_functions:
            undo()

    def _resize_cluster(self) -> None:
        cluster, generator = self._cluster, self._generator
        node_ids = cluster.choose_new_ids()
        kept_ids = sorted({*node_ids} & {*cluster.node_ids})
        deadline = get_time() + 120
        while not cluster.request_resize(node_ids):
            if get_time() > deadline:
                raise TimeoutError(f"the resize to {node_ids=} has not finished")
            kind = generator.choice(["kill", "terminate"])
            faulty_id = generator.choice(kept_ids + cluster.worker_ids)
            self._faults.start_fault(kind, [faulty_id])()
        cluster.remove_other_nodes(node_ids)


def check_bounds(history: checker.History) -> Iterator[Violation]:
    puzzle_digests, known_solutions = {}, {}
    for observation, submission in history.iterate_observations():
        job, name = observation.job, submission["puzzle"]
        optimal_moves = history.get_expected_result(name)["optimal_moves"]
        if optimal_moves is not None and job.get("lower_bound", 0) > optimal_moves:
            message = f"{observation} with lower_bound={job['lower_bound']}, {optimal_moves=}"
            yield Violation(Promise.OPTIMAL_SOLUTION, message)
        if "puzzle_digest" in job:
            puzzle_digests[name] = job["puzzle_digest"]
        if known := job.get("best_known_solution"):
            known_solutions[name, str(known)] = observation
    for (name, _), observation in known_solutions.items():
        if name not in puzzle_digests:
            continue  # Without it, `neroli verify` rejects a solution that is not optimal.
        known = observation.job["best_known_solution"]
        result = dict.fromkeys(checker.COUNT_FIELDS) | {"solvable": True}
        result |= {"optimal_moves": known["move_count"], "solution": known["solution"]}
        document = {"puzzle_digest": puzzle_digests[name], "result": result}
        if error := history.oracle.find_replay_error(history.puzzles[name], document):
            message = f"{observation} with a best_known_solution, but verify says: {error}"
            yield Violation(Promise.OPTIMAL_SOLUTION, message)


def check_optional_results(history: checker.History) -> Iterator[Violation]:
    for observation, submission in history.iterate_observations():
        job, expected = observation.job, history.get_expected_result(submission["puzzle"])
        for option, field in (("hardest_start", "hardest_start"), ("analyze", "analysis")):
            is_due = job["state"] == "complete" and submission.get(option) and field in expected
            if is_due and job.get(field) != expected[field]:
                message = f"{observation} with {field}={job.get(field)}, expected {expected[field]}"
                yield Violation(Promise.EXACT_RESULT, message)


def count_large_jobs(history: checker.History) -> collections.Counter[str]:
    counts: collections.Counter[str] = collections.Counter()
    for observations in history.observations.values():
        job = observations[-1].job
        submission = history.submissions.get(job["name"], {})
        if "analyze" not in submission:
            continue
        statistics = job.get("statistics", {})
        names = [job["state"], statistics.get("representation"), statistics.get("method")]
        names += [name for name in ("analyze", "hardest_start") if submission[name]]
        counts.update(filter(None, names))
        counts["recovered"] += statistics.get("recoveries", 0) > 0
    return counts


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("puzzles", type=Path, nargs="+", help="TOML files with expected files")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--output", type=Path, help="a new directory for the history and the logs")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--duration", type=float, default=180, help="seconds of faults")
    parser.add_argument("--fault-seconds", type=float, default=3, help="the longest interval")
    parser.add_argument("--require", nargs="+", default=[], help="kinds of large jobs, as printed")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--large-jobs", type=int, default=2, help="count of concurrent large jobs")
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 1, 2, 3])
    parser.add_argument("--memory", type=int, nargs="+", default=[80, 128, 256, 768], help="MiB")
    parser.add_argument("--disk", type=int, nargs="+", default=[128, 512, 1024], help="MiB")
    return parser.parse_args()


def record_history(arguments: argparse.Namespace, history: HistoryWriter) -> None:
    generator = random.Random(arguments.seed)
    history.append_record("header", seed=arguments.seed, is_fault_free=False)
    cluster = UnequalCluster(arguments, history, generator)
    stems = [str(path.resolve().with_suffix("")) for path in arguments.puzzles]
    options = LoadOptions(
        seed=arguments.seed,
        client_count=1,
        mean_delay_seconds=0.25,
        small_puzzle_count=4,
        medium_puzzle_count=0,
        large_puzzles=tuple(map(puzzles.load_workload, stems)),
        large_job_count=arguments.large_jobs,
        deletes_jobs=True,
    )
    load = CombinedLoad(cluster.client, options)
    try:
        cluster.start_nodes(cluster.node_ids + cluster.worker_ids)
        cluster.wait_until_healthy(cluster.node_ids)
        load.start_clients()
        faults = CombinedFaults(cluster, generator, arguments.fault_seconds)
        deadline = get_time() + arguments.duration
        while get_time() < deadline:
            faults.inject_episode()
        load.stop_clients()
        load.read_final_state(timeout_seconds=300)
        cluster.check_file_removal()
    finally:
        load.stop_clients()
        cluster.stop_cluster()
        shutil.rmtree(arguments.output / "cluster")
    print(", ".join(f"{cluster.count_log_matches(text)} {name}" for name, text in EVENTS.items()))
    print(f"longest stop after SIGTERM: {cluster.max_stop_seconds:.1f} s")


def main() -> int:
    arguments = parse_arguments()
    keeps_output = arguments.output is not None
    arguments.output = arguments.output or Path(tempfile.mkdtemp(prefix="neroli-combined-"))
    arguments.output.mkdir(parents=True, exist_ok=not keeps_output)
    history_path = arguments.output / "history.jsonl"
    try:
        record_history(arguments, HistoryWriter(history_path))
    except NamespaceUnavailableError as error:
        print(f"skipped: {error}")
        shutil.rmtree(arguments.output)
        return SKIPPED_STATUS
    history = checker.History(read_records([history_path]), Oracle(arguments.binary))
    violations = checker.find_violations(history)
    violations += [*check_bounds(history), *check_optional_results(history)]
    counts = count_large_jobs(history)
    print(f"large jobs: {dict(sorted(counts.items()))}")
    violations += [
        Violation(Promise.LIVENESS, f"no large job has the required {kind=}")
        for kind in arguments.require
        if counts[kind] == 0
    ]
    checker.print_report(history, violations)
    status = 1 if violations else 0
    if status != 0 or keeps_output:
        print(f"The history and the logs are in {arguments.output}")
    else:
        shutil.rmtree(arguments.output)
    return status


if __name__ == "__main__":
    sys.exit(main())
