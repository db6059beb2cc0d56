#!/usr/bin/env python3
"""Checks a recorded history against the promises. Exits with status 1 on a violation.

Request A precedes request B only if A's reply arrived before B was sent. A request without a reply
may take effect at any later time, or never. Jobs that the history did not submit are ignored.
"""

import argparse
import bisect
import collections
import dataclasses
import datetime
import itertools
import math
import sys
from collections.abc import Iterator
from pathlib import Path

from history import Record, compute_digest, read_records
from oracle import DEFAULT_BINARY, Oracle
from promises import Promise, Violation

STATE_RANKS = {"queued": 0, "running": 0, "failed": 1, "cancelled": 2, "complete": 3}
COUNT_FIELDS = ("reachable_positions", "depth_histogram", "goal_positions")
DOCUMENTED_STATUSES = {
    "submit": (202, 410, 429, 503),
    "get": (200, 404, 410, 503),
    "cancel": (200, 404, 410, 503),
    "delete": (200, 404, 503),
    "list": (200, 503),
    "export": (200, 503),
    "import": (200, 503),
    "health": (200, 503),
}
# /healthz may lag behind a partition by this much.
HEALTH_DETECTION_SECONDS = 5.0
# While the faults of a minority persist. A search may wait for a lost node for 60 s.
ACCEPTANCE_TIMEOUT_SECONDS = 60
SMALL_JOB_TIMEOUT_SECONDS = 90
SMALL_JOB_POSITION_COUNT = 100_000


@dataclasses.dataclass(frozen=True)
class Observation:
    """One job as one reply showed it."""

    request: Record
    job: Record

    def __str__(self) -> str:
        job = self.job
        return f"{format_request(self.request)} shows {job['name']} ({job['id']}) {job['state']}"


def format_request(request: Record) -> str:
    return "{operation} on node {node_id} at {start:.3f}..{end:.3f} ({status})".format(**request)


def get_shown_ids(request: Record) -> list[str]:
    return request.get("job_ids") or [job["id"] for job in request["jobs"]]


class History:
    """The records, indexed for the checks."""

    def __init__(self, records: list[Record], oracle: Oracle) -> None:
        self.oracle = oracle
        self.records: dict[str, list[Record]] = collections.defaultdict(list)
        for record in records:
            self.records[record["type"]].append(record)
        self.is_fault_free = any(header["is_fault_free"] for header in self.records["header"])
        self.puzzles = {record["name"]: record for record in self.records["puzzle"]}
        self.submissions = {record["name"]: record for record in self.records["submission"]}
        self.results = {record["digest"]: record["result"] for record in self.records["result"]}
        self.requests = sorted(self.records["request"], key=lambda request: request["end"])
        # By job ID, in the order in which the replies arrived.
        self.observations: dict[str, list[Observation]] = {}
        for request in self.requests:
            for job in request["jobs"]:
                if job["name"] in self.submissions or request["operation"] != "list":
                    self.observations.setdefault(job["id"], []).append(Observation(request, job))
        self._expected_results: dict[str, Record] = {}
        self.deletion_starts: dict[str, float] = {}  # By job ID: the first request.
        for request in sorted(self.requests, key=lambda request: request["start"]):
            if request["operation"] == "delete":
                self.deletion_starts.setdefault(request["job_id"], request["start"])
        self._ids_by_name = {
            items[0].job["name"]: job_id for job_id, items in self.observations.items()
        }

    def get_job_id(self, request: Record) -> str:
        """Returns no text for a submission whose job no reply has shown."""
        return request.get("job_id") or self._ids_by_name.get(request["name"], "")

    def may_be_deleted(self, job_id: str, request: Record) -> bool:
        return job_id in self.deletion_starts and self.deletion_starts[job_id] < request["end"]

    def iterate_observations(self) -> Iterator[tuple[Observation, Record]]:
        """Yields each observation of a submitted job, with its submission."""
        for observations in self.observations.values():
            for observation in observations:
                if submission := self.submissions.get(observation.job["name"]):
                    yield observation, submission

    def find_submission(self, job_id: str) -> Record | None:
        """Returns None if no reply has shown `job_id` as a job of this history."""
        observations = self.observations.get(job_id)
        return self.submissions.get(observations[0].job["name"]) if observations else None

    def get_expected_result(self, puzzle_name: str) -> Record:
        if puzzle_name not in self._expected_results:
            result = self.oracle.get_expected_result(self.puzzles[puzzle_name])
            self._expected_results[puzzle_name] = result
        return self._expected_results[puzzle_name]

    def count_searched_positions(self, submission: Record) -> int:
        """Returns the positions that count toward `max_positions`."""
        expected = self.get_expected_result(submission["puzzle"])
        if submission["solution_only"] and expected["solvable"]:
            return sum(expected["depth_histogram"][: expected["optimal_moves"] + 1])
        return expected["reachable_positions"]

    def has_second_search(self, submission: Record) -> bool:
        goal_count = self.get_expected_result(submission["puzzle"])["goal_positions"]
        return submission["hardest_start"] and goal_count > 0


def check_durability(history: History) -> Iterator[Violation]:
    first_observations = {job_id: items[0] for job_id, items in history.observations.items()}
    for request in history.requests:
        missing_ids: set[str] = set()
        if request["status"] == 404:
            missing_ids = {request.get("job_id")} & first_observations.keys()
        elif request.get("is_exhaustive"):
            missing_ids = first_observations.keys() - get_shown_ids(request)
        for job_id in sorted(missing_ids):
            first = first_observations[job_id]
            if request["operation"] == "list" and history.may_be_deleted(job_id, request):
                continue
            if first.request["end"] < request["start"]:
                message = f"{first}, but {format_request(request)} does not have it"
                yield Violation(Promise.DURABILITY, message)


def check_deletions(history: History) -> Iterator[Violation]:
    deleted_names = {record["name"] for record in history.records["deleted_key"]}
    for request in history.requests:
        if request["status"] != (200 if request["operation"] == "delete" else 410):
            continue
        job_id = history.get_job_id(request)
        # An import can add a job as deleted, but deletes none that a reply shows.
        if not job_id and request["name"] in deleted_names:
            continue
        if not history.may_be_deleted(job_id, request):
            yield Violation(Promise.DELETION, f"{format_request(request)} without a delete request")
        for observation in history.observations.get(job_id, []):
            later = observation.request
            is_unconfirmed = request["status"] == 410 or (
                later["node_id"] in request["unconfirmed_nodes"]
            )
            is_permitted = is_unconfirmed and observation.job["state"] == "complete"
            if request["end"] < later["start"] and not is_permitted:
                message = f"{format_request(request)}, but later {observation}"
                yield Violation(Promise.DELETION, message)


def check_results(history: History) -> Iterator[Violation]:
    digests_by_puzzle: dict[tuple[str, bool], set[str]] = collections.defaultdict(set)
    for observation, submission in history.iterate_observations():
        digest, puzzle_name = observation.job.get("result_digest"), submission["puzzle"]
        digests = digests_by_puzzle[puzzle_name, submission["solution_only"]]
        if digest is None or digest in digests:
            continue
        digests.add(digest)
        result, expected = history.results[digest], history.get_expected_result(puzzle_name)
        if submission["solution_only"]:
            expected = expected | dict.fromkeys(COUNT_FIELDS)
        for promise, fields in (
            (Promise.EXACT_RESULT, COUNT_FIELDS),
            (Promise.OPTIMAL_SOLUTION, ("solvable", "optimal_moves", "solution")),
        ):
            for field in fields:
                if field in expected and result.get(field) != expected[field]:
                    difference = f"{field}={result.get(field)}, expected {expected[field]}"
                    yield Violation(promise, f"{observation} of {puzzle_name} with {difference}")
        if error := history.oracle.find_replay_error(history.puzzles[puzzle_name], result):
            yield Violation(Promise.OPTIMAL_SOLUTION, f"{observation}, but verify says: {error}")
    for (puzzle_name, _), digests in digests_by_puzzle.items():
        if len(digests) > 1:
            message = f"puzzle {puzzle_name} has different results: {sorted(digests)}"
            yield Violation(Promise.FINAL_RESULT, message)


def get_solution(history: History, job: Record) -> Record | None:
    """Returns the job's proven_solution, or the same fields of its result."""
    if "result_digest" not in job:
        return job.get("proven_solution")
    result = history.results[job["result_digest"]]
    return {field: result[field] for field in ("optimal_moves", "solution")}


def check_proven_solutions(history: History) -> Iterator[Violation]:
    for observations in history.observations.values():
        first = next((item for item in observations if "proven_solution" in item.job), None)
        if first is None:
            continue
        solution = first.job["proven_solution"]
        puzzle_name = history.submissions[first.job["name"]]["puzzle"]
        expected_moves = history.get_expected_result(puzzle_name)["optimal_moves"]
        result = dict.fromkeys(COUNT_FIELDS) | {"solvable": True} | solution
        error = history.oracle.find_replay_error(history.puzzles[puzzle_name], result)
        if error or solution["optimal_moves"] != expected_moves:
            message = f"{first} with {error=}, {expected_moves=} and {solution}"
            yield Violation(Promise.OPTIMAL_SOLUTION, message)
        for observation in observations:
            other = get_solution(history, observation.job)
            if other != solution and (other or first.request["end"] < observation.request["start"]):
                message = f"{first} with a proven solution, but {observation} with {other}"
                yield Violation(Promise.PROVEN_SOLUTION, message)


def check_hardest_starts(history: History) -> Iterator[Violation]:
    first_values: dict[str, Record] = {}
    for observation, submission in history.iterate_observations():
        if observation.job["state"] != "complete":
            continue
        value, puzzle_name = observation.job.get("hardest_start"), submission["puzzle"]
        if (value is not None) != history.has_second_search(submission):
            message = f"{observation} of {submission} with hardest_start={value}"
            yield Violation(Promise.EXACT_RESULT, message)
        elif value and puzzle_name not in first_values:
            first_values[puzzle_name] = value
            puzzle, expected = (
                history.puzzles[puzzle_name],
                history.get_expected_result(puzzle_name),
            )
            if error := history.oracle.find_hardest_start_error(puzzle, expected, value):
                yield Violation(Promise.EXACT_RESULT, f"{observation} of {puzzle_name}: {error}")
        elif value and value != first_values[puzzle_name]:
            message = f"{observation} with hardest_start={value}, not {first_values[puzzle_name]}"
            yield Violation(Promise.FINAL_RESULT, message)


def check_progress(history: History) -> Iterator[Violation]:
    for observation, submission in history.iterate_observations():
        progress = observation.job.get("progress", {})
        if "histogram_digest" in progress:
            histogram = history.get_expected_result(submission["puzzle"])["depth_histogram"]
            prefix = histogram[: progress["depth"] + 1]
            actual = (progress["histogram_digest"], progress["positions_so_far"])
            if actual != (compute_digest(prefix), sum(prefix)):
                message = f"{observation} with {progress=}, expected the histogram {prefix}"
                yield Violation(Promise.EXACT_RESULT, message)


def check_distance_progress(history: History) -> Iterator[Violation]:
    """A second search shows a prefix of its final histogram, which starts with the goals."""
    final_histograms = {
        submission["puzzle"]: hardest_start["distance_histogram"]
        for observation, submission in history.iterate_observations()
        if (hardest_start := observation.job.get("hardest_start"))
    }
    for observation, submission in history.iterate_observations():
        histogram = observation.job.get("progress", {}).get("unfinished_distance_histogram")
        if not histogram:
            continue
        goal_count = history.get_expected_result(submission["puzzle"])["goal_positions"]
        expected = final_histograms.get(submission["puzzle"], [goal_count, *histogram[1:]])
        if not history.has_second_search(submission) or histogram != expected[: len(histogram)]:
            message = f"{observation} of {submission} with distances {histogram}, {expected=}"
            yield Violation(Promise.EXACT_RESULT, message)


def check_job_fields(history: History) -> Iterator[Violation]:
    for observation, submission in history.iterate_observations():
        job = observation.job
        for field in ("result_digest", "statistics"):
            if (field in job) != (job["state"] == "complete"):
                message = f"{observation} {'with' if field in job else 'without'} {field}"
                yield Violation(Promise.FINAL_RESULT, message)
        for field, states in (
            ("progress", ("running", "failed", "cancelled")),
            ("error", ("failed",)),
        ):
            if field in job and job["state"] not in states:
                yield Violation(Promise.DOCUMENTED_REPLY, f"{observation} with {field}")
        if job.get("from_stored_result") and submission["force"]:
            message = f"{observation} from a stored result, despite force"
            yield Violation(Promise.DOCUMENTED_REPLY, message)


def check_state_order(history: History) -> Iterator[Violation]:
    def get_rank(observation: Observation) -> int:
        return STATE_RANKS[observation.job["state"]]

    for observations in history.observations.values():
        ends = [observation.request["end"] for observation in observations]
        highest: list[Observation] = []  # highest[i] has the highest state of observations[:i + 1]
        for observation in observations:
            preceding_count = bisect.bisect_left(ends, observation.request["start"])
            if preceding_count and get_rank(highest[preceding_count - 1]) > get_rank(observation):
                earlier = highest[preceding_count - 1]
                was_final = earlier.job["state"] == "complete"
                promise = Promise.FINAL_RESULT if was_final else Promise.MONOTONIC_STATE
                yield Violation(promise, f"{earlier}, but later {observation}")
            highest.append(max([*highest[-1:], observation], key=get_rank))


def get_counters(job: Record) -> tuple[int, int]:
    return job["statistics"]["positions_expanded"], job["statistics"]["recoveries"]


def check_expansions(history: History) -> Iterator[Violation]:
    is_fault_free = history.is_fault_free
    # A list also shows the jobs that the history did not submit.
    shown_counters = {
        (job["id"], get_counters(job))
        for request in history.requests
        for job in request["jobs"]
        if job.get("statistics")
    }
    checked = set()
    for observation, submission in history.iterate_observations():
        job = observation.job
        if not job.get("statistics") or (job["id"], get_counters(job)) in checked:
            continue
        expanded, recoveries = counters = get_counters(job)
        checked.add((job["id"], counters))
        reachable = history.get_expected_result(submission["puzzle"])["reachable_positions"]
        maximum = reachable * (2 if history.has_second_search(submission) else 1)
        minimum = 0 if submission["solution_only"] else maximum
        is_solvable = history.get_expected_result(submission["puzzle"])["solvable"]
        if submission.get("analyze") and is_solvable is False:
            maximum += reachable  # The second enumeration hashes all positions.
        if submission.get("method") == "bounded" or job["statistics"].get("method") == "bounded":
            maximum = math.inf  # No reply shows the number of move limits.
        # A reused result has the counters of its source, which can have had a second search.
        if source_id := job.get("source_job_id"):
            source = history.find_submission(source_id)
            has_second_search = history.has_second_search(source) if source else True
            maximum = reachable * (2 if has_second_search else 1)
            # A proven solution has no counters. After a fault, two searches of `source` can end.
            may_differ = counters == (0, 0) or (source is not None and not is_fault_free)
            may_differ |= source_id in history.deletion_starts
            if (source_id, counters) not in shown_counters and not may_differ:
                message = f"{observation} with {counters=}, which no reply shows for {source_id=}"
                yield Violation(Promise.SINGLE_EXPANSION, message)
        is_bounded = minimum <= expanded <= maximum * (recoveries + 1)
        if not is_bounded or (is_fault_free and recoveries):
            figures = f"{expanded=}, {minimum=}, {recoveries=}, {is_fault_free=}"
            yield Violation(Promise.SINGLE_EXPANSION, f"{observation} with {figures}")


def check_search_count(history: History) -> Iterator[Violation]:
    """A job's statistics do not show a second search of it, but the nodes' metrics do."""
    job_count = len(history.observations)
    for record in history.records["search_count"]:
        if history.is_fault_free and record["count"] > job_count:
            message = (
                f"{record['count']} searches and reused results, expected at most {job_count=}"
            )
            yield Violation(Promise.SINGLE_EXPANSION, message)


def is_isolated(request: Record, isolation: Record) -> bool:
    return (
        request["node_id"] in isolation["node_ids"]
        and isolation["start"] < request["start"] <= request["end"] < isolation["end"]
    )


def check_submission_times(history: History) -> Iterator[Violation]:
    for observations in history.observations.values():
        for field in ("submitted_at", "tag", "priority"):
            if len(values := {observation.job.get(field) for observation in observations}) > 1:
                message = f"{observations[0]}, and the job's {field} has {values=}"
                yield Violation(Promise.IDEMPOTENCY, message)
    for request in history.requests:
        times = [datetime.datetime.fromisoformat(job["submitted_at"]) for job in request["jobs"]]
        if times != sorted(times, reverse=True):
            message = f"{format_request(request)} is not ordered by submitted_at"
            yield Violation(Promise.DOCUMENTED_REPLY, message)


def check_idempotency(history: History) -> Iterator[Violation]:
    ids_by_name: dict[str, set[str]] = collections.defaultdict(set)
    for job_id, observations in history.observations.items():
        names = {observation.job["name"] for observation in observations}
        names |= {item.request["name"] for item in observations if "name" in item.request}
        if len(names) > 1:
            yield Violation(Promise.IDEMPOTENCY, f"job {job_id} serves submissions {sorted(names)}")
        for name in names:
            ids_by_name[name].add(job_id)
        for observation in observations:
            if observation.request.get("job_id", job_id) != job_id:
                message = f"{observation}, but requested {observation.request['job_id']}"
                yield Violation(Promise.IDEMPOTENCY, message)
    for name, job_ids in ids_by_name.items():
        if len(job_ids) > 1:
            yield Violation(Promise.IDEMPOTENCY, f"submission {name} has jobs {sorted(job_ids)}")


def check_state_causes(history: History) -> Iterator[Violation]:
    cancel_starts: dict[str, float] = collections.defaultdict(lambda: math.inf)
    for request in history.requests:
        if request["operation"] == "cancel":
            job_id = request["job_id"]
            cancel_starts[job_id] = min(cancel_starts[job_id], request["start"])
    for observation, submission in history.iterate_observations():
        job, request, state = observation.job, observation.request, observation.job["state"]
        if state == "cancelled" and cancel_starts[job["id"]] > request["end"]:
            yield Violation(Promise.JUSTIFIED_STATE, f"{observation} without a cancel request")
        if request["operation"] == "cancel" and state in ("queued", "running"):
            yield Violation(Promise.JUSTIFIED_STATE, f"{observation}, expected an ended job")
        if state in ("failed", "complete"):
            limit = submission["max_positions"]
            reachable = history.count_searched_positions(submission)
            if (state == "failed") != (0 < limit < reachable):
                figures = f"max_positions={limit}, {reachable=}, error={job.get('error')!r}"
                yield Violation(Promise.JUSTIFIED_STATE, f"{observation} with {figures}")


def check_minority(history: History) -> Iterator[Violation]:
    for isolation in history.records["isolation"]:
        # The jobs that may have been committed before the isolation began.
        earlier_names = {
            request["name"]
            for request in history.requests
            if request["operation"] == "submit" and request["start"] < isolation["start"]
        }
        for request in history.requests:
            if not is_isolated(request, isolation) or request["status"] in (None, 429, 503):
                continue
            if request["operation"] == "health":
                is_permitted = request["start"] < isolation["start"] + HEALTH_DETECTION_SECONDS
            elif request["status"] == 410:
                # Like a result, a committed tombstone needs no majority.
                deletion_start = history.deletion_starts.get(history.get_job_id(request), math.inf)
                is_permitted = deletion_start < isolation["start"]
            else:
                is_permitted = request["operation"] != "list" and any(
                    job["state"] == "complete" and job["name"] in earlier_names
                    for job in request["jobs"]
                )
            if not is_permitted:
                message = f"{format_request(request)}, isolated since {isolation['start']:.3f}"
                yield Violation(Promise.MINORITY_REFUSAL, message)


def check_liveness(history: History) -> Iterator[Violation]:
    if not history.records["settlement"]:
        yield Violation(Promise.LIVENESS, "the history has no final reads")
        return
    settlement = history.records["settlement"][-1]
    if not settlement["has_majority"]:
        yield Violation(Promise.LIVENESS, f"only nodes {settlement['node_ids']} became healthy")
    if not any("result_digest" in item.job for item, _ in history.iterate_observations()):
        yield Violation(Promise.LIVENESS, "no job completed")
    for request in history.requests:
        if request["start"] > settlement["start"] and request["status"] in (None, 429, 503):
            message = f"final {format_request(request)} failed: {request['error']}"
            yield Violation(Promise.LIVENESS, message)
    for job_id, observations in history.observations.items():
        if job_id in history.deletion_starts:
            continue
        if all(STATE_RANKS[observation.job["state"]] == 0 for observation in observations):
            yield Violation(Promise.LIVENESS, f"{observations[-1]}: {observations[-1].job}")


def check_liveness_during_faults(history: History) -> Iterator[Violation]:
    # Only run_faults.py records starts, and keeps its faults within the fault model.
    if not history.records["start"]:
        return
    submit_requests = [item for item in history.requests if item["operation"] == "submit"]
    for is_accepted, group in itertools.groupby(submit_requests, lambda item: bool(item["jobs"])):
        requests = list(group)
        seconds = requests[-1]["start"] - requests[0]["end"]
        if not is_accepted and seconds > ACCEPTANCE_TIMEOUT_SECONDS:
            message = f"no job is accepted for {seconds:.0f} s after {format_request(requests[0])}"
            yield Violation(Promise.LIVENESS, message)
    for observation, submission in history.iterate_observations():
        first = history.observations[observation.job["id"]][0]
        seconds = observation.request["start"] - first.request["end"]
        if STATE_RANKS[observation.job["state"]] == 0 and seconds > SMALL_JOB_TIMEOUT_SECONDS:
            reachable = history.get_expected_result(submission["puzzle"])["reachable_positions"]
            if reachable <= SMALL_JOB_POSITION_COUNT:
                message = f"{observation} after {seconds:.0f} s, with {reachable=}"
                yield Violation(Promise.LIVENESS, message)


def check_statuses(history: History) -> Iterator[Violation]:
    for request in history.requests:
        status = request["status"]
        if status not in (None, *DOCUMENTED_STATUSES[request["operation"]]):
            message = f"{format_request(request)}: {request['error']}"
            yield Violation(Promise.DOCUMENTED_REPLY, message)
        if status in (429, 503) and not request["has_retry_after"]:
            message = f"{format_request(request)} has no Retry-After"
            yield Violation(Promise.DOCUMENTED_REPLY, message)
        if len(set(job_ids := get_shown_ids(request))) < len(job_ids):
            yield Violation(Promise.DOCUMENTED_REPLY, f"{format_request(request)} repeats a job")


def check_driver_findings(history: History) -> Iterator[Violation]:
    for record in history.records["violation"]:
        yield Violation(Promise[record["promise"]], record["message"])


CHECKS = (
    check_durability,
    check_deletions,
    check_results,
    check_proven_solutions,
    check_hardest_starts,
    check_progress,
    check_distance_progress,
    check_job_fields,
    check_state_order,
    check_expansions,
    check_search_count,
    check_submission_times,
    check_idempotency,
    check_state_causes,
    check_minority,
    check_liveness,
    check_liveness_during_faults,
    check_statuses,
    check_driver_findings,
)


def find_violations(history: History) -> list[Violation]:
    return [violation for check in CHECKS for violation in check(history)]


def print_report(history: History, violations: list[Violation]) -> None:
    statuses = collections.Counter(str(request["status"]) for request in history.requests)
    jobs = [observations[-1].job for observations in history.observations.values()]
    states = collections.Counter(job["state"] for job in jobs)
    recovered_count = sum(job.get("statistics", {}).get("recoveries", 0) > 0 for job in jobs)
    print(f"{len(history.requests)} requests by status: {dict(sorted(statuses.items()))}")
    print(f"{len(jobs)} jobs: {dict(sorted(states.items()))}; {recovered_count} with recoveries")
    print(f"{len(history.records['fault'])} fault events, {len(violations)} violations")
    for promise in Promise:
        matching = [violation for violation in violations if violation.promise == promise]
        if matching:
            print(f"VIOLATED {len(matching)} times: {promise.value}")
        for violation in matching[:5]:
            print(f"  {str(violation)[:700]}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", help="a history, and any isolation records")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments = parser.parse_args()
    history = History(read_records(arguments.files), Oracle(arguments.binary))
    violations = find_violations(history)
    print_report(history, violations)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
