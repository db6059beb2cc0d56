"""Shows that the checker accepts a correct history and rejects each kind of incorrect one."""

import re
import unittest

import puzzles
from checker import History, find_violations
from history import compute_digest
from oracle import DEFAULT_BINARY, Oracle
from promises import Promise, Violation
from run_faults import SKIPPED_STATUS, get_exit_status

# The piece moves from the left end of a row of three cells to the right end.
DEFINITION = {"metric": "step", "start": "A..", "goal": "..A"}
RESULT = {
    "reachable_positions": 3,
    "goal_positions": 1,
    "depth_histogram": [1, 1, 1],
    "solvable": True,
    "optimal_moves": 2,
    "solution": [{"piece": "A", "path": "R"}, {"piece": "A", "path": "R"}],
}
EARLY_TIME, LATE_TIME = "2027-01-01T00:00:00.5Z", "2027-01-01T00:00:01Z"


def create_job(state, name="a", expanded=3, recoveries=0, **fields):
    job = {"id": f"id-{name}", "name": name, "state": state, "submitted_at": EARLY_TIME}
    if state == "complete":
        statistics = {"positions_expanded": expanded, "recoveries": recoveries}
        job |= {"result_digest": "correct", "statistics": statistics}
    return job | fields


def create_request(operation, start, status, job=None, **fields):
    """Returns a request to node 0 that lasts one second, by default about job `a`."""
    name = job["name"] if job else "a"
    arguments = {
        "submit": {"name": name},
        "get": {"job_id": f"id-{name}"},
        "cancel": {"job_id": f"id-{name}"},
    }
    return {
        "type": "request",
        "operation": operation,
        "node_id": 0,
        "start": start,
        "end": start + 1,
        "status": status,
        "has_retry_after": True,
        "error": None,
        "jobs": [job] if job else [],
        **arguments.get(operation, {}),
        **fields,
    }


def create_submission(name, max_positions=0, force=True, hardest_start=False):
    options = {"max_positions": max_positions, "force": force, "hardest_start": hardest_start}
    return {"type": "submission", "name": name, "puzzle": "row", "solution_only": False, **options}


def create_base_records():
    """Job `a` is accepted during 10..11 and read as complete during 50..51."""
    return [
        {"type": "puzzle", "name": "row", "definition": DEFINITION, "expected": None},
        {"type": "result", "digest": "correct", "result": RESULT},
        create_submission("a"),
        create_submission("b"),
        create_submission("limited", max_positions=2),
        create_request("submit", 10, 202, create_job("running")),
        create_request("get", 50, 200, create_job("complete")),
        {"type": "settlement", "start": 100, "node_ids": [0, 1, 2], "has_majority": True},
    ]


def create_result_records(**changes):
    return [
        {"type": "result", "digest": "other", "result": RESULT | changes},
        create_request("get", 60, 200, create_job("complete", result_digest="other")),
    ]


def get_violated_promises(records):
    history = History(records, Oracle(DEFAULT_BINARY, thread_count=1))
    return {violation.promise for violation in find_violations(history)}


FAULT_FREE_HEADER = {"type": "header", "is_fault_free": True}
FIRST_START = {"type": "start", "time": -200, "node_id": 0}
ISOLATION = {"type": "isolation", "node_ids": [0], "start": 20, "end": 70}


class CheckerTest(unittest.TestCase):
    def assert_violations(self, records, *expected_promises):
        actual = get_violated_promises(create_base_records() + records)
        self.assertEqual(actual, set(expected_promises))

    def test_accepts_correct_history(self):
        self.assert_violations([])

    def test_only_an_unconfirmed_node_may_show_the_result_of_a_deleted_job(self):
        def delete_job(*node_ids):
            return create_request("delete", 60, 200, job_id="id-a", unconfirmed_nodes=node_ids)

        result = create_request("get", 70, 200, create_job("complete"))
        refusals = [create_request(name, 70, 410) for name in ("get", "submit")]
        empty_list = create_request("list", 70, 200, is_exhaustive=True)
        self.assert_violations([delete_job(0), result, *refusals, empty_list])
        self.assert_violations([delete_job(1), result], Promise.DELETION)
        self.assert_violations([delete_job(), create_request("get", 70, 404)], Promise.DURABILITY)
        for refusal in refusals:
            self.assert_violations([refusal], Promise.DELETION)

    def test_accepts_any_order_of_concurrent_requests(self):
        self.assert_violations(
            [
                create_request("get", 10.5, 404),
                create_request("list", 10.5, 200, is_exhaustive=True),
                create_request("get", 50.5, 200, create_job("running")),
            ]
        )

    def test_accepts_unanswered_submission_that_appears_late(self):
        self.assert_violations(
            [
                create_request("submit", 10, None, name="b"),
                create_request("get", 20, 404, job_id="id-b"),
                create_request("get", 30, 200, create_job("complete", "b")),
            ]
        )

    def test_accepts_completion_after_cancellation(self):
        self.assert_violations([create_request("cancel", 20, 200, create_job("cancelled"))])

    def test_rejects_lost_job(self):
        for request in (
            create_request("get", 12, 404),
            create_request("cancel", 12, 404),
            create_request("list", 12, 200, is_exhaustive=True),
            create_request("export", 12, 200, is_exhaustive=True, job_ids=["id-b"]),
        ):
            with self.subTest(operation=request["operation"]):
                self.assert_violations([request], Promise.DURABILITY)

    def test_rejects_wrong_result_fields(self):
        for changes, promise in (
            ({"reachable_positions": 4}, Promise.EXACT_RESULT),
            ({"depth_histogram": [1, 2]}, Promise.EXACT_RESULT),
            ({"goal_positions": 2}, Promise.EXACT_RESULT),
            ({"optimal_moves": 1}, Promise.OPTIMAL_SOLUTION),
            ({"solvable": False}, Promise.OPTIMAL_SOLUTION),
        ):
            with self.subTest(changes=changes):
                records = create_base_records() + create_result_records(**changes)
                self.assertLessEqual(
                    {promise, Promise.FINAL_RESULT}, get_violated_promises(records)
                )

    def test_rejects_illegal_solution_without_reference_solution(self):
        class WorkloadOracle(Oracle):
            def get_expected_result(self, puzzle):
                return {key: value for key, value in RESULT.items() if key != "solution"}

        records = create_base_records()
        records[1]["result"] = RESULT | {"solution": [{"piece": "A", "path": "L"}] * 2}
        violations = find_violations(History(records, WorkloadOracle(DEFAULT_BINARY)))
        self.assertEqual([item.promise for item in violations], [Promise.OPTIMAL_SOLUTION])

    def test_checks_hardest_start(self):
        correct = {"optimal_moves": 2, "distance_histogram": [1, 1, 1], "start": "A.."}
        for value, expanded, expected in (
            (correct, 6, []),
            (correct, 3, [Promise.SINGLE_EXPANSION]),
            (None, 6, [Promise.EXACT_RESULT]),
            (correct | {"distance_histogram": [1, 2, 1]}, 6, [Promise.EXACT_RESULT]),
            (correct | {"start": ".A."}, 6, [Promise.EXACT_RESULT]),
        ):
            with self.subTest(value=value, expanded=expanded):
                job = create_job("complete", "b", expanded, hardest_start=value)
                submission = create_submission("b", hardest_start=True)
                self.assert_violations([submission, create_request("get", 60, 200, job)], *expected)

    def test_requires_unfinished_histogram_to_be_a_prefix(self):
        for histogram, expected in (([1, 1], []), ([1, 2], [Promise.EXACT_RESULT])):
            with self.subTest(histogram=histogram):
                progress = {"depth": 1, "positions_so_far": 2}
                progress["histogram_digest"] = compute_digest(histogram)
                request = create_request("get", 20, 200, create_job("running", progress=progress))
                self.assert_violations([request], *expected)

    def test_checks_both_unfinished_histograms_of_a_second_search(self):
        hardest_start = {"optimal_moves": 2, "distance_histogram": [1, 1, 1], "start": "A.."}
        complete_job = create_job("complete", "b", 6, hardest_start=hardest_start)
        for depths, distances, expected in (
            ([1, 1, 1], [1, 1], []),
            ([1, 2, 0], [1, 1], [Promise.EXACT_RESULT]),
            ([1, 1, 1], [1, 2], [Promise.EXACT_RESULT]),
        ):
            with self.subTest(depths=depths, distances=distances):
                progress = {
                    "depth": 2,
                    "positions_so_far": 3,
                    "histogram_digest": compute_digest(depths),
                    "unfinished_distance_histogram": distances,
                }
                records = [
                    create_submission("b", hardest_start=True),
                    create_request("get", 20, 200, create_job("running", "b", progress=progress)),
                    create_request("get", 60, 200, complete_job),
                ]
                self.assert_violations(records, *expected)

    def test_rejects_retracted_result(self):
        request = create_request("get", 52, 200, create_job("running"))
        self.assert_violations([request], Promise.FINAL_RESULT)

    def test_rejects_result_of_running_job(self):
        request = create_request("get", 20, 200, create_job("running", result_digest="correct"))
        self.assert_violations([request], Promise.FINAL_RESULT)

    def test_rejects_retracted_cancellation(self):
        records = [
            create_request("cancel", 20, 200, create_job("cancelled")),
            create_request("get", 22, 200, create_job("queued")),
        ]
        self.assert_violations(records, Promise.MONOTONIC_STATE)

    def test_bounds_expansions_by_recoveries(self):
        for expanded, recoveries, is_valid in (
            (4, 0, False),
            (2, 1, False),
            (7, 1, False),
            (6, 1, True),
        ):
            with self.subTest(expanded=expanded, recoveries=recoveries):
                job = create_job("complete", expanded=expanded, recoveries=recoveries)
                expected = [] if is_valid else [Promise.SINGLE_EXPANSION]
                self.assert_violations([create_request("get", 60, 200, job)], *expected)

    def test_bounds_expansions_of_a_reused_result_by_its_source(self):
        hardest_start = {"optimal_moves": 2, "distance_histogram": [1, 1, 1], "start": "A.."}
        source = create_job("complete", "source", 6, hardest_start=hardest_start)
        for source_id, expected in (("id-source", []), ("id-a", [Promise.SINGLE_EXPANSION])):
            with self.subTest(source_id=source_id):
                job = create_job(
                    "complete", "b", 6, from_stored_result=True, source_job_id=source_id
                )
                records = [
                    create_submission("source", hardest_start=True),
                    create_submission("b", force=False),
                    create_request("get", 55, 200, source),
                    create_request("get", 60, 200, job),
                ]
                self.assert_violations(records, *expected)

    def test_requires_the_counters_of_a_reused_result_to_be_those_of_its_source(self):
        job = create_job("complete", "b", 6, from_stored_result=True, source_job_id="id-foreign")
        records = [create_submission("b", force=False), create_request("get", 60, 200, job)]
        self.assert_violations(records, Promise.SINGLE_EXPANSION)
        for expanded, expected in ((6, []), (3, [Promise.SINGLE_EXPANSION])):
            with self.subTest(expanded=expanded):
                sources = [create_job("complete", "foreign", expanded)]
                request = create_request("list", 70, 200, jobs=sources)
                self.assert_violations([*records, request], *expected)

    def test_bounds_delays_while_faults_persist(self):
        for seconds, expected in ((60, []), (92, [Promise.LIVENESS])):
            with self.subTest(seconds=seconds):
                times = (-100, seconds - 100)
                refusals = [create_request("submit", time, 503, name="b") for time in times]
                self.assert_violations([FIRST_START, *refusals], *expected)
                reads = [create_request("get", time, 200, create_job("queued")) for time in times]
                records = [FIRST_START, *create_base_records(), *reads]
                records.remove(create_request("submit", 10, 202, create_job("running")))
                self.assertEqual(get_violated_promises(records), set(expected))

    def test_rejects_recovery_without_fault(self):
        records = [
            FAULT_FREE_HEADER,
            create_request("get", 60, 200, create_job("complete", recoveries=1)),
        ]
        self.assert_violations(records, Promise.SINGLE_EXPANSION)

    def test_rejects_more_searches_than_jobs_without_fault(self):
        for count, expected in ((1, []), (2, [Promise.SINGLE_EXPANSION])):
            with self.subTest(count=count):
                record = {"type": "search_count", "count": count}
                self.assert_violations([FAULT_FREE_HEADER, record], *expected)

    def test_rejects_changed_tag_or_priority(self):
        for fields in ({"tag": "trial"}, {"priority": "low"}):
            changed = create_request("get", 70, 200, create_job("complete", **fields))
            self.assert_violations([changed], Promise.IDEMPOTENCY)

    def test_import_may_delete_only_a_job_that_no_reply_shows(self):
        for name, expected in (("b", []), ("a", [Promise.DELETION])):
            refusal = create_request("submit", 60, 410, name=name)
            self.assert_violations([{"type": "deleted_key", "name": name}, refusal], *expected)

    def test_rejects_changed_submission_time(self):
        changed = create_request("get", 70, 200, create_job("complete", submitted_at=LATE_TIME))
        overlapping = create_request("submit", 10.5, 202, create_job("running"))
        large_cluster_refusal = create_request("submit", 20, 503, node_id=32)
        for records in (
            [],
            [create_request("submit", 5, 503)],
            [overlapping, {"type": "fault", "time": 11}],
            [overlapping, FIRST_START | {"time": 10.7}],
            [large_cluster_refusal, ISOLATION | {"node_ids": [32], "start": 18}],
        ):
            with self.subTest(records=records):
                self.assert_violations([changed, *records], Promise.IDEMPOTENCY)

    def test_rejects_list_that_is_not_newest_first(self):
        jobs = [create_job("complete", "b", submitted_at=LATE_TIME), create_job("complete")]
        self.assert_violations([create_request("list", 60, 200, jobs=jobs)])
        request = create_request("list", 60, 200, jobs=jobs[::-1])
        self.assert_violations([request], Promise.DOCUMENTED_REPLY)
        overlapping = create_request("submit", 10.5, 202, create_job("running"))
        self.assert_violations([overlapping, request], Promise.DOCUMENTED_REPLY)

    def test_rejects_two_jobs_for_one_key(self):
        request = create_request("submit", 20, 202, create_job("complete", id="duplicate"))
        self.assert_violations([request], Promise.IDEMPOTENCY)

    def test_rejects_one_job_for_two_keys(self):
        request = create_request("submit", 20, 202, create_job("running"), name="b")
        self.assert_violations([request], Promise.IDEMPOTENCY)

    def test_rejects_unjustified_states(self):
        for request in (
            create_request("get", 20, 200, create_job("cancelled")),
            create_request("get", 20, 200, create_job("failed")),
            create_request("cancel", 20, 200, create_job("running")),
            create_request("get", 20, 200, create_job("complete", "limited")),
        ):
            with self.subTest(request=request):
                self.assert_violations([request], Promise.JUSTIFIED_STATE)

    def test_checks_proven_solutions(self):
        def create_read(start, state, moves):
            solution = {"optimal_moves": len(moves), "solution": moves}
            return create_request("get", start, 200, create_job(state, proven_solution=solution))

        correct_read = create_read(20, "running", RESULT["solution"])
        self.assert_violations([correct_read])
        later_read = create_request("get", 30, 200, create_job("running"))
        self.assert_violations([correct_read, later_read], Promise.PROVEN_SOLUTION)
        short_read = create_read(20, "running", RESULT["solution"][:1])
        self.assert_violations([short_read], Promise.PROVEN_SOLUTION, Promise.OPTIMAL_SOLUTION)

    def test_rejects_counts_of_a_solution_only_job(self):
        submission = create_submission("a") | {"solution_only": True}
        self.assert_violations([submission], Promise.EXACT_RESULT)

    def test_accepts_failure_over_max_positions(self):
        self.assert_violations([create_request("get", 20, 200, create_job("failed", "limited"))])

    def test_accepts_committed_result_and_refusal_from_minority(self):
        self.assert_violations([ISOLATION, create_request("submit", 30, 503, name="b")])

    def test_minority_may_show_only_a_deletion_from_before_its_isolation(self):
        def create_history(start):
            deletion = create_request("delete", start, None, job_id="id-a")
            return [ISOLATION, deletion, create_request("get", 60, 410)]

        self.assert_violations(create_history(15))
        self.assert_violations(create_history(55), Promise.MINORITY_REFUSAL)

    def test_rejects_other_answers_from_minority(self):
        for request in (
            create_request("submit", 30, 202, create_job("complete", "b")),
            create_request("get", 30, 200, create_job("running")),
            create_request("get", 30, 404, job_id="unknown"),
            create_request("list", 30, 200),
            create_request("export", 30, 200),
            create_request("health", 30, 200),
        ):
            with self.subTest(request=request):
                self.assert_violations([ISOLATION, request], Promise.MINORITY_REFUSAL)

    def test_rejects_missing_progress(self):
        for record in (
            create_request("submit", 20, 202, create_job("queued", "b")),
            create_request("get", 101, 503),
            {"type": "settlement", "start": 100, "node_ids": [0], "has_majority": False},
        ):
            with self.subTest(record=record):
                self.assert_violations([record], Promise.LIVENESS)

    def test_rejects_empty_history(self):
        self.assertEqual(get_violated_promises([]), {Promise.LIVENESS})

    def test_rejects_undocumented_replies(self):
        for request in (
            create_request("get", 20, 500),
            create_request("get", 20, 503, has_retry_after=False),
            create_request("list", 20, 200, jobs=[create_job("running")] * 2),
            create_request("export", 20, 200, job_ids=["id-a"] * 2),
            create_request("get", 60, 200, create_job("complete", from_stored_result=True)),
        ):
            with self.subTest(request=request):
                self.assert_violations([request], Promise.DOCUMENTED_REPLY)

    def test_reports_driver_findings(self):
        record = {"type": "violation", "promise": "NO_CRASH", "message": "node 0 aborted"}
        self.assert_violations([record], Promise.NO_CRASH)


class PuzzleGeneratorTest(unittest.TestCase):
    def test_counts_huarong_dao_packings(self):
        square, wide, tall = ((0, 0), (0, 1), (1, 0), (1, 1)), ((0, 0), (0, 1)), ((0, 0), (1, 0))
        shapes = [square, wide, *[tall] * 4, *[((0, 0),)] * 4]
        size = puzzles.SizeClass(5, 4, 2, range(0))
        self.assertEqual(puzzles.count_packings(size, shapes), 65_880)

    def test_known_violation_excuses_no_other_one(self):
        known, other = Violation(Promise.NO_CRASH, "known"), Violation(Promise.DURABILITY, "other")
        for violations, expected in (([], SKIPPED_STATUS), ([known], 0), ([known, other], 1)):
            self.assertEqual(get_exit_status(violations, re.compile("known")), expected)
        self.assertEqual(get_exit_status([known], None), 1)


if __name__ == "__main__":
    unittest.main()
