#!/usr/bin/env python3
"""Runs a local cluster under load, injects faults and checks the history against the promises.

Exit status: 0 if every promise holds, 1 otherwise, 77 if the system refuses network namespaces.
With --known-violation: 0 if only that violation occurs, 77 if none does, 1 otherwise.
"""

import argparse
import os
import random
import re
import shutil
import sys
import tempfile
from pathlib import Path

import checker
import puzzles
from history import HistoryWriter, read_records
from load import Load, LoadOptions
from local_cluster import MEBIBYTE, LocalCluster
from network import NamespaceUnavailableError
from oracle import DEFAULT_BINARY, Oracle
from promises import Promise, Violation
from random_faults import RandomFaults
from record_scenarios import RECORD_SCENARIOS, RecordClient
from scenarios import SCENARIOS, LargeJob, MissedFaultError, ScenarioError

SKIPPED_STATUS = 77
# The log messages that show which mechanisms a run has reached.
EVENTS = {
    "failed attempts": "attempt ended",
    "restarts at depth 0": "starting at depth 0",
    "conversions": "converting",
    "link checks": "for their failed links",
    "retirements": "delay every depth",
    "handovers": "taking over",
    "lost trace entries": "a trace entry is lost",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["random", *SCENARIOS, *RECORD_SCENARIOS])
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--output", type=Path, help="a new directory for the history and the logs")
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--workers", type=int, default=0)
    parser.add_argument("--threads", type=int, default=1, help="per node")
    parser.add_argument(
        "--memory", type=int, nargs="+", default=[64], help="MiB of each node; the values repeat"
    )
    parser.add_argument("--workload", default="sliding-step-2g", help="a name or an absolute stem")
    parser.add_argument("--representation", default="auto", help="of a scenario's large job")
    parser.add_argument("--hardest-start", action="store_true", help="for a scenario's large job")
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--delay", type=float, default=0.1, help="mean seconds between operations")
    parser.add_argument("--small", type=int, default=10, help="count of new small puzzles")
    parser.add_argument("--timeout", type=float, default=300, help="seconds for the jobs to end")
    parser.add_argument(
        "--max-repeated-share", type=float, help="of the large job's positions; checks RESUMPTION"
    )
    parser.add_argument("--known-violation", type=re.compile, help="a regular expression")
    parser.add_argument(
        "--runs", type=int, default=2, help="the most runs, if the large job ends before its fault"
    )
    group = parser.add_argument_group("random scenario")
    group.add_argument("--medium", type=int, default=2, help="count of new medium puzzles")
    group.add_argument("--large", nargs="*", default=[], help="large puzzles besides --workload")
    group.add_argument("--large-jobs", type=int, default=1, help="count of concurrent large jobs")
    group.add_argument("--rounds", type=int, default=3, help="each has every kind of fault")
    group.add_argument("--fault-seconds", type=float, default=6, help="the longest fault")
    return parser.parse_args()


def print_large_job(large: LargeJob, history: HistoryWriter) -> None:
    job = history.compact_job(large.job)
    if statistics := job.get("statistics"):
        repeated = large.get_repeated_share()
        print(
            f"large job: {large.end_time - large.start_time:.1f} s, "
            f"{statistics['recoveries']} recoveries, {repeated:.1%} expanded again, "
            f"{statistics.get('spilled_bytes', 0) // MEBIBYTE} MiB spilled, "
            f"result {job['result_digest']}"
        )


def run_scenario(arguments: argparse.Namespace, cluster: LocalCluster) -> None:
    generator = random.Random(arguments.seed)
    history = cluster.client.history
    is_random = arguments.scenario == "random"
    puzzle = puzzles.load_workload(arguments.workload)
    options = LoadOptions(
        seed=arguments.seed,
        client_count=arguments.clients,
        mean_delay_seconds=arguments.delay,
        small_puzzle_count=arguments.small,
        medium_puzzle_count=arguments.medium if is_random else 0,
        large_puzzles=(puzzle, *map(puzzles.load_workload, arguments.large)),
        large_job_count=arguments.large_jobs if is_random else 0,
        deletes_jobs=is_random,
    )
    load = Load(cluster.client, options)
    cluster.start_nodes(cluster.node_ids + cluster.worker_ids)
    cluster.wait_until_healthy(cluster.node_ids)
    try:
        if arguments.scenario in RECORD_SCENARIOS:
            RECORD_SCENARIOS[arguments.scenario](RecordClient(cluster, load, generator))
        elif is_random:
            load.start_clients()
            faults = RandomFaults(cluster, generator)
            faults.inject_faults(arguments.rounds, arguments.fault_seconds)
        else:
            load.start_clients()
            submission = load.create_submission(
                puzzle,
                representation=arguments.representation,
                hardest_start=arguments.hardest_start,
            )
            large = LargeJob(cluster, load, submission, generator, arguments.timeout)
            SCENARIOS[arguments.scenario](large)
            large.wait_for_end()
            print_large_job(large, history)
            if arguments.max_repeated_share is not None:
                large.check_repeated_work(arguments.max_repeated_share)
    except ScenarioError as error:
        if isinstance(error, MissedFaultError) and arguments.runs > 1:
            print(f"missed fault: {error}")
            history.append_record("missed_fault")
        else:
            cluster.report_violation(Promise.LIVENESS, str(error))
            # After a known violation, every job must still end once the faults have stopped.
            if not (arguments.known_violation and arguments.known_violation.search(str(error))):
                return
    finally:
        load.stop_clients()
    cluster.wait_until_healthy(cluster.get_running_ids())
    load.read_final_state(arguments.timeout)
    cluster.check_file_removal()
    if arguments.scenario == "no-fault":
        cluster.client.record_search_count()


def record_history(arguments: argparse.Namespace, directory: Path) -> Path:
    history_path = directory / "history.jsonl"
    history = HistoryWriter(history_path)
    is_fault_free = arguments.scenario == "no-fault"
    history.append_record("header", seed=arguments.seed, is_fault_free=is_fault_free)
    cluster = LocalCluster(
        arguments.binary,
        directory,
        history,
        arguments.nodes,
        arguments.threads,
        arguments.memory,
        arguments.workers,
    )
    try:
        run_scenario(arguments, cluster)
    finally:
        cluster.stop_cluster()
        history.close()
        shutil.rmtree(directory / "cluster")
    print(", ".join(f"{cluster.count_log_matches(text)} {name}" for name, text in EVENTS.items()))
    print(f"peak RSS of a node: {cluster.peak_rss_bytes // MEBIBYTE} MiB")
    print(f"longest stop after SIGTERM: {cluster.max_stop_seconds:.1f} s")
    return history_path


def get_exit_status(violations: list[Violation], known_pattern: re.Pattern[str] | None) -> int:
    if known_pattern is None:
        return 1 if violations else 0
    if not violations:
        return SKIPPED_STATUS
    return 0 if all(known_pattern.search(str(item)) for item in violations) else 1


def main() -> int:
    arguments = parse_arguments()
    if arguments.output:
        arguments.output.mkdir(parents=True)
    directory = arguments.output or Path(tempfile.mkdtemp(prefix="neroli-faults-"))
    try:
        history_path = record_history(arguments, directory)
    except NamespaceUnavailableError as error:
        print(f"skipped: {error}")
        shutil.rmtree(directory)
        return SKIPPED_STATUS
    history = checker.History(read_records([history_path]), Oracle(arguments.binary))
    violations = checker.find_violations(history)
    checker.print_report(history, violations)
    if history.records["missed_fault"] and not violations:
        shutil.rmtree(directory)
        sys.stdout.flush()
        # A process can create only one Network.
        os.execv(sys.executable, [*sys.orig_argv, "--runs", str(arguments.runs - 1)])
    status = get_exit_status(violations, arguments.known_violation)
    if status == 1 or arguments.output:
        print(f"The history and the logs are in {directory}")
    else:
        shutil.rmtree(directory)
    return status


if __name__ == "__main__":
    sys.exit(main())
