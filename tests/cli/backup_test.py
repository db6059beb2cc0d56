"""What `export` and `import` keep, refuse and reuse, and the records of release 0.4.0.

Never regenerate the fixture. Release 0.4.0 wrote its data directories, backup.json and
ended-jobs.jsonl, which is its output of `status --json`. The directories also hold the job
huge-label, whose result aborted two of the nodes. invalid-backup.json is from a cluster of release
0.3.0 that had imported backup.json, and had then completed a job with 0 positions.
LARGE_BACKUP is from a single node of release 0.4.0, and has a result of 65 MiB.
"""

import hashlib
import json
import lzma
import shutil
import tomllib

from support import (
    HUARONG_DAO,
    LARGE_PUZZLE,
    NODE_RESOURCES,
    PARKING,
    REPOSITORY,
    CommandTest,
    run_tests,
)
from upgrade_test import NONCE_PATTERN

FIXTURE = REPOSITORY / "tests" / "fixtures" / "records-0.4.0.tar.xz"
LARGE_BACKUP = FIXTURE.with_name("large-result-0.4.0.json.xz")
INVALID_JOB_ID = "e6219558d269e1fe90ec39bc0d4622dac9efb5cba3f84ce7d4e7ab9a3f5b9f8c"
SIDE = 32


def format_goal_grid(cell_index, background):
    cells = background * cell_index + "A" + background * (SIDE * SIDE - cell_index - 1)
    return "\n".join(cells[index : index + SIDE] for index in range(0, len(cells), SIDE))


class BackupTest(CommandTest):
    def use_new_cluster(self, name, node_count=1):
        self.environment["NEROLI_CONFIG"] = str(self.start_cluster(name, node_count))

    def solve_puzzle(self, path, *options):
        config = self.environment["NEROLI_CONFIG"]
        return self.run_json("solve", path, "--config", config, *options)[0]

    def unpack_fixture(self):
        shutil.unpack_archive(FIXTURE, self.directory / "old")
        lines = (self.directory / "old/ended-jobs.jsonl").read_text().splitlines()
        return list(map(json.loads, lines))

    def assert_old_jobs_present_but_not_reused(self, old_jobs):
        results = {job["id"]: job for job in self.run_json("jobs")}
        for expected in old_jobs:
            expected.get("statistics", {}).pop("timeline", None)
            actual = results[expected["id"]]
            self.assertEqual({key: actual[key] for key in expected}, expected)
        self.assertFalse(self.solve_puzzle(HUARONG_DAO, "--solution-only")["from_stored_result"])
        searched = self.solve_puzzle(HUARONG_DAO)
        self.assertFalse(searched["from_stored_result"])
        self.assertEqual(self.solve_puzzle(HUARONG_DAO)["source_job_id"], searched["id"])

    def test_queue_that_exceeds_the_memory_keeps_back_no_result(self):
        config = self.start_cluster("large", 1, ("--threads", 1, "--memory", "1GiB"))
        self.run_neroli("solve", *[PARKING] * 100, "--config", config)
        pack = [tomllib.loads(LARGE_PUZZLE.read_text())] * 1000
        for _ in range(15):
            pack_path = self.write_file("pack.json", json.dumps(pack))
            self.run_neroli("submit", pack_path, "--config", config)
        self.run_neroli("export", "backup.json", "--config", config)
        self.run_neroli("cluster", "down", "--dir", "large")
        config = self.start_cluster("small", 1, ("--threads", 1, "--memory", "64MiB"))
        self.environment["NEROLI_CONFIG"] = str(config)
        process = self.run_neroli("import", "backup.json", "--timeout", 10, expected_status=3)
        self.assertIn("memory", process.stderr)
        self.assertEqual(len(self.run_json("jobs", "--state", "complete", "--limit", 0)), 100)

    def test_export_replaces_no_file_of_a_node(self):
        self.use_new_cluster("main")
        self.solve_puzzle(PARKING)
        data_directory = self.directory / "main/node-0"
        for path in [*data_directory.iterdir(), data_directory / "positions/segment"]:
            process = self.run_neroli("export", path, expected_status=2)
            self.assertIn("is a file of the cluster or node", process.stderr)
        for path in 2 * ["backup.json", "main/backup.json", "main/node-0/jobs.db.json"]:
            self.run_neroli("export", path)

    def test_export_replaces_no_file_of_a_linked_store(self):
        self.use_new_cluster("main")
        self.solve_puzzle(PARKING)
        self.run_neroli("cluster", "down", "--dir", "main")
        link_path = self.directory / "main/node-0/jobs.db"
        link_path.symlink_to(link_path.rename(self.directory / "target"))
        self.run_neroli("cluster", "up", "--dir", "main")
        for name in ("target", "target-wal", "target-meta"):
            process = self.run_neroli("export", name, expected_status=2)
            self.assertIn("is a file of the cluster or node", process.stderr)
        self.run_neroli("export", "target.json")

    def test_backup_of_the_previous_release_imports_whole(self):
        old_jobs = self.unpack_fixture()
        self.use_new_cluster("new", 3)
        self.assertIn("Imported 10 jobs", self.run_neroli("import", "old/backup.json").stderr)
        old_backup = json.loads((self.directory / "old/backup.json").read_text())
        new_backup = json.loads(self.run_neroli("export").stdout)
        self.assertEqual(new_backup["neroli_backup"], 3)
        self.assertCountEqual(
            [line.split(":", 1)[1] for line in new_backup["records"]],
            [line.split(":", 1)[1] for line in old_backup["records"]],
        )
        # One job with solution_only and two solution records, which release 0.3.0 must refuse.
        new_lines = [line for line in new_backup["records"] if line.startswith("neroli-record-2:")]
        self.assertEqual(len(new_lines), 3)
        self.assert_old_jobs_present_but_not_reused(old_jobs)

    def test_stores_of_the_previous_release_open_with_a_result_that_is_too_large(self):
        old_jobs = self.unpack_fixture()
        self.run_neroli("cluster", "init", "--dir", "new", "--local", 3)
        config = self.directory / "new/cluster.toml"
        nonce_line = NONCE_PATTERN.search((self.directory / "old/cluster.toml").read_text())[0]
        config.write_text(NONCE_PATTERN.sub(nonce_line, config.read_text()))
        for node_id in range(3):
            shutil.move(self.directory / f"old/node-{node_id}", config.parent)
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", "new")
        self.run_neroli("cluster", "up", "--dir", "new", *NODE_RESOURCES)
        self.environment["NEROLI_CONFIG"] = str(config)

        [job] = self.run_json("jobs", "--name", "huge-label")
        [job] = self.run_json("result", job["id"], "--wait", expected_status=1)
        self.assertIn("the result is too large to store", job["error"])
        self.assert_old_jobs_present_but_not_reused(old_jobs)

    def test_import_names_an_invalid_record_and_restores_the_others(self):
        old_jobs = self.unpack_fixture()
        self.use_new_cluster("new")
        errors = self.run_neroli("import", "old/invalid-backup.json", expected_status=1).stderr
        self.assertIn(f"job {INVALID_JOB_ID} is not imported", errors)
        self.assertIn("Imported 10 jobs", errors)
        self.assertCountEqual(
            [job["id"] for job in self.run_json("jobs")], [job["id"] for job in old_jobs]
        )

    def test_import_refuses_another_result_of_a_complete_job(self):
        self.use_new_cluster("main")
        job = self.solve_puzzle(PARKING, "--analyze")
        backup = json.loads(self.run_neroli("export").stdout)
        component_id = bytes.fromhex(job["analysis"]["component_id"])[::-1]
        records = [bytes.fromhex(line.split(":")[2]) for line in backup["records"]]
        [record] = [
            item.replace(component_id, b"x" * 8) for item in records if component_id in item
        ]
        digest = hashlib.sha256(record).hexdigest()[:16]
        backup["records"] = [f"neroli-record-1:{digest}:{record.hex()}"]
        path = self.write_file("edited.json", json.dumps(backup))
        errors = self.run_neroli("import", path, expected_status=1).stderr
        self.assertIn(f"job {job['id']} exists with another result", errors)
        self.assertEqual(self.run_json("status", job["id"]), [job])

    def test_largest_puzzle_is_restored(self):
        goals = [format_goal_grid(SIDE * SIDE - 1 - index, "_") for index in range(950)]
        puzzle = json.dumps({"start": format_goal_grid(0, "."), "goal": goals})
        self.use_new_cluster("first")
        self.assertEqual(
            self.solve_puzzle(self.write_file("goals.json", puzzle))["state"], "complete"
        )
        self.solve_puzzle(PARKING)
        expected_jobs = self.run_json("jobs")
        self.run_neroli("export", "backup.json")
        self.use_new_cluster("second", 3)
        self.run_neroli("import", "backup.json")
        self.assertEqual(self.run_json("jobs"), expected_jobs)

    def test_result_that_exceeds_a_message_is_restored(self):
        text = lzma.decompress(LARGE_BACKUP.read_bytes()).decode()
        config = self.start_cluster("new", 3, ("--threads", 1, "--memory", "2GiB"))
        self.environment["NEROLI_CONFIG"] = str(config)
        self.run_neroli("import", self.write_file("backup.json", text))
        [job] = self.run_json("jobs", "--timeout", 300)
        self.assertEqual({move["piece"] for move in job["result"]["solution"]}, {"A" * 130_000})
        exported = json.loads(self.run_neroli("export", "--timeout", 300).stdout)
        self.assertTrue(exported["records"] == json.loads(text)["records"])

        self.run_neroli("cluster", "down", "--dir", "new")
        self.run_neroli("cluster", "up", "--dir", "new", *NODE_RESOURCES)
        errors = self.run_neroli("result", job["id"], "--timeout", 10, expected_status=3).stderr
        self.assertIn("use a larger node, or raise its --memory", errors)

    def test_label_length_is_limited(self):
        for length, status in ((64, 0), (65, 2)):
            path = self.write_file("label.json", json.dumps({"start": "A" * length + " ."}))
            errors = self.run_neroli("solve", path, expected_status=status).stderr
        self.assertIn("has 65 characters, the limit is 64", errors)

    def test_empty_backup_replaces_no_file_that_may_hold_jobs(self):
        self.use_new_cluster("empty")
        text = '{"neroli_backup": 99, "records": ["a record of a later release"]}'
        path = self.write_file("backup.json", text)
        self.assertIn("remove that file", self.run_neroli("export", path, expected_status=2).stderr)
        self.assertEqual(path.read_text(), text)
        path.write_text("")
        for _ in range(2):
            self.run_neroli("export", path)
        self.assertEqual(json.loads(path.read_text())["records"], [])


if __name__ == "__main__":
    run_tests()
