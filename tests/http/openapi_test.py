"""Checks the replies of a real cluster against docs/openapi.yaml."""

import hashlib
import re
import signal
import statistics
from xml.etree import ElementTree

from api_case import JOB_PATH, OPERATIONS, PARKING_LINE, SMALL_PUZZLE, UNKNOWN_ID, ClusterTestCase
from support import (
    HUARONG_DAO,
    LARGE_PUZZLE,
    run_tests,
    wait_until,
)


class OpenApiTest(ClusterTestCase):
    def setUp(self):
        self.start_cluster(3)

    def test_every_operation_but_healthz_needs_the_token(self):
        for method, path in OPERATIONS:
            status = 200 if path == "/healthz" else 401
            parameters = {name: "start" for name in ("id", "image") if f"{{{name}}}" in path}
            for value in ("", self.token, f"Bearer {self.token[:-1]}x", f"Bearer {self.token}x"):
                self.call_api(method, path, status, headers={"Authorization": value}, **parameters)
        for value, expected_text in ((self.token, "`Authorization: Bearer"), ("Bearer x", "wrong")):
            reply = self.call_api("GET", "/v1/cluster", 401, headers={"Authorization": value})
            self.assertIn(expected_text, reply["error"]["message"])
        response, _ = self.send_request("GET", "/", headers={"Authorization": ""})
        self.assertIn("default-src 'self'", response.headers["Content-Security-Policy"])

    def test_complete_job(self):
        puzzle = HUARONG_DAO.read_text()
        headers = {"Content-Type": "application/toml", "Idempotency-Key": "key"}
        accepted = self.submit_job(puzzle, headers=headers, hardest_start="true")
        job = self.submit_job(puzzle, headers=headers, hardest_start="true", node=1, wait=60)
        self.assertEqual(job["id"], accepted["id"])
        self.assertEqual(job["result"]["optimal_moves"], 81)
        self.assertEqual(job["hardest_start"]["optimal_moves"], 93)
        self.assertEqual(len(job["card_notation"]), 81)
        self.assertFalse(job["from_stored_result"])
        self.assertEqual(self.call_api("GET", JOB_PATH, 200, id=job["id"], node=2), job)
        self.assertEqual(self.call_api("POST", JOB_PATH + "/cancel", 200, id=job["id"]), job)
        resolved = self.call_api("GET", JOB_PATH + "/puzzle", 200, id=job["id"])
        self.assertEqual(len(resolved["pieces"]), 10)
        for image in ("start", "solution", "histogram"):
            svg = self.call_api("GET", JOB_PATH + "/{image}.svg", 200, id=job["id"], image=image)
            self.assertTrue(ElementTree.fromstring(svg).tag.endswith("svg"))

    def test_rule_keys_and_moves_of_several_pieces(self):
        text = """
            start = ["Ab..", "...."]
            goal = ["..Ab", "...."]
            thin_walls = ["DD..", "R..."]
            stops.A = ["+.+.", "++++"]
        """
        job = self.submit_job(text, metric="push", wait=60)
        self.assertEqual(job["result"]["solution"], [{"piece": "A", "with": ["b"], "path": "RR"}])
        self.assertEqual(job["card_notation"], ["A+b:R2"])
        resolved = self.call_api("GET", JOB_PATH + "/puzzle", 200, id=job["id"])
        self.assertEqual(
            (resolved["right_thin_walls"], resolved["bottom_thin_walls"]), ([4], [0, 1])
        )
        self.assertEqual(
            [piece.get("stops") for piece in resolved["pieces"]], [[0, 2, 4, 5, 6, 7], None]
        )

    def test_submission_options(self):
        name = '<b> "é" + v1.2/3'
        first = self.submit_job(PARKING_LINE, format="fogleman", name=name, wait=60)
        self.assertEqual(first["result"]["optimal_moves"], 60)
        repeated = self.submit_job(PARKING_LINE, wait=60)
        self.assertEqual(repeated["source_job_id"], first["id"])
        self.assertFalse(self.submit_job(PARKING_LINE, force=1, wait=60)["from_stored_result"])
        stepwise = self.submit_job(SMALL_PUZZLE, metric="step", name=name, wait=60)
        self.assertEqual((stepwise["metric"], stepwise["name"]), ("step", name))
        failed = self.submit_job(LARGE_PUZZLE.read_text(), max_positions=100, wait=60)
        self.assertEqual(failed["state"], "failed")
        self.assertIn("max_positions", failed["error"])

    def test_read_options_resolve_ambiguous_text(self):
        car_list = "car,orientation,col,row,length\nX,H,1,1,2\n"
        self.call_api("POST", "/v1/jobs", 400, car_list)
        job = self.submit_job(car_list, board_size=5, wait=60)
        self.assertEqual(job["result"]["reachable_positions"], 4)
        grid = "TT.\n.BB\n"
        self.assertEqual(self.submit_job(grid, kind="sliding")["kind"], "sliding")
        entries = [{"text": grid, "target": "B"}, {"text": car_list, "board_size": 4}]
        reply = self.call_api("POST", "/v1/batch/submit", 200, {"entries": entries}, wait=60)
        moves = [entry["job"]["result"]["optimal_moves"] for entry in reply["entries"]]
        self.assertEqual(moves, [0, 1])

    def test_puzzle_errors_have_a_text_position_and_candidates(self):
        error = self.call_api("POST", "/v1/jobs", 400, "\n|...|\n|AA?|\n|...|\n")["error"]
        self.assertEqual((error["text_line"], error["text_column"]), (3, 4))
        error = self.call_api("POST", "/v1/jobs", 400, "AA.\nrr.\n...\n")["error"]
        self.assertEqual((error["option"], error["candidates"]), ("target", ["r", "A"]))

    def test_default_name_does_not_alter_a_given_name(self):
        self.assertEqual(self.submit_job(SMALL_PUZZLE | {"name": "a_b"}, name="a/b")["name"], "a_b")

    def test_running_job_has_progress_and_no_result(self):
        job_id = self.submit_job(LARGE_PUZZLE.read_text())["id"]
        wait_until(
            lambda: "progress" in self.call_api("GET", JOB_PATH, 200, id=job_id),
            "the job has progress",
        )
        self.assertNotIn("result", self.call_api("GET", JOB_PATH, 200, id=job_id, wait=0.1, node=1))
        self.call_api("GET", JOB_PATH + "/{image}.svg", 409, id=job_id, image="histogram")
        cancelled = self.call_api("POST", JOB_PATH + "/cancel", 200, id=job_id, node=2)
        self.assertEqual(cancelled["state"], "cancelled")

    def test_metrics_show_a_search_and_its_recovery(self):
        def read_metric(name, node):
            text = self.call_api("GET", "/metrics", 200, node=node)
            return int(re.search(f"^neroli_search_{name} (.*)", text, re.MULTILINE)[1])

        self.submit_job(LARGE_PUZZLE.read_text())
        for name in ("depth", "thread_speed", "expanded_positions_total"):
            wait_until(lambda name=name: read_metric(name, node=2), f"{name} is nonzero")
        self.processes[2].send_signal(signal.SIGINT)  # It hands nothing over.
        wait_until(lambda: read_metric("recoveries_total", node=0), "a recovery is counted")

    def test_bad_requests(self):
        error = self.call_api("POST", "/v1/jobs", 400, {"start": "AB\nA?"})["error"]
        self.assertEqual((error["key"], error["row"], error["column"]), ("start", 2, 2))
        for body in ("", "{", b"\xff\xfe", "[" * 100_000, f"{PARKING_LINE}\n{PARKING_LINE}"):
            self.call_api("POST", "/v1/jobs", 400, body)
        for name, value in (
            ("max_positions", -1),
            ("force", "yes"),
            ("wait", "nan"),
            ("metric", "x"),
        ):
            error = self.call_api("POST", "/v1/jobs", 400, SMALL_PUZZLE, **{name: value})["error"]
            self.assertIn(name, error["message"])
        self.call_api("POST", "/v1/jobs", 400, SMALL_PUZZLE, headers={"Idempotency-Key": ""})
        self.call_api("POST", "/v1/jobs", 413, " " * (2**20 + 1))
        self.call_api("POST", "/v1/check", 413, "x\n" * 500_000)
        self.call_api("POST", "/v1/batch/submit", 413, {"entries": [{}] * 500_000})
        self.call_api("POST", "/v1/batch/get", 413, {"ids": [UNKNOWN_ID] * 1001})
        self.call_api("POST", "/v1/batch/get", 400, {"ids": [1]})
        self.call_api("POST", "/v1/records", 400, {"records": ["garbage"]})
        self.call_api("GET", "/v1/jobs", 400, cursor="garbage")
        for job_id in (UNKNOWN_ID, "malformed"):
            self.call_api("GET", JOB_PATH, 404, id=job_id, wait=60)
        self.assertEqual(self.send_request("GET", "/v1/jobs?limt=1")[0].status, 400)
        self.assertEqual(self.send_request("GET", "/v1/unknown")[0].status, 404)
        self.assertEqual(self.send_request("DELETE", "/v1/jobs")[0].headers["Allow"], "POST, GET")
        self.assertEqual(self.call_api("GET", "/v1/jobs", 200)["jobs"], [])

    def test_bad_batch_entry_does_not_affect_the_others(self):
        entries = [
            {"puzzle": SMALL_PUZZLE, "name": "first"},
            {"puzzle": {"start": "?"}},
            {"puzzle": SMALL_PUZZLE, "max_positions": -1},
            7,
            {"text": PARKING_LINE, "idempotency_key": "key"},
        ]
        reply = self.call_api("POST", "/v1/batch/submit", 200, {"entries": entries})["entries"]
        self.assertEqual([entry["status"] for entry in reply], [202, 400, 400, 400, 202])
        ids = [reply[4]["job"]["id"], UNKNOWN_ID, reply[0]["job"]["id"]]
        reply = self.call_api("POST", "/v1/batch/get", 200, {"ids": ids}, wait=60, node=1)[
            "entries"
        ]
        self.assertEqual([entry["status"] for entry in reply], [200, 404, 200])
        self.assertEqual(reply[0]["job"]["result"]["optimal_moves"], 60)
        self.assertEqual(reply[2]["job"]["name"], "first")
        self.assertEqual(self.call_api("POST", "/v1/batch/get", 200, {"ids": []})["entries"], [])

    def test_pack_in_one_batch_entry_is_told_to_split(self):
        entries = [{"text": f"{PARKING_LINE}\n{PARKING_LINE}"}]
        (entry,) = self.call_api("POST", "/v1/batch/submit", 200, {"entries": entries})["entries"]
        self.assertIn("its own entry", entry["error"]["message"])

    def test_check_reads_a_pack_and_submits_nothing(self):
        pack = f"{PARKING_LINE}\n{PARKING_LINE[1:]}\n"
        valid, invalid = self.call_api("POST", "/v1/check", 200, pack, format="fogleman")["entries"]
        self.assertEqual((invalid["line"], invalid["error"]["code"]), (2, "invalid_puzzle"))
        self.assertEqual(valid["puzzle"]["walls"], [3])
        self.assertEqual(self.call_api("GET", "/v1/jobs", 200)["jobs"], [])
        job = self.submit_job(valid["puzzle"]["native"], wait=60)
        self.assertEqual(job["result"]["optimal_moves"], 60)

    def test_check_names_the_option_that_confirms_a_row(self):
        rows = ["easy", ".bb.", ".bb.", "cc.d"]
        (entry,) = self.call_api("POST", "/v1/check", 200, "\n".join(rows))["entries"]
        error = entry["error"]
        self.assertEqual((error["option"], error["candidates"]), ("format", ["grid"]))
        (entry,) = self.call_api("POST", "/v1/check", 200, "\n".join(rows), format="grid")[
            "entries"
        ]
        self.assertEqual(entry["puzzle"]["row_count"], len(rows))

    def test_check_estimates_the_size_only_on_request(self):
        (plain,) = self.call_api("POST", "/v1/check", 200, SMALL_PUZZLE)["entries"]
        (entry,) = self.call_api("POST", "/v1/check", 200, SMALL_PUZZLE, estimate="true")["entries"]
        job = self.submit_job(SMALL_PUZZLE, wait=60, analyze="true")
        self.assertNotIn("estimated_positions", plain["puzzle"])
        expected_count = job["result"]["reachable_positions"]
        self.assertEqual(entry["puzzle"]["estimated_positions"], expected_count)
        self.assertIn("component_id", job["analysis"])

    def test_exported_jobs_are_listed_by_another_cluster(self):
        jobs = [self.submit_job(SMALL_PUZZLE, wait=60) for _ in range(3)]
        records = self.call_api("GET", "/v1/records", 200)["records"]
        self.start_cluster(1)
        reply = self.call_api("POST", "/v1/records", 200, {"records": records})
        self.assertEqual(reply["imported_count"], 3)
        first_page = self.call_api("GET", "/v1/jobs", 200, limit=2)
        last_page = self.call_api("GET", "/v1/jobs", 200, cursor=first_page["next_cursor"])
        self.assertIsNone(last_page["next_cursor"])
        self.assertEqual(
            [(job["id"], job["result"]) for job in first_page["jobs"] + last_page["jobs"]],
            [(job["id"], job["result"]) for job in reversed(jobs)],
        )

    def test_import_refuses_an_invalid_record_with_a_valid_checksum(self):
        self.submit_job(SMALL_PUZZLE, wait=60)
        valid_line = self.call_api("GET", "/v1/records", 200)["records"][0]
        valid_record = bytes.fromhex(valid_line.split(":")[2])
        self.start_cluster(1)
        for old, new, cause in (
            (b"sliding", b"xxxxxxx", "kind"),
            (b" piece ", b" slide ", "moves"),
        ):
            record = valid_record.replace(old, new)
            line = f"neroli-record-1:{hashlib.sha256(record).hexdigest()[:16]}:{record.hex()}"
            reply = self.call_api("POST", "/v1/records", 400, {"records": [valid_line, line]})
            self.assertRegex(reply["error"]["message"], f"record of job .* is invalid.*{cause}")
        self.assertEqual(self.call_api("GET", "/v1/jobs", 200)["jobs"], [])

    def test_deleted_job_gets_410_on_every_route(self):
        headers = {"Idempotency-Key": "key"}
        job_id = self.submit_job(SMALL_PUZZLE, headers=headers, wait=60)["id"]
        deleted_job = {"id": job_id, "state": "deleted"}
        confirmation = {"unconfirmed_nodes": [], "unconfirmed_workers": []}
        for node, prefix in enumerate((job_id, job_id[:8])):
            reply = self.call_api("DELETE", JOB_PATH, 200, id=prefix, node=node)
            self.assertEqual(reply, deleted_job | confirmation)
        self.call_api("DELETE", JOB_PATH, 404, id=UNKNOWN_ID)
        reply = self.call_api("POST", "/v1/batch/delete", 200, {"ids": [UNKNOWN_ID, job_id]})
        self.assertEqual([entry.get("job") for entry in reply["entries"]], [None, deleted_job])
        reply = self.call_api("POST", "/v1/batch/delete", 200, {"ids": []})
        self.assertEqual(reply, confirmation | {"entries": []})

        self.call_api("POST", "/v1/jobs", 410, SMALL_PUZZLE, headers, node=2, wait=60)
        self.call_api("GET", JOB_PATH, 410, id=job_id, wait=60)
        self.call_api("POST", JOB_PATH + "/cancel", 410, id=job_id)
        self.call_api("GET", JOB_PATH + "/puzzle", 410, id=job_id)
        for image in ("start", "solution", "histogram"):
            self.call_api("GET", JOB_PATH + "/{image}.svg", 410, id=job_id, image=image)
        submission = {"entries": [{"puzzle": SMALL_PUZZLE, "idempotency_key": "key"}]}
        ids = {"ids": [job_id]}
        for operation, body in (("submit", submission), ("get", ids), ("cancel", ids)):
            [entry] = self.call_api("POST", f"/v1/batch/{operation}", 200, body)["entries"]
            self.assertEqual((entry["status"], entry["error"]["code"]), (410, "deleted"))
        records = self.call_api("GET", "/v1/records", 200)["records"]
        reply = self.call_api("POST", "/v1/records", 200, {"records": records})
        self.assertEqual(reply, {"imported_count": 0, "deleted_count": 1})

    def test_id_prefix_must_be_unique(self):
        entries = [{"puzzle": SMALL_PUZZLE, "tag": "pack"}] * 17
        reply = self.call_api("POST", "/v1/batch/submit", 200, {"entries": entries}, wait=60)
        ids = [entry["job"]["id"] for entry in reply["entries"]]
        shared_digit = statistics.mode(job_id[0] for job_id in ids)
        self.call_api("GET", JOB_PATH, 400, id=shared_digit)
        self.call_api("GET", JOB_PATH + "/puzzle", 200, id=ids[0][:63])
        prefixes = [ids[0][:15], shared_digit, "0" * 20, "f" * 20, "x", ""]
        for path in ("/v1/batch/get", "/v1/batch/cancel"):
            reply = self.call_api("POST", path, 200, {"ids": prefixes})["entries"]
            self.assertEqual([entry["status"] for entry in reply], [200, 400, 404, 404, 404, 404])
        page = self.call_api("GET", "/v1/jobs", 200, tag="pack", state="complete", order="asc")
        self.assertEqual([job["id"] for job in page["jobs"]], ids)
        self.call_api("GET", "/v1/jobs", 400, state="done")

    def test_counts_are_exact_up_to_their_limit(self):
        for count in (2**53 + 1, 2**63 - 1):
            job = self.submit_job(SMALL_PUZZLE, max_positions=count, wait=60)
            self.assertEqual(job["max_positions"], count)
        self.call_api("POST", "/v1/jobs", 400, SMALL_PUZZLE, max_positions=2**63)
        counts = (2**53 + 1, 1e9, 2**63, 2**64 + 1, 2.0**60, 0.5)
        entries = [{"puzzle": SMALL_PUZZLE, "max_positions": count} for count in counts]
        reply = self.call_api("POST", "/v1/batch/submit", 200, {"entries": entries})["entries"]
        self.assertEqual([entry["status"] for entry in reply], [202, 202, 400, 400, 400, 400])
        self.assertEqual(reply[0]["job"]["max_positions"], counts[0])

    def test_recovery_takes_a_minority_of_the_node_ids(self):
        reply = self.call_api("POST", "/v1/cluster/recover", 200, {"without": [2, 2]})
        self.assertEqual(reply, {"without": [2]})
        self.call_api("POST", "/v1/cluster/recover", 200, {"without": [], "bootstrap": True})
        self.call_api("POST", "/v1/cluster/recover", 400, {"without": [], "bootstrap": 1})
        for node_ids in ([3], [-1], ["1"], [2**32], [1, 2], 1):
            self.call_api("POST", "/v1/cluster/recover", 400, {"without": node_ids})

    def test_generation_attempt_depends_only_on_its_body(self):
        body = {"version": self.call_api("GET", "/v1/cluster", 200)["version"], "seed": 1}
        body |= {"board_size": 5, "min_walls": 1, "max_walls": 1, "max_cars": 9, "max_trucks": 2}
        body |= {"min_moves": 5, "target_moves": 5}
        reply = self.call_api("POST", "/v1/generate", 200, body)
        self.assertEqual([card["optimal_moves"] for card in reply["cards"]], [5])
        self.assertEqual(self.call_api("POST", "/v1/generate", 200, body, node=1), reply)
        self.call_api("POST", "/v1/generate", 503, body | {"version": "0.0.1"})
        for change in (
            {"board_size": 10},
            {"min_walls": 21, "max_walls": 21},
            {"max_walls": 0},
            {"max_cars": 0},
            {"min_moves": 0},
            {"target_moves": 4},
            {"seed": -1},
            {"design": "AA", "max_positions": 1},
        ):
            self.call_api("POST", "/v1/generate", 400, body | change)
        for text in ("", "{", "[]", "[" * 100_000):
            self.call_api("POST", "/v1/generate", 400, text)

    def test_minority_accepts_nothing(self):
        self.assertEqual(len(self.call_api("GET", "/v1/cluster", 200)["nodes"]), 3)
        for process in self.processes[1:]:
            self.stop_node(process)
        wait_until(lambda: self.get_health_status(0) == 503, "node 0 is unhealthy")
        self.call_api("GET", "/healthz", 503)
        self.call_api("POST", "/v1/jobs", 503, SMALL_PUZZLE)
        self.call_api("GET", JOB_PATH, 503, id=UNKNOWN_ID)
        self.assertFalse(self.call_api("GET", "/v1/cluster", 200)["is_healthy"])
        self.assertIn("\nneroli_healthy 0\n", self.call_api("GET", "/metrics", 200))


if __name__ == "__main__":
    run_tests()
