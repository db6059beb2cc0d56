"""Every route against every role, and what one designer can learn about another's jobs."""

import contextlib
import json
import re
import time

from api_case import JOB_PATH, OPERATIONS, PARKING_LINE, SMALL_PUZZLE, UNKNOWN_ID, ClusterTestCase
from support import LARGE_PUZZLE, REPOSITORY, run_tests, wait_until

ROLES = {"rita": "reader", "alice": "designer", "bob": "designer", "adam": "admin"}
TOKENS = {name: name.ljust(32, "0") for name in ROLES}
LOT_ATTEMPT = {"seed": 1, "board_size": 4, "min_walls": 0, "max_walls": 0, "max_cars": 2}
LOT_ATTEMPT |= {"max_trucks": 0, "min_moves": 1, "target_moves": 1}
JOB_IDS = {"ids": ["JOB_ID"]}

# The body of each route, and the status for each of ROLES. The job in a request is alice's.
ROUTES = {
    "POST /v1/jobs": (SMALL_PUZZLE, 403, 202, 202, 202),
    "GET /v1/jobs": (None, 200, 200, 200, 200),
    "GET /v1/jobs/{id}": (None, 200, 200, 404, 200),
    "DELETE /v1/jobs/{id}": (None, 403, 200, 404, 200),
    "POST /v1/jobs/{id}/cancel": (None, 403, 200, 404, 200),
    "GET /v1/jobs/{id}/puzzle": (None, 200, 200, 404, 200),
    "GET /v1/jobs/{id}/start.svg": (None, 200, 200, 404, 200),
    "GET /v1/jobs/{id}/solution.svg": (None, 200, 200, 404, 200),
    "GET /v1/jobs/{id}/histogram.svg": (None, 200, 200, 404, 200),
    "POST /v1/batch/submit": ({"entries": [{"puzzle": SMALL_PUZZLE}]}, 403, 200, 200, 200),
    "POST /v1/batch/get": (JOB_IDS, 200, 200, 200, 200),
    "POST /v1/batch/cancel": (JOB_IDS, 403, 200, 200, 200),
    "POST /v1/batch/delete": (JOB_IDS, 403, 200, 200, 200),
    "POST /v1/check": (SMALL_PUZZLE, 200, 200, 200, 200),
    "POST /v1/generate": (LOT_ATTEMPT | {"version": "VERSION"}, 403, 200, 200, 200),
    "GET /v1/records": (None, 200, 200, 200, 200),
    "POST /v1/records": ({"records": []}, 403, 403, 403, 200),
    "POST /v1/cluster/recover": ({"without": [2]}, 403, 403, 403, 200),
    "POST /v1/cluster/revocations": ({"token_digests": [UNKNOWN_ID]}, 403, 403, 403, 200),
    "POST /v1/cluster/forget-absent": (None, 403, 403, 403, 200),
    "GET /v1/cluster/configuration": (None, 403, 403, 403, 200),
    "POST /v1/cluster/configuration": ({"epoch": 0, "nodes": []}, 403, 403, 403, 400),
    "GET /v1/cluster": (None, 200, 200, 200, 200),
    "GET /metrics": (None, 200, 403, 403, 200),
}


class RolesTest(ClusterTestCase):
    client_tokens = "".join(f"{name} {TOKENS[name]} {role}\n" for name, role in ROLES.items())

    def setUp(self):
        self.start_cluster(3)

    @contextlib.contextmanager
    def use_token(self, name):
        main_token, self.token = self.token, TOKENS[name]
        try:
            yield
        finally:
            self.token = main_token

    def submit_as(self, name, /, puzzle=PARKING_LINE, **options):
        with self.use_token(name):
            return self.submit_job(puzzle, **{"wait": 60} | options)

    def call_route(self, name, route, job_id, version=""):
        method, path = route.format(id=job_id).split()
        body = ROUTES[route][0] and json.dumps(ROUTES[route][0])
        body = body and body.replace("JOB_ID", job_id).replace("VERSION", version)
        with self.use_token(name):
            response, content = self.send_request(method, path, body, node=1)
        return response.status, content.decode()

    def list_all_jobs(self, name, **query):
        """Returns the jobs of all pages, and the text of their cursors."""
        jobs, cursors = [], [""]
        with self.use_token(name):
            while cursors[-1] is not None:
                node = len(cursors) % len(self.processes)
                page = self.call_api("GET", "/v1/jobs", 200, node=node, cursor=cursors[-1], **query)
                jobs += page["jobs"]
                cursors.append(page["next_cursor"])
        return jobs, str(cursors)

    def test_every_route_of_the_router_and_the_document_has_a_status_for_every_role(self):
        sources = "".join(path.read_text() for path in (REPOSITORY / "src/api").glob("*.*"))
        constants = dict(re.findall(r'(k\w+Path) = "(.*)"', sources))
        router = (REPOSITORY / "src/api/router.cc").read_text()
        routes = re.findall(r'\{"([A-Z]+)",\s+"?([^",]+)', router)
        self.assertCountEqual(
            [f"{method} {constants.get(path, path)}" for method, path in routes], ROUTES
        )
        documented = {f"{method} {path}" for method, path in OPERATIONS} - {"GET /healthz"}
        self.assertEqual({re.sub(r"\w+\.svg", "{image}.svg", key) for key in ROUTES}, documented)

        version = self.call_api("GET", "/v1/cluster", 200)["version"]
        for route, (_, *statuses) in ROUTES.items():
            for name, expected_status in zip(ROLES, statuses, strict=True):
                job_id = self.submit_as("alice", name="flagship")["id"]
                with self.subTest(route=route, name=name):
                    status, text = self.call_route(name, route, job_id, version)
                    self.assertEqual(status, expected_status, text)
                    if name == "bob":
                        self.assertNotRegex(text, f"{job_id}|flagship|alice")

    def test_job_of_another_owner_gets_the_replies_of_an_unknown_id(self):
        complete_id = self.submit_as("alice")["id"]
        running_id = self.submit_as("alice", LARGE_PUZZLE.read_text(), wait=0)["id"]
        admin_id = self.submit_as("adam")["id"]
        deleted_id = self.submit_as("alice")["id"]
        with self.use_token("alice"):
            self.call_api("DELETE", JOB_PATH, 200, id=deleted_id)
            self.call_api("GET", JOB_PATH, 410, id=deleted_id[:8], node=2)
        for route, (body, *_) in ROUTES.items():
            if "{id}" not in route and body != JOB_IDS:
                continue
            for job_id in (complete_id, running_id, admin_id, deleted_id):
                for length in (8, 64):
                    self.assertEqual(
                        self.call_route("bob", route, job_id[:length]),
                        self.call_route("bob", route, UNKNOWN_ID[:length]),
                        route,
                    )
        with self.use_token("bob"):
            start_time = time.monotonic()
            self.call_api("GET", JOB_PATH, 404, id=running_id, wait=60)
            self.call_api("POST", "/v1/batch/get", 200, {"ids": [running_id]}, wait=60)
            self.assertLess(time.monotonic() - start_time, 60, "a long poll has waited for the job")
        with self.use_token("alice"):
            job = self.call_api("GET", JOB_PATH, 200, id=running_id[:8])
            self.assertIn(job["state"], ("queued", "running"))
            job = self.call_api("POST", JOB_PATH + "/cancel", 200, id=running_id, node=2)
            self.assertEqual(job["state"], "cancelled")

    def test_lists_prefixes_and_exports_have_only_the_designers_jobs(self):
        entries = [{"puzzle": SMALL_PUZZLE, "tag": "pack"}] * 20
        ids = {}
        for name in ("alice", "bob", "adam"):
            with self.use_token(name):
                count = 3 if name == "bob" else 20
                body = {"entries": entries[:count]}
                reply = self.call_api("POST", "/v1/batch/submit", 200, body, wait=60)
            self.assertEqual({entry["job"]["submitted_by"] for entry in reply["entries"]}, {name})
            ids[name] = [entry["job"]["id"] for entry in reply["entries"]]
        foreign_pattern = "|".join(ids["alice"] + ids["adam"])
        for query in ({}, {"tag": "pack"}, {"state": "complete"}, {"sort": "optimal_moves"}):
            jobs, cursors = self.list_all_jobs("bob", limit=1, **query)
            self.assertCountEqual([job["id"] for job in jobs], ids["bob"])
            self.assertNotRegex(cursors, foreign_pattern)
        for name in ("rita", "adam"):
            self.assertEqual(len(self.list_all_jobs(name)[0]), 43)
        for digit in "0123456789abcdef":
            count = sum(job_id.startswith(digit) for job_id in ids["bob"])
            status, text = self.call_route("bob", "GET /v1/jobs/{id}", digit)
            self.assertEqual(status, (404, 200, 400, 400)[count])
            self.assertNotRegex(text, foreign_pattern)
        with self.use_token("bob"):
            records = self.call_api("GET", "/v1/records", 200)["records"]
        self.assertCountEqual([line.split(":")[2][4:68] for line in records], ids["bob"])

    def test_owners_share_neither_a_key_nor_a_result(self):
        headers = {"Idempotency-Key": "key"}
        jobs = {name: self.submit_as(name, headers=headers) for name in ("adam", "alice", "bob")}
        self.assertEqual(len({job["id"] for job in jobs.values()}), 3)
        for name, job in jobs.items():
            self.assertEqual((job["submitted_by"], job["from_stored_result"]), (name, False))
            self.assertEqual(self.submit_as(name, headers=headers, node=2), job)
            self.assertEqual(self.submit_as(name)["source_job_id"], job["id"])
        self.assertEqual(self.submit_job(PARKING_LINE, headers=headers), jobs["adam"])

    def test_import_keeps_the_owner(self):
        job_id = self.submit_as("alice")["id"]
        records = self.call_api("GET", "/v1/records", 200)["records"]
        self.start_cluster(1)
        self.call_api("POST", "/v1/records", 200, {"records": records})
        self.assertEqual([job["id"] for job in self.list_all_jobs("alice")[0]], [job_id])
        self.assertEqual(self.list_all_jobs("bob")[0], [])

    def test_cluster_status_names_the_token_and_hides_the_load_from_a_designer(self):
        for name, role in ROLES.items():
            with self.use_token(name):
                cluster = self.call_api("GET", "/v1/cluster", 200)
            self.assertEqual(cluster["token"], {"name": name, "role": role})
            self.assertEqual("useful_worker_count" in cluster, role != "designer")

    def test_only_the_main_token_is_served_without_a_majority(self):
        """The node cannot know whether a majority has revoked any other token."""
        job_id = self.submit_as("bob")["id"]
        for process in self.processes[1:]:
            self.stop_node(process)
        wait_until(lambda: self.get_health_status(0) == 503, "node 0 is unhealthy")
        time.sleep(1)  # The lease of a token.
        body = {"ids": [job_id, UNKNOWN_ID]}
        for name in ("bob", "adam"):
            with self.use_token(name):
                self.call_api("GET", JOB_PATH, 503, id=job_id)
                self.call_api("POST", "/v1/batch/get", 503, body)
                self.call_api("POST", "/v1/check", 503, SMALL_PUZZLE)
                self.call_api("GET", "/v1/cluster", 503)
        self.call_api("GET", JOB_PATH, 200, id=job_id)
        entries = self.call_api("POST", "/v1/batch/get", 200, body)["entries"]
        self.assertEqual([entry["status"] for entry in entries], [200, 503])


if __name__ == "__main__":
    run_tests()
