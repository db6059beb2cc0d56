#!/usr/bin/env python3
"""Sends a random load to a running cluster and records it for checker.py.

After --duration, or on SIGINT or SIGTERM, it waits until a majority is healthy and every job has
ended, and reads all jobs from each healthy node. End all faults by then; a minority may stay down.
"""

import argparse
import bisect
import concurrent.futures
import contextlib
import dataclasses
import itertools
import random
import secrets
import signal
import threading
import time
from pathlib import Path

import puzzles
from history import HistoryWriter, get_time
from recording_client import ALL_PAGES, RecordingClient, Reply, Submission

ENDED_STATES = ("complete", "cancelled", "failed")
MAX_IMPORT_COUNT = 50
MAX_TOMBSTONE_LENGTH = 140


@dataclasses.dataclass(frozen=True)
class LoadOptions:
    seed: int
    client_count: int = 8
    mean_delay_seconds: float = 0.1  # between one client's operations
    small_puzzle_count: int = 30
    medium_puzzle_count: int = 2
    large_puzzles: tuple[puzzles.Puzzle, ...] = ()
    large_job_count: int = 1  # that run at once
    deletes_jobs: bool = False  # with one further client


class Load:
    """Clients that send random operations, and one client for each medium or large job."""

    def __init__(self, client: RecordingClient, options: LoadOptions) -> None:
        self._client = client
        self._options = options
        self._name_prefix = f"load-{options.seed}-{secrets.token_hex(3)}"
        self._submission_numbers = itertools.count()
        self._submissions: list[Submission] = []
        self._job_ids: list[str] = []
        self._cancellable_job_ids: list[str] = []
        self._exports: list[list[str]] = []
        self._stop_event = threading.Event()
        thread_count = options.client_count + options.large_job_count + 2
        self._executor = concurrent.futures.ThreadPoolExecutor(thread_count)
        self._futures: list[concurrent.futures.Future[None]] = []
        self._small_puzzles = puzzles.load_small_workloads() + [
            puzzles.generate_small_puzzle(options.seed, index)
            for index in range(options.small_puzzle_count)
        ]
        self._shared_key_puzzles = [
            puzzles.load_workload(f"small-huarong-dao-{metric}")
            for metric in ("step", "slide", "piece")
        ]
        self._medium_puzzles = [
            puzzles.generate_puzzle(f"medium-{options.seed}-{index}", puzzles.MEDIUM)
            for index in range(options.medium_puzzle_count)
        ]
        self._large_puzzles = list(options.large_puzzles)
        for puzzle in self._small_puzzles + self._medium_puzzles + self._large_puzzles:
            client.history.append_record("puzzle", **vars(puzzle))

    def start_clients(self) -> None:
        for index in range(self._options.client_count):
            generator = random.Random(f"{self._options.seed}-{index}")
            self._futures.append(self._executor.submit(self._send_operations, generator))
        large_choices = [self._large_puzzles] * self._options.large_job_count
        for index, choices in enumerate(filter(None, [self._medium_puzzles, *large_choices])):
            generator = random.Random(f"{self._options.seed}-jobs-{index}")
            self._futures.append(self._executor.submit(self._run_jobs, generator, choices))
        if self._options.deletes_jobs:
            generator = random.Random(f"{self._options.seed}-deletions")
            self._futures.append(self._executor.submit(self._delete_jobs, generator))

    def stop_clients(self) -> None:
        self._stop_event.set()
        for future in self._futures:
            future.result()

    def create_submission(self, puzzle: puzzles.Puzzle, **options: object) -> Submission:
        name = self._create_name()
        submission = Submission(**{"name": name, "key": name, "puzzle": puzzle, **options})
        self._client.declare_submission(submission)
        return submission

    def read_final_state(self, timeout_seconds: float) -> None:
        """Records the final reads. If the timeout expires, they show the checker what is stuck."""
        deadline = get_time() + timeout_seconds
        node_ids = self._client.node_ids
        with concurrent.futures.ThreadPoolExecutor(32) as executor:
            while True:
                health = executor.map(self._client.is_healthy, node_ids)
                healthy_ids = list(itertools.compress(node_ids, health))
                has_majority = 2 * len(healthy_ids) > len(node_ids)
                if has_majority and self._have_jobs_ended(random.choice(healthy_ids)):
                    break
                if get_time() > deadline:
                    break
                time.sleep(1)
            self._client.history.append_record(
                "settlement", start=get_time(), node_ids=healthy_ids, has_majority=has_majority
            )
            # A list is long, so a large cluster is sampled.
            listing_ids = random.sample(healthy_ids, min(len(healthy_ids), 16))
            list(executor.map(lambda i: self._client.list_jobs(i, 500, ALL_PAGES), listing_ids))
            list(executor.map(self._client.export_records, listing_ids[:1]))
            list(executor.map(self._client.get_job, itertools.cycle(healthy_ids), self._job_ids))

    def _create_name(self) -> str:
        return f"{self._name_prefix}-{next(self._submission_numbers)}"

    def _have_jobs_ended(self, node_id: int) -> bool:
        reply = self._client.list_jobs(node_id, 500, ALL_PAGES)
        return reply.status == 200 and all(
            job["state"] in ENDED_STATES
            for job in reply.body["jobs"]
            if job["name"].startswith(self._name_prefix)
        )

    def _choose_node(self, generator: random.Random) -> int:
        return generator.choice(self._client.node_ids)

    def _submit_with_retries(
        self, generator: random.Random, submission: Submission, max_attempt_count: int
    ) -> Reply:
        for attempt_index in range(max_attempt_count):
            wait_seconds = generator.choice([0, 0, 0.5])
            attempt = dataclasses.replace(submission, tag=f"attempt-{attempt_index}")
            reply = self._client.submit_job(self._choose_node(generator), attempt, wait_seconds)
            if reply.status == 202:
                self._job_ids.append(reply.body["id"])
                break
            if self._stop_event.wait(0.1):
                break
        return reply

    def _create_small_submission(self, generator: random.Random) -> Submission:
        puzzle = generator.choice(self._small_puzzles)
        options = {
            "force": generator.random() < 0.8,
            "max_positions": generator.choice([0] * 9 + [2000]),
            "hardest_start": generator.random() < 0.1,
        }
        if generator.random() < 0.1:
            # One key with different puzzles gives different jobs. Each puzzle is popped once.
            with contextlib.suppress(IndexError):
                puzzle = self._shared_key_puzzles.pop()
                options["key"] = self._name_prefix
        if "goal" in puzzle.definition and not options["hardest_start"]:
            options["solution_only"] = generator.random() < 0.15
        submission = self.create_submission(puzzle, **options)
        self._submissions.append(submission)
        return submission

    def _submit_small_job(self, generator: random.Random) -> None:
        submission = self._create_small_submission(generator)
        reply = self._submit_with_retries(generator, submission, generator.choice([1, 5]))
        if reply.status == 202:
            self._cancellable_job_ids.append(reply.body["id"])
            # The operation that follows an acceptance at once, on another node, races most.
            send = self._client.cancel_job if generator.random() < 0.2 else self._client.get_job
            send(self._choose_node(generator), reply.body["id"])

    def _submit_concurrently(self, generator: random.Random) -> None:
        """Sends one new submission to three nodes at once."""
        submission = self.create_submission(generator.choice(self._small_puzzles))
        node_ids = [self._choose_node(generator) for _ in range(3)]
        with concurrent.futures.ThreadPoolExecutor(len(node_ids)) as executor:
            replies = executor.map(self._client.submit_job, node_ids, itertools.repeat(submission))
            self._job_ids.extend({reply.body["id"] for reply in replies if reply.status == 202})

    def _submit_batch(self, generator: random.Random) -> None:
        """A batch of over 16 jobs is spread over several drivers."""
        count = generator.choice([2, 5, 36])
        submissions = [self._create_small_submission(generator) for _ in range(count)]
        replies = self._client.submit_batch(self._choose_node(generator), submissions)
        self._job_ids.extend(reply.body["id"] for reply in replies if reply.status == 202)
        self._client.get_batch(self._choose_node(generator), self._job_ids[-count:])

    def _export_and_import(self, generator: random.Random) -> None:
        """Imports records of an earlier export, whose old states must not replace newer ones."""
        if records := self._client.export_records(self._choose_node(generator)).body.get("records"):
            self._exports.append(records)
            # The records of unfinished jobs are the shortest, apart from tombstones.
            records = sorted(generator.choice(self._exports), key=len)
            first_index = bisect.bisect(records, MAX_TOMBSTONE_LENGTH, key=len)
            records = records[max(first_index - 2, 0) : first_index + MAX_IMPORT_COUNT]
            self._client.import_records(self._choose_node(generator), records)

    def _send_operations(self, generator: random.Random) -> None:
        client = self._client
        while not self._stop_event.wait(generator.uniform(0, 2 * self._options.mean_delay_seconds)):
            node_id = self._choose_node(generator)
            draw = generator.random()
            if draw < 0.25 or not self._cancellable_job_ids:
                self._submit_small_job(generator)
            elif draw < 0.35:
                self._submit_with_retries(generator, generator.choice(self._submissions[-10:]), 3)
            elif draw < 0.65:
                client.get_job(node_id, generator.choice(self._job_ids[-10:]))
            elif draw < 0.655:
                self._submit_batch(generator)
            elif draw < 0.665:
                self._export_and_import(generator)
            elif draw < 0.80:
                client.get_job(node_id, generator.choice(self._job_ids))
            elif draw < 0.83:
                client.get_job(node_id, secrets.token_hex(32))
            elif draw < 0.88:
                client.cancel_job(node_id, generator.choice(self._cancellable_job_ids[-10:]))
            elif draw < 0.94:
                client.list_jobs(node_id, 10, 2)
            elif draw < 0.945:
                client.list_jobs(node_id, 200, ALL_PAGES)
            elif draw < 0.975:
                self._submit_concurrently(generator)
            else:
                client.is_healthy(node_id)

    def _delete_jobs(self, generator: random.Random) -> None:
        """Deletes jobs of its own, before or after their end, and tries to get them back."""
        while not self._stop_event.wait(generator.uniform(0, 8 * self._options.mean_delay_seconds)):
            submission = self.create_submission(generator.choice(self._small_puzzles))
            job_id = self._submit_with_retries(generator, submission, 5).body.get("id")
            for _ in range(2 if job_id else 0):
                self._client.delete_job(self._choose_node(generator), job_id)
                self._client.get_job(self._choose_node(generator), job_id)
                self._client.submit_job(self._choose_node(generator), submission)

    def _run_jobs(self, generator: random.Random, choices: list[puzzles.Puzzle]) -> None:
        """Keeps one job of `choices` unfinished. Every fifth is cancelled while it runs."""
        shuffled_choices = generator.sample(choices, len(choices))
        for index, puzzle in enumerate(itertools.cycle(shuffled_choices), start=1):
            if self._stop_event.wait(5 * self._options.mean_delay_seconds):
                return
            priority = generator.choice(["low", "normal", "high"])
            submission = self.create_submission(
                puzzle, hardest_start=generator.random() < 0.3, priority=priority
            )
            reply = self._submit_with_retries(generator, submission, 1000)
            job_id = reply.body.get("id")
            while job_id and reply.body.get("state") not in ENDED_STATES:
                if self._stop_event.wait(0.1):
                    return
                reply = self._client.get_job(self._choose_node(generator), job_id, 0.5)
                if index % 5 == 0:
                    reply = self._client.cancel_job(self._choose_node(generator), job_id)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="the cluster.toml")
    parser.add_argument("--history", type=Path, required=True, help="the file to write")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--duration", type=float, default=60, help="seconds of load")
    parser.add_argument("--settle-timeout", type=float, default=300, help="seconds")
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--delay", type=float, default=0.1, help="mean seconds between operations")
    parser.add_argument("--medium", type=int, default=2, help="count of new medium puzzles")
    parser.add_argument("--large", nargs="*", default=["sliding-step-100m"], metavar="WORKLOAD")
    parser.add_argument("--large-jobs", type=int, default=1, help="count of concurrent large jobs")
    parser.add_argument("--fault-free", action="store_true", help="no recovery is permitted")
    arguments = parser.parse_args()

    history = HistoryWriter(arguments.history)
    history.append_record("header", seed=arguments.seed, is_fault_free=arguments.fault_free)
    options = LoadOptions(
        seed=arguments.seed,
        client_count=arguments.clients,
        mean_delay_seconds=arguments.delay,
        medium_puzzle_count=arguments.medium,
        large_puzzles=tuple(map(puzzles.load_workload, arguments.large)),
        large_job_count=arguments.large_jobs,
        deletes_jobs=True,
    )
    load = Load(RecordingClient(arguments.config, history), options)
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    load.start_clients()
    print(f"load started at {get_time():.1f}", flush=True)
    stop_event.wait(arguments.duration)
    load.stop_clients()
    load.read_final_state(arguments.settle_timeout)
    history.close()
    print(f"history written to {arguments.history}")


if __name__ == "__main__":
    main()
