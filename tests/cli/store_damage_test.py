"""Running nodes detect damage to their job stores, and no job is lost."""

import contextlib
import os
import shutil
import signal
import sqlite3
import subprocess
import tomllib
import urllib.error
import urllib.request

from support import BINARY, HUARONG_DAO, NODE_RESOURCES, CommandTest, run_tests, wait_until

PAGE_SIZE = 4096
TABLE_LEAF_TYPE = 13
NODE_IDS = (0, 1, 2)


def flip_bit(path, offset):
    """Keeps the modification time, as a fault of the disk does."""
    status = path.stat()
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0x10]), offset)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


class StoreDamageTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.run_cluster("init", "--local", len(NODE_IDS))
        self.config_path = self.directory / "main" / "cluster.toml"
        self.environment["NEROLI_CONFIG"] = str(self.config_path)
        self.processes = {}
        self.addCleanup(lambda: self.stop_nodes(list(self.processes), signal.SIGKILL))
        self.start_nodes(NODE_IDS)
        self.wait_until_healthy()
        self.job_ids = set()
        for _ in range(8):
            self.solve_job()

    def solve_job(self):
        [job] = self.run_json("solve", HUARONG_DAO, "--config", self.config_path)
        self.job_ids.add(job["id"])

    def get_store_path(self, node_id):
        return self.directory / f"data-{node_id}" / "jobs.db"

    def read_log(self, node_id):
        return (self.directory / f"node-{node_id}.log").read_text()

    def start_nodes(self, node_ids):
        for node_id in node_ids:
            command = [BINARY, "node", "--config", self.config_path, "--id", node_id]
            command += ["--data-dir", self.get_store_path(node_id).parent, *NODE_RESOURCES]
            with (self.directory / f"node-{node_id}.log").open("w") as log:
                self.processes[node_id] = subprocess.Popen(list(map(str, command)), stderr=log)

    def stop_nodes(self, node_ids, signal_number=signal.SIGTERM):
        for node_id in node_ids:
            self.processes[node_id].send_signal(signal_number)
        for node_id in node_ids:
            self.processes.pop(node_id).wait()

    def is_healthy(self, node_id):
        address = tomllib.loads(self.config_path.read_text())["nodes"][node_id]["http_address"]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{address}/healthz", timeout=10):
                return True
        except urllib.error.HTTPError as error:
            error.close()
        except OSError:
            pass
        return False

    def wait_until_healthy(self):
        wait_until(lambda: all(map(self.is_healthy, self.processes)), "all nodes are healthy")

    def wait_for_log(self, node_id, text):
        wait_until(lambda: text in self.read_log(node_id), f"node {node_id} logs {text!r}")

    def assert_all_jobs_listed(self):
        self.wait_until_healthy()
        self.assertEqual({job["id"] for job in self.run_json("jobs")}, self.job_ids)

    def damage_table_page(self, node_id):
        path = self.get_store_path(node_id)
        contents = path.read_bytes()
        offsets = range(PAGE_SIZE, len(contents), PAGE_SIZE)
        flip_bit(path, [offset for offset in offsets if contents[offset] == TABLE_LEAF_TYPE][-1])

    def read_records(self, node_id):
        uri = f"file:{self.get_store_path(node_id)}?immutable=1"
        with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
            return set(database.execute("SELECT id, digest FROM jobs"))

    def restart_nodes(self):
        """Returns True if the databases had equal records, so that no log gets a page of them."""
        self.stop_nodes(NODE_IDS)  # This moves the logs into the databases.
        records = list(map(self.read_records, NODE_IDS))
        self.start_nodes(NODE_IDS)
        self.wait_until_healthy()
        return records == [records[0]] * len(records)

    def test_idle_nodes_find_and_repair_a_flipped_bit(self):
        # A page that the log has a later version of is repaired from there, without a salvage.
        wait_until(self.restart_nodes, "every database has every record")
        for node_id in NODE_IDS:
            self.damage_table_page(node_id)
            self.wait_for_log(node_id, "salvaged")
            self.wait_until_healthy()
        self.assert_all_jobs_listed()

    def test_stores_that_are_all_damaged_keep_their_jobs(self):
        self.stop_nodes(NODE_IDS)
        for node_id in NODE_IDS:
            self.damage_table_page(node_id)
        self.start_nodes(NODE_IDS)
        self.assert_all_jobs_listed()

    def test_destroyed_stores_start_no_empty_cluster_until_a_bootstrap(self):
        self.stop_nodes(NODE_IDS)
        for path in map(self.get_store_path, NODE_IDS):
            path.write_bytes(bytes(path.stat().st_size))
        self.start_nodes(NODE_IDS)
        for node_id in NODE_IDS:
            self.wait_for_log(node_id, "waits for the operator")
        self.assertFalse(any(map(self.is_healthy, NODE_IDS)))
        self.run_cluster("bootstrap")
        self.wait_until_healthy()

    def test_nodes_create_their_deleted_directories_again(self):
        for node_id in NODE_IDS:
            path = self.get_store_path(node_id)
            shutil.rmtree(path.parent.rename(self.directory / "deleted"))
            wait_until(path.exists, f"node {node_id} has a store")
            self.wait_until_healthy()
        self.stop_nodes(NODE_IDS, signal.SIGKILL)
        self.start_nodes(NODE_IDS)
        self.assert_all_jobs_listed()

    def test_restored_copy_does_not_count_toward_a_majority(self):
        self.assert_restored_copy_is_unmarked(lambda directory: None)

    def test_copy_from_before_the_upgrade_does_not_count_toward_a_majority(self):
        def convert_to_version_2(directory):
            with contextlib.closing(sqlite3.connect(directory / "jobs.db")) as database:
                database.executescript(
                    "DROP TABLE format_version_6; DROP TABLE format_version_5;"
                    "DROP TABLE format_version_4; DROP TABLE format_version_3;"
                    "PRAGMA user_version = 2"
                )
            (directory / "jobs.db-meta").unlink()

        self.assert_restored_copy_is_unmarked(convert_to_version_2)

    def assert_restored_copy_is_unmarked(self, edit_copy):
        self.stop_nodes([1, 2])
        directory = self.get_store_path(1).parent
        edit_copy(shutil.copytree(directory, self.directory / "copy"))
        self.start_nodes([1])
        self.wait_until_healthy()
        self.solve_job()
        self.stop_nodes([0, 1], signal.SIGKILL)
        shutil.rmtree(directory)
        (self.directory / "copy").rename(directory)

        self.start_nodes([1, 2])
        self.run_neroli("jobs", "--timeout", 8, expected_status=3)
        self.start_nodes([0])
        self.assert_all_jobs_listed()

    def test_majority_starts_after_a_change_of_permissions(self):
        self.stop_nodes(NODE_IDS, signal.SIGKILL)
        self.run_program("chmod", "-R", "go-rwx", self.get_store_path(1).parent)
        self.start_nodes([1, 2])
        self.assert_all_jobs_listed()

    def roll_back_node_1_and_lose_node_0(self):
        """Returns the ID of a job that only node 0 has. Nodes 1 and 2 then run."""
        self.stop_nodes([1, 2], signal.SIGKILL)
        paths = self.get_store_path(1).parent.glob("jobs.db*")
        contents = {path: path.read_bytes() for path in paths}
        self.start_nodes([1])
        self.wait_until_healthy()
        earlier_ids = set(self.job_ids)
        self.solve_job()
        self.stop_nodes([0, 1], signal.SIGKILL)
        for path, content in contents.items():
            path.write_bytes(content)  # Keeps the inode, as the rollback of a volume does.
        self.start_nodes([1, 2])
        [job_id] = self.job_ids - earlier_ids
        return job_id

    def test_rolled_back_volume_waits_until_the_operator_recovers(self):
        job_id = self.roll_back_node_1_and_lose_node_0()
        advice = "neroli cluster recover --dir DIR --without 0"
        process = self.run_neroli("status", job_id, "--timeout", 8, expected_status=3)
        self.assertIn(advice, process.stderr)
        self.assertIn(advice, self.run_cluster("status", expected_status=3).stdout)
        for node_ids, cause in (("1", "is running"), ("0,1", "a majority"), ("3", "0 to 2")):
            process = self.run_cluster("recover", "--without", node_ids, expected_status=2)
            self.assertIn(cause, process.stderr)

        self.assertIn("are lost", self.run_cluster("recover", "--without", 0).stderr)
        self.assertEqual({job["id"] for job in self.run_json("jobs")}, self.job_ids - {job_id})
        self.assertIn("nothing has changed", self.run_cluster("recover", "--without", 0).stdout)
        self.start_nodes([0])
        self.wait_until_healthy()
        wait_until(lambda: len(self.run_json("jobs")) == len(self.job_ids), "node 0 is merged")

    def test_moved_data_directory_counts_like_a_reboot(self):
        self.stop_nodes(NODE_IDS)
        directory = self.get_store_path(1).parent
        directory.symlink_to(directory.rename(self.directory / "moved"))
        self.start_nodes([1, 2])
        self.run_neroli("jobs", "--timeout", 8, expected_status=3)
        self.start_nodes([0])
        self.assert_all_jobs_listed()

    def test_linked_databases_keep_their_jobs_if_they_are_moved_after_a_crash(self):
        self.stop_nodes(NODE_IDS)
        for path in map(self.get_store_path, NODE_IDS):
            path.symlink_to(path.rename(path.parent.with_suffix(".db")))
        self.start_nodes(NODE_IDS)
        self.wait_until_healthy()
        self.solve_job()
        self.stop_nodes(NODE_IDS, signal.SIGKILL)
        for path in map(self.get_store_path, NODE_IDS):
            path.resolve().replace(path)
        self.start_nodes(NODE_IDS)
        self.assert_all_jobs_listed()


if __name__ == "__main__":
    run_tests()
