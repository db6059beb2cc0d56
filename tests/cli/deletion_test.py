"""`neroli delete`, checked against every byte of the nodes' and workers' directories."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
import tomllib

from support import (
    BINARY,
    HUARONG_DAO,
    LARGE_PUZZLE,
    NODE_RESOURCES,
    PARKING,
    CommandTest,
    find_processes,
    run_tests,
    wait_until,
)

MARKER = "embargo"  # In every name, tag and piece label that a test deletes.


class DeletionTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.config = self.start_cluster("main", 3)
        self.environment["NEROLI_CONFIG"] = str(self.config)

    def write_marked_puzzle(self, path):
        puzzle = tomllib.loads(path.read_text()) | {"name": f"{MARKER} name"}
        for key in ("start", "goal"):
            rows = [" ".join(row) for row in puzzle[key].split()]
            puzzle[key] = [re.sub("([A-Z])", rf"{MARKER}\1", row) for row in rows]
        return self.write_file(f"puzzles/{path.stem}.json", json.dumps(puzzle))

    def list_remains(self, *job_ids):
        """Returns the files that have the marker, or the name of one of the jobs."""
        paths = []
        for path in [*self.directory.glob("main/**/*"), *self.directory.glob("worker/**/*")]:
            try:
                has_marker = path.is_file() and MARKER.encode() in path.read_bytes()
            except FileNotFoundError:
                continue
            if has_marker or any(job_id in path.name for job_id in job_ids):
                paths.append(str(path.relative_to(self.directory)))
        return paths

    def start_worker(self, name="worker", port=0):
        """Returns the process and its port."""
        reservation = self.enterContext(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", port))
        port = reservation.getsockname()[1]
        command = [BINARY, "worker", "--address", f"127.0.0.1:{port}"]
        command += ["--data-dir", self.directory / name, *NODE_RESOURCES]
        log = self.enterContext(self.write_file(f"{name}/log", "").open("w"))
        worker = subprocess.Popen(map(str, command), env=self.environment, stderr=log)
        self.addCleanup(self.enterContext(worker).kill)
        return worker, port

    def test_tag_leaves_every_file_and_no_backup_revives_it(self):
        path = self.write_marked_puzzle(HUARONG_DAO)
        options = ("--tag", f"{MARKER} tag", "--idempotency-key", "key")
        [kept_job] = self.run_json("solve", PARKING, "--config", self.config)
        jobs = self.run_json("solve", *[path] * 200, "--config", self.config, *options)
        self.run_neroli("export", "old.json")
        self.assertGreaterEqual(len(self.list_remains()), 3)

        deleted_jobs = self.run_json("delete", *options[:2])
        self.assertEqual(self.list_remains(), [])
        self.assertLessEqual({job["id"] for job in jobs}, {job["id"] for job in deleted_jobs})
        self.assertEqual([job["id"] for job in self.run_json("jobs")], [kept_job["id"]])
        prefix = jobs[0]["id"][:12]
        self.assertIn("deleted", self.run_neroli("status", prefix, expected_status=2).stderr)
        self.assertEqual(self.run_neroli("delete", prefix).stdout, f"{jobs[0]['id']}: deleted\n")
        rows = self.run_json("submit", path, path, *options, expected_status=1)
        self.assertEqual([row["state"] for row in rows], ["deleted"] * 2)

        summary = f"Imported 1 jobs.\n{len(deleted_jobs)} deleted jobs stay deleted.\n"
        self.assertEqual(self.run_neroli("import", "old.json").stderr, summary)
        self.assertEqual(self.run_neroli("export", "new.json").stderr, "Exported 1 jobs.\n")
        self.assertNotIn(MARKER.encode().hex(), (self.directory / "new.json").read_text())
        self.assertEqual(self.run_neroli("import", "new.json").stderr, summary)
        self.assertEqual(self.list_remains(), [])

    def test_running_job_leaves_the_worker_and_a_node_that_was_down(self):
        self.start_worker()
        path = self.write_marked_puzzle(LARGE_PUZZLE)
        [job] = self.run_json("submit", path, "--representation", "positions")
        wait_until(
            lambda: len({path.split("/positions/")[0] for path in self.list_files(job)}) == 4,
            "every machine has a position file",
        )
        [process_id] = find_processes(f"{self.config}\0--id\0002\0")
        os.kill(process_id, signal.SIGKILL)
        process = self.run_neroli("delete", job["id"], "--json", expected_status=1)
        self.assertIn("not confirmed by node 2,", process.stderr)
        self.assertEqual(json.loads(process.stdout)["unconfirmed_nodes"], [2])
        self.assertEqual({path.split("/")[1] for path in self.list_remains(job["id"])}, {"node-2"})

        self.run_cluster("up", *NODE_RESOURCES)
        self.assertEqual(self.list_remains(job["id"]), [])
        self.run_neroli("delete", job["id"])

    def kill_worker_with_files(self):
        """Returns the job of the files, and the worker's port."""
        worker, port = self.start_worker()
        path = self.write_marked_puzzle(LARGE_PUZZLE)
        [job] = self.run_json("submit", path, "--representation", "positions")
        wait_until(lambda: "worker/" in "".join(self.list_files(job)), "the worker has a file")
        worker.kill()
        worker.wait()
        return job, port

    def test_worker_is_known_by_its_data_directory_and_not_its_address(self):
        job, port = self.kill_worker_with_files()
        self.start_worker("other", port)
        wait_until(
            lambda: any(self.directory.glob(f"other/positions/{job['id']}*")),
            "the other worker has replaced it",
        )
        process = self.run_neroli("delete", job["id"], expected_status=1)
        self.assertIn("not confirmed by worker", process.stderr)
        self.start_worker()
        wait_until(
            lambda: not self.run_neroli("delete", job["id"], expected_status=None).returncode,
            "the worker has rejoined at another address",
        )
        self.assertEqual(self.list_remains(job["id"]), [])

    def test_command_names_a_departed_worker_until_it_is_forgotten(self):
        job, _ = self.kill_worker_with_files()
        [other_job] = self.run_json("solve", PARKING, "--config", self.config)
        wait_until(
            lambda: not self.run_neroli("delete", other_job["id"], expected_status=None).returncode,
            "the worker is unlisted, and is not named for a job that it has not had",
        )
        time.sleep(2)  # Each node takes the roster from a heartbeat.
        process = self.run_neroli("delete", job["id"], expected_status=1)
        self.assertIn("not confirmed by worker", process.stderr)
        shutil.rmtree(self.directory / "worker")
        self.run_neroli("delete", "--forget-absent")
        self.run_neroli("delete", job["id"])

    def test_command_names_a_node_until_its_corrupt_files_are_removed(self):
        path = self.write_marked_puzzle(HUARONG_DAO)
        [job] = self.run_json("solve", path, "--config", self.config)
        self.run_cluster("down")
        [store_path] = self.directory.glob("main/**/node-1/jobs.db")
        with store_path.open("r+b") as store:
            store.write(bytes(100))
        self.run_cluster("up", *NODE_RESOURCES)
        process = self.run_neroli("delete", job["id"], expected_status=1)
        self.assertIn("not confirmed by node 1,", process.stderr)
        (store_path.parent / "jobs.db.corrupt").rename(store_path.parent / "jobs.db.corrupt-wal")
        self.run_neroli("delete", job["id"], expected_status=1)
        for corrupt_path in store_path.parent.glob("*.corrupt*"):
            corrupt_path.unlink()
        self.run_neroli("delete", job["id"])
        self.assertEqual(self.list_remains(), [])

    def list_files(self, job):
        return [path for path in self.list_remains(job["id"]) if job["id"] in path]

    def test_repeated_command_reports_a_node_that_is_cut_off(self):
        path = self.write_marked_puzzle(HUARONG_DAO)
        self.run_json("solve", path, "--config", self.config, "--tag", MARKER)
        [process_id] = find_processes(f"{self.config}\0--id\0001\0")
        os.kill(process_id, signal.SIGSTOP)
        try:
            for expected_keys in ({"id", "state"}, set()):
                [reply] = self.run_json("delete", "--tag", MARKER, expected_status=1)
                self.assertEqual(reply.pop("unconfirmed_nodes"), [1])
                self.assertEqual(reply.keys(), expected_keys | {"unconfirmed_workers"})
        finally:
            os.kill(process_id, signal.SIGCONT)
        command = ("delete", "--tag", MARKER)
        wait_until(
            lambda: self.run_neroli(*command, expected_status=None).returncode == 0,
            "every node has confirmed",
        )
        self.assertEqual(self.list_remains(), [])

    def test_rejects_bad_arguments(self):
        for arguments in ((), ("--tag", ""), ("ab", "--tag", "t"), ("f" * 64,), ("",), ("x",)):
            self.run_neroli("delete", *arguments, expected_status=2)


if __name__ == "__main__":
    run_tests()
