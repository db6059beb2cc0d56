"""Large results, goals and matrix blocks keep the peak RSS of a node within --memory."""

import json
import lzma
import random
import string
import time
from pathlib import Path

from api_case import JOB_PATH, ClusterTestCase
from request_isolation_test import create_ring_puzzle
from support import REPOSITORY, read_peak_mebibytes, run_tests, wait_until

LABELS = [first + second for first in "abcdefghij" for second in string.ascii_uppercase][:254]
# A lot with about 30 billion positions.
LARGE_LOT = """
kind = "parking"
target = "A"
start = [
  "TPdXFFFLL", "TPdXE..cc", "bUU.EVeDG", "bBBBRVeDG", "AAH.R..D.",
  "YYH.MM.Q.", "OW.CCNaQI", "OWJZZNaQI", "..JSSKK..",
]
"""


def format_full_grid(piece_index):
    cells = LABELS + ["#"] * 34 + ["."] * piece_index + ["A"] + ["."] * (63 - piece_index)
    rows = (" ".join(cells[index : index + 32]) for index in range(0, len(cells), 32))
    return '"""\n' + "\n".join(rows) + '"""'


class PeakMemoryTest(ClusterTestCase):
    def send_json_request(self, method, target, body=None):
        """Omits the schema validation of call_api, which takes seconds for a large reply."""
        response, content = self.send_request(method, target, body)
        self.assertIn(response.status, (200, 202), content[:1000])
        return json.loads(content)

    def measure_growth_mebibytes(self, target):
        """Returns how far the peak RSS during a GET exceeds the RSS before it."""
        process_id = self.processes[0].pid
        Path(f"/proc/{process_id}/clear_refs").write_text("5")  # Sets the peak to the current RSS.
        initial_mebibytes = read_peak_mebibytes(process_id)
        self.send_json_request("GET", target)
        return read_peak_mebibytes(process_id) - initial_mebibytes

    def test_pack_of_large_puzzles_is_read_one_at_a_time(self):
        self.start_cluster(1, "--memory=64MiB")
        tiles = [".", *map(str, range(1, 144))]
        grid = "".join(" ".join(tiles[index : index + 12]) + "\n" for index in range(0, 144, 12))
        pack = "\n".join([grid] * 1000)
        self.send_request("POST", "/v1/check", pack)  # Its reply would take 46 MiB.
        entries = self.send_json_request("POST", "/v1/check", "\n".join([grid] * 300))["entries"]
        self.assertEqual(sum("puzzle" in entry for entry in entries), 300)
        response, content = self.send_request("POST", "/v1/jobs", pack + "\n" + pack)
        self.assertEqual(response.status, 400)
        self.assertIn(b"found 2000", content)
        self.assertLess(read_peak_mebibytes(self.processes[0].pid), 64)

    def test_long_solution_fits_beside_a_search(self):
        self.start_cluster(1, "--memory=64MiB", thread_count=2)
        text = json.dumps(create_ring_puzzle(label_length=64))
        job = self.send_json_request("POST", "/v1/jobs?wait=60", text)
        job = self.send_json_request("GET", f"/v1/jobs/{job['id']}?wait=60")
        self.assertEqual(len(job["card_notation"]), 30_382)
        search_path = REPOSITORY / "workloads/sliding-step-2g.toml"
        search_id = self.submit_job(search_path.read_text())["id"]

        def has_filled_memory():
            progress = self.call_api("GET", JOB_PATH, 200, id=search_id).get("progress", {})
            return progress.get("positions_so_far", 0) > 10_000_000

        wait_until(has_filled_memory, "the search has filled the memory")
        for _ in range(3):
            self.send_json_request("GET", f"/v1/jobs/{job['id']}")
            self.send_json_request("GET", "/v1/jobs?state=complete")
            self.send_json_request("GET", "/v1/records")
            self.send_json_request("POST", "/v1/batch/get", json.dumps({"ids": [job["id"]] * 2}))
            self.send_json_request("POST", "/v1/jobs", text)
        self.assertLess(read_peak_mebibytes(self.processes[0].pid), 64)

    def test_smallest_node_finds_and_returns_65_000_moves_with_the_longest_labels(self):
        self.start_cluster(1, "--memory=64MiB")
        puzzle = create_ring_puzzle(label_length=64, column_count=31, is_one_way=True)
        job = self.send_json_request("POST", "/v1/jobs", json.dumps(puzzle))
        job = self.send_json_request("GET", f"/v1/jobs/{job['id']}?wait=60")
        self.assertEqual(len(job["result"]["solution"]), 64_770)
        self.assertLess(read_peak_mebibytes(self.processes[0].pid), 64)

    def test_page_with_a_result_of_65_mebibytes_takes_few_copies(self):
        backup_path = REPOSITORY / "tests/fixtures/large-result-0.4.0.json.xz"
        records = json.loads(lzma.decompress(backup_path.read_bytes()))["records"]
        self.start_cluster(1, "--memory=2GiB")
        self.send_json_request("POST", "/v1/records", json.dumps({"records": records}))
        for target in ("/v1/jobs", "/v1/records"):
            self.assertLess(self.measure_growth_mebibytes(target), 4.5 * 65, target)

    def test_goals_with_230_000_placements(self):
        # Each goal omits one piece, so that all differ.
        goals = ", ".join(
            format_full_grid(index % 64).replace(LABELS[index // 64], ".") for index in range(900)
        )
        text = f'metric = "step"\nstart = {format_full_grid(0)}\ngoal = [{goals}]\n'
        self.start_cluster(3, "--memory=64MiB")
        job = self.call_api("GET", JOB_PATH, 200, id=self.submit_job(text)["id"], wait=60)
        self.assertEqual(job["state"], "complete")
        for process in self.processes:
            self.assertLess(read_peak_mebibytes(process.pid), 64)

    def test_goals_that_exceed_the_node_fail_their_job(self):
        generator, labels = random.Random(1), list(string.ascii_letters + "0123")

        def draw_grid():
            cells = "".join(generator.sample(labels, len(labels))) + "#" * 14 + "9."
            return "\n".join(cells[index : index + 8] for index in range(0, len(cells), 8))

        goals = [draw_grid() for _ in range(11_000)]
        self.start_cluster(3, "--memory=64MiB")
        job = self.submit_job({"metric": "step", "start": draw_grid(), "goal": goals})
        job = self.call_api("GET", JOB_PATH, 200, id=job["id"], wait=60)
        self.assertIn("memory for the goals", job["error"])
        for process in self.processes:
            self.assertLess(read_peak_mebibytes(process.pid), 64)

    def test_planned_stop_beside_90_large_jobs(self):
        self.start_cluster(3, "--memory=64MiB")
        job_ids = [self.submit_job(LARGE_LOT)["id"] for _ in range(90)]
        time.sleep(8)
        self.processes[1].terminate()
        self.assertEqual(self.processes[1].wait(), 0)
        self.assertIn(
            self.call_api("GET", JOB_PATH, 200, id=job_ids[0])["state"], ("queued", "running")
        )
        for process in self.processes[::2]:
            self.assertLess(read_peak_mebibytes(process.pid), 64)

    def solve_with_matrices(self, start, mebibytes):
        goal = [".......", "....D..", ".......", ".......", "......."]
        self.start_cluster(1, f"--memory={mebibytes}MiB")
        puzzle = {"metric": "piece", "start": start, "goal": goal}
        job = self.submit_job(puzzle, representation="matrices", wait=60)
        job = self.call_api("GET", JOB_PATH, 200, id=job["id"], wait=60)
        self.assertLess(read_peak_mebibytes(self.processes[0].pid), mebibytes)
        return job

    def test_matrix_band_that_exceeds_the_node(self):
        job = self.solve_with_matrices(["BF#....", "DG.....", "CC.....", "CA#....", "EE#...."], 64)
        self.assertIn("cannot hold the tables of one band", job["error"])

    def test_matrix_band_with_megabytes_of_successors(self):
        job = self.solve_with_matrices(["B.#....", "D......", "CC.....", "CA#....", "..#...."], 96)
        self.assertEqual(job["result"]["reachable_positions"], 208_278)


if __name__ == "__main__":
    run_tests()
