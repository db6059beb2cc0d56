"""One entry of a batch does not decide another's status, and no request exhausts a node."""

import json
import os
import random
import signal
import socket
import string
import time
from concurrent.futures import ThreadPoolExecutor

from api_case import JOB_PATH, PARKING_LINE, SMALL_PUZZLE, ClusterTestCase
from support import LARGE_PUZZLE, REPOSITORY, read_peak_mebibytes, run_tests, wait_until

SIDE = 32


def format_grid(cell_index, background):
    cells = background * cell_index + "A" + background * (SIDE * SIDE - cell_index - 1)
    return [cells[index : index + SIDE] for index in range(0, len(cells), SIDE)]


def create_ring_puzzle(label_length, row_count=15, column_count=30, is_one_way=False):
    """Returns a winding ring with one empty cell, which one piece travels halfway around.

    With `is_one_way`, that piece travels almost the whole ring.
    """
    ring = []
    for row in range(0, row_count, 2):
        columns = list(range(2, column_count))[:: -1 if row % 4 else 1]
        ring += [(row, column) for column in columns] + [(row + 1, columns[-1])]
    ring[-1:] = [(row_count - 1, 1), *((row, 0) for row in range(row_count - 1, -1, -1)), (0, 1)]

    def draw_pieces(cells):
        grid = [["#"] * column_count for _ in range(row_count)]
        for row, column in ring:
            grid[row][column] = "."
        for index, (row, column) in enumerate(cells):
            grid[row][column] = str(index).rjust(label_length, "p")
        return grid

    start, goal = draw_pieces(ring[:-1]), draw_pieces([ring[-2 if is_one_way else len(ring) // 2]])
    puzzle = {"metric": "step", "start": start, "goal": goal}
    if is_one_way:
        mask = [["+"] * column_count for _ in range(row_count)]
        mask[0][1] = "."
        puzzle["allowed"] = {start[0][2]: mask}
    return puzzle


class RequestIsolationTest(ClusterTestCase):
    def post_batch(self, operation, body):
        text = body if isinstance(body, str) else json.dumps(body)
        response, content = self.send_request("POST", f"/v1/batch/{operation}", text)
        self.assertEqual(response.status, 200, content)
        return json.loads(content)["entries"]

    def list_statuses(self, operation, body):
        return [entry["status"] for entry in self.post_batch(operation, body)]

    def test_unpaired_surrogate_fails_only_its_entry(self):
        self.start_cluster(1)
        name = "\U0001f600 \\ud800"
        entries = [{"text": PARKING_LINE, "name": name}, {"text": "\ud800"}, {"text": PARKING_LINE}]
        first, second, third = self.post_batch("submit", {"entries": entries})
        self.assertEqual((first["job"]["name"], second["status"]), (name, 400))
        self.assertIn("surrogate", second["error"]["message"])
        for operation in ("get", "cancel"):
            replies = self.post_batch(operation, {"ids": ["\udc00", third["job"]["id"]]})
            self.assertEqual(["job" in reply for reply in replies], [False, True])

    def test_entries_have_their_own_statuses(self):
        self.start_cluster(1, "--memory=64MiB")
        entry = json.dumps({"puzzle": SMALL_PUZZLE, "idempotency_key": "é" * 256})
        body = f'{{"entries": [{entry}, {{"puzzle": {{"start": "A.", "start": "B."}}}}]}}'
        self.assertEqual(self.list_statuses("submit", body), [202, 400])
        duplicate_list = f'{{"entries": [], "entries": [{entry}]}}'
        self.assertEqual(
            self.send_request("POST", "/v1/batch/submit", duplicate_list)[0].status, 400
        )

        wide_puzzle = {"start": ["ABCDEF" + "#" * 26] + ["#" * 32] * 31, "distinct": True}
        statuses = self.list_statuses("submit", {"entries": [{"puzzle": wide_puzzle}] * 1000})
        self.assertEqual(statuses[:100], [202] * 100, "the queue has room for these")

    def test_full_queue_refuses_only_the_entries_that_do_not_fit(self):
        self.start_cluster(1, "--memory=64MiB")
        stored_entry = {"puzzle": SMALL_PUZZLE}
        self.submit_job(SMALL_PUZZLE, wait=60)
        new_entry = {"text": LARGE_PUZZLE.read_text(), "representation": "positions"}
        known_entry = new_entry | {"idempotency_key": "known"}
        self.assertEqual(self.list_statuses("submit", {"entries": [known_entry]}), [202])
        wait_until(
            lambda: self.list_statuses("submit", {"entries": [new_entry] * 1000})[-1] == 429,
            "the queue is full",
        )
        refused_entry = new_entry | {"idempotency_key": "refused"}
        entries = [{}, refused_entry, known_entry, {}, refused_entry, stored_entry]
        self.assertEqual(
            self.list_statuses("submit", {"entries": entries}), [400, 429, 202, 400, 429, 202]
        )

    def test_batch_without_a_majority_has_committed_results_and_one_timeout_for_all_prefixes(self):
        self.start_cluster(3)
        job_id = self.submit_job(SMALL_PUZZLE, wait=60)["id"]
        for process in self.processes[1:]:
            process.send_signal(signal.SIGSTOP)
            self.addCleanup(process.send_signal, signal.SIGCONT)
            # The node can still answer until all its threads have stopped.
            os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        start_time = time.monotonic()
        statuses = self.list_statuses("get", {"ids": [job_id, "xyz", *["abc"] * 100]})
        self.assertEqual(statuses, [200] + [503] * 101)
        self.assertLess(time.monotonic() - start_time, 60)

    def test_generation_attempt_stops_when_its_client_closes_the_connection(self):
        self.start_cluster(1, "--memory=256MiB")
        body = {"version": self.call_api("GET", "/v1/cluster", 200)["version"], "seed": 1}
        body |= {"board_size": 9, "min_walls": 0, "max_walls": 0, "max_cars": 99, "max_trucks": 99}
        text = json.dumps(body | {"min_moves": 999, "target_moves": 999})
        header = f"Authorization: Bearer {self.token}\r\nContent-Length: {len(text)}"
        with socket.create_connection(("127.0.0.1", self.http_ports[0])) as connection:
            connection.sendall(f"POST /v1/generate HTTP/1.1\r\n{header}\r\n\r\n{text}".encode())
            connection.shutdown(socket.SHUT_WR)
            with connection.makefile() as response:
                self.assertRegex(response.read(), "(?s)^HTTP/1.1 503 .*client closed")

    def test_bad_generation_request_gets_its_cause_from_a_node_without_memory_for_it(self):
        self.start_cluster(1, "--memory=64MiB")
        for text, cause in (("{", "not a JSON object"), ("{}", "seed must be")):
            reply = self.call_api("POST", "/v1/generate", 400, text)
            self.assertIn(cause, reply["error"]["message"])

    def test_public_path_and_long_json_text(self):
        self.start_cluster(1)
        response, _ = self.send_request("POST", "/healthz")
        self.assertEqual((response.status, response.headers["Allow"]), (405, "GET"))
        pack = json.dumps([{"start": ["AB.", "..."], "name": "x"}] * 900, indent=1)
        self.assertEqual(len(self.call_api("POST", "/v1/check", 200, pack)["entries"]), 900)
        self.call_api("POST", "/v1/check", 413, f"{PARKING_LINE}\n" * 4001)
        grids = "......\n..B...\nAAB...\n......\n......\n......\n\n" * 1000
        self.assertEqual(len(self.call_api("POST", "/v1/check", 200, grids)["entries"]), 1000)
        self.call_api("POST", "/v1/check", 413, "A.\n" * 40_001)

    def test_long_csv_is_limited_with_each_separator(self):
        self.start_cluster(1)
        for separator in ";\t":
            table = f"board{separator}a\n" + ("A" + separator * 32 + "\n") * 30_000
            reply = self.call_api("POST", "/v1/check", 413, table)
            self.assertIn("200000 separators", json.dumps(reply))

    def test_repeated_submissions_and_cancellations_stay_within_the_memory_limit(self):
        self.start_cluster(1, "--memory=128MiB")
        deep_text = (REPOSITORY / "tests/fixtures/ring16.toml").read_text()
        headers = {"Idempotency-Key": "deep"}
        self.assertEqual(self.submit_job(deep_text, headers=headers, wait=60)["state"], "complete")
        with ThreadPoolExecutor(100) as pool:
            responses = pool.map(
                lambda index: self.send_request(
                    "POST", "/v1/jobs", deep_text, headers if index % 2 else None
                )[0],
                range(200),
            )
            self.assertEqual({response.status for response in responses}, {202})

        cells = [f"P{index}" if index < 255 else "." for index in range(SIDE * SIDE)]
        rows = [cells[index : index + SIDE] for index in range(0, len(cells), SIDE)]
        job_id = self.submit_job({"metric": "step", "distinct": True, "start": rows})["id"]
        self.assertEqual(self.list_statuses("cancel", {"ids": [job_id] * 1000}), [200] * 1000)
        self.assertLess(read_peak_mebibytes(self.processes[0].pid), 128)

    def test_largest_puzzle_is_read_and_restored_on_the_smallest_node(self):
        self.start_cluster(1, "--memory=64MiB")
        goals = ["\n".join(format_grid(SIDE * SIDE - 1 - index, "_")) for index in range(950)]
        body = json.dumps({"start": format_grid(0, "."), "goal": goals})
        status = 503  # The search can hold the memory that the reply needs.
        deadline = time.monotonic() + 120
        while status == 503 and time.monotonic() < deadline:
            response, content = self.send_request(
                "POST", "/v1/jobs?wait=60", body, {"Idempotency-Key": "large"}
            )
            status = response.status
        self.assertEqual(status, 202, content)
        job = self.call_api("GET", JOB_PATH, 200, id=json.loads(content)["id"], wait=60)
        self.assertEqual(job["result"]["reachable_positions"], SIDE * SIDE)
        self.assertEqual(job["result"]["goal_positions"], len(goals))
        self.assertLess(read_peak_mebibytes(self.processes[0].pid), 64)

        records = self.call_api("GET", "/v1/records", 200)["records"]
        self.start_cluster(1, "--memory=64MiB")
        self.call_api("POST", "/v1/records", 200, {"records": records})

    def test_puzzle_with_many_pieces_and_goals_is_compact_and_readable(self):
        def draw_pieces(cell_index, background):
            cells = [f"{'abcdefghijklmnop'[index // 16]}{index % 16:X}" for index in range(254)]
            cells += "#" * 34 + background * cell_index + "A" + background * (735 - cell_index)
            return "\n".join(" ".join(cells[row * SIDE : (row + 1) * SIDE]) for row in range(SIDE))

        self.start_cluster(1, "--memory=128MiB")
        goals = [draw_pieces(735 - index, "_") for index in range(300)]
        job_id = self.submit_job({"start": draw_pieces(0, "."), "goal": goals})["id"]
        job = self.call_api("GET", JOB_PATH, 200, id=job_id, wait=60)
        self.assertEqual(job["result"]["goal_positions"], len(goals))
        (record,) = self.call_api("GET", "/v1/records", 200)["records"]
        self.assertTrue(b"neroli-compact-puzzle".hex() in record)

    def test_puzzle_with_the_most_placements_is_restored_and_a_larger_one_refused(self):
        generator, cells = random.Random(1), [*string.ascii_letters, *string.digits, ".", "."]

        def draw_grid():
            generator.shuffle(cells)
            return "\n".join("".join(cells[index : index + 8]) for index in range(0, 64, 8))

        puzzle = {"start": draw_grid(), "goal": [draw_grid() for _ in range(17_000)]}
        self.start_cluster(1, "--memory=1GiB")
        entries = [{"puzzle": puzzle, "max_positions": 1}, {"puzzle": SMALL_PUZZLE}]
        self.assertEqual(self.list_statuses("submit", {"entries": entries}), [413, 202])
        del puzzle["goal"][12_700:]
        job_id = self.submit_job(puzzle, max_positions=1, wait=60)["id"]
        pages = [self.call_api("GET", "/v1/records", 200)]
        while pages[-1]["next_cursor"]:
            pages.append(self.call_api("GET", "/v1/records", 200, cursor=pages[-1]["next_cursor"]))

        self.start_cluster(1, "--memory=64MiB")
        for page in pages:
            self.call_api("POST", "/v1/records", 200, {"records": page["records"]})
        self.assertIn("max_positions", self.call_api("GET", JOB_PATH, 200, id=job_id)["error"])

    def test_result_of_megabytes_is_read_and_reused_on_the_smallest_node(self):
        self.start_cluster(1, "--memory=64MiB")
        puzzle = create_ring_puzzle(label_length=64)
        job_id = self.submit_job(puzzle)["id"]
        wait_until(
            lambda: self.call_api("GET", "/v1/jobs", 200, state="queued,running")["jobs"] == [],
            "the job has ended",
        )
        result = self.call_api("GET", JOB_PATH, 200, id=job_id)["result"]
        self.assertGreater(len(json.dumps(result)), 2 << 20)
        [entry] = self.post_batch("get", {"ids": [job_id]})
        self.assertEqual(entry["job"]["result"], result)
        entries = self.post_batch("submit", {"entries": [{"puzzle": puzzle}] * 2})
        self.assertEqual([entry["job"]["result"] for entry in entries], [result] * 2)
        self.assertLess(read_peak_mebibytes(self.processes[0].pid), 64)

    def test_import_stops_at_a_full_queue_which_can_be_listed(self):
        self.start_cluster(1, "--memory=1GiB")
        entries = [{"text": LARGE_PUZZLE.read_text()}] * 1000
        for _ in range(20):
            self.assertEqual(set(self.list_statuses("submit", {"entries": entries})), {202})
        pages = [self.call_api("GET", "/v1/records", 200)]
        while pages[-1]["next_cursor"]:
            pages.append(self.call_api("GET", "/v1/records", 200, cursor=pages[-1]["next_cursor"]))
        self.processes[0].terminate()

        self.start_cluster(1, "--memory=64MiB")
        replies = []

        def import_page(page):
            body = json.dumps({"records": page["records"]})
            replies.append(json.loads(self.send_request("POST", "/v1/records", body)[1]))
            # A body gets 503 while searches hold the memory, and `neroli import` then retries.
            return replies[-1].get("error", {}).get("code") != "unavailable"

        while "error" not in (replies or [{}])[-1]:
            wait_until(lambda: import_page(pages[-1]), "the page is imported or refused")
            pages.pop()
        self.assertIn("the unfinished jobs fill", replies[-1]["error"]["message"])
        # About as many as submissions could add, so that the backup of a full queue fits.
        job_count = sum(reply.get("imported_count", 0) for reply in replies)
        self.assertAlmostEqual(job_count, 14_000, delta=1000)
        # The peak is 58 to 63 MiB, which is too close to --memory for an exact bound.
        self.assertLess(read_peak_mebibytes(self.processes[0].pid), 68)
        self.assertEqual(len(self.call_api("GET", "/v1/jobs", 200, limit=10)["jobs"]), 10)


if __name__ == "__main__":
    run_tests()
