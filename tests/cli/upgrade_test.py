"""The data directories and a backup of each release open whole.

Never regenerate a fixture. Its release wrote it, and its three nodes were killed during a search,
so records are in the write-ahead logs. ended-jobs.jsonl is that release's output of `status --json`
for every other job.
"""

import json
import re
import shutil

from support import NODE_RESOURCES, REPOSITORY, WORKLOADS, CommandTest, run_tests, wait_until

FIXTURES = REPOSITORY / "tests" / "fixtures"
UNFINISHED_PUZZLE = WORKLOADS / "sliding-step-100m.toml"
NONCE_PATTERN = re.compile(r"cluster_nonce = .*")


def select_fields(actual, expected):
    """Returns `actual` without the object keys that `expected` lacks, at any depth."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {key: select_fields(actual[key], expected[key]) for key in actual if key in expected}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(select_fields, actual, expected))
    return actual


class UpgradeTest(CommandTest):
    RELEASE = "0.5.0"
    DELETED_JOB_IDS = ("f48dca1064ece69d4a123d3547ae84a780c5e1e78a1d5d7f0eb70477fe8ae160",)

    def setUp(self):
        super().setUp()
        self.old_directory = self.directory / "old"
        shutil.unpack_archive(FIXTURES / f"cluster-{self.RELEASE}.tar.xz", self.old_directory)

    def start_upgraded_cluster(self, node_ids, expected_status=0):
        """Starts `node_ids` of the fixture's cluster, on free ports."""
        self.run_neroli("cluster", "init", "--dir", "new", "--local", 3)
        config_path = self.directory / "new" / "cluster.toml"
        nonce_line = NONCE_PATTERN.search((self.old_directory / "cluster.toml").read_text())[0]
        config_path.write_text(NONCE_PATTERN.sub(nonce_line, config_path.read_text()))
        for node_id in node_ids:
            shutil.move(self.old_directory / f"node-{node_id}", config_path.parent)
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", "new")
        options = ["--this-host"] if len(node_ids) < 3 else []  # That does not wait.
        self.run_neroli(
            *("cluster", "up", "--dir", "new", "--id", *node_ids, *options, *NODE_RESOURCES),
            expected_status=expected_status,
        )
        self.environment["NEROLI_CONFIG"] = str(config_path)

    def assert_all_jobs_present(self):
        lines = (self.old_directory / "ended-jobs.jsonl").read_text().splitlines()
        self.assertEqual(len(self.run_json("jobs")), len(lines) + 1)
        for expected in map(json.loads, lines):
            status = 0 if expected["state"] == "complete" else 1
            (job,) = self.run_json("status", expected["id"], expected_status=status)
            self.assertEqual(select_fields(job, expected), expected)
        for job_id in self.DELETED_JOB_IDS:
            self.assertIn("deleted", self.run_neroli("status", job_id, expected_status=2).stderr)
        (job,) = self.run_json("solve", UNFINISHED_PUZZLE, "--idempotency-key", "fixture")
        self.assert_expected_result(UNFINISHED_PUZZLE, job["result"])
        self.assertEqual(len(self.run_json("jobs")), len(lines) + 1, "the job ID has changed")

    def test_opens_every_store(self):
        self.start_upgraded_cluster(node_ids=[0, 1, 2])
        self.assert_all_jobs_present()

    def test_imports_the_backup(self):
        self.environment["NEROLI_CONFIG"] = str(self.start_cluster("new", 3))
        self.run_neroli("import", self.old_directory / "backup.json")
        self.assert_all_jobs_present()


class UpgradeFrom030Test(UpgradeTest):
    RELEASE = "0.3.0"
    DELETED_JOB_IDS = ()

    def test_opens_the_stores_once_the_operator_omits_an_absent_node(self):
        self.start_upgraded_cluster(node_ids=[0, 2])
        process = self.run_neroli("jobs", "--timeout", 8, expected_status=3)
        self.assertIn("--without 1", process.stderr)
        self.run_neroli("cluster", "recover", "--dir", "new", "--without", 1)
        self.assert_all_jobs_present()

    def test_resizes_the_upgraded_cluster(self):
        self.start_upgraded_cluster(node_ids=[0, 1, 2])
        self.run_neroli("cluster", "resize", "--dir", "new", "--local", 5)
        self.run_neroli("cluster", "down", "--dir", "new", "--id", "0,1")
        self.assert_all_jobs_present()


class UpgradeFrom040Test(UpgradeFrom030Test):
    RELEASE = "0.4.0"


class UpgradeFrom041Test(UpgradeFrom030Test):
    """Node 2's jobs.db is a symbolic link to volume/jobs.db."""

    RELEASE = "0.4.1"

    def test_finds_the_log_of_a_link_target_that_was_moved_after_the_crash(self):
        for node_id in (0, 1):
            for path in (self.old_directory / f"node-{node_id}").glob("jobs.db*"):
                path.unlink()
        link_path = self.old_directory / "node-2" / "jobs.db"
        link_path.resolve().replace(link_path)
        self.start_upgraded_cluster(node_ids=[0, 1, 2], expected_status=3)
        self.run_neroli("cluster", "recover", "--dir", "new")
        self.assert_all_jobs_present()


class DirectoryOf041Test(CommandTest):
    """The directory of `cluster up --threads 1 --memory 192MiB`, after `down` during a search.

    It lacks `token`, `secret` and the larger segment files, and its client token is all zeros.
    """

    JOB_ID = "84893288ef4607875563253909bacb7d11866a0246206f9c90401b58a1d0de31"
    PUZZLE = WORKLOADS / "sliding-slide-30m.toml"

    def test_up_keeps_the_settings_and_tokens_and_replaces_the_segment_files(self):
        directory = self.directory / "main"
        config_path = directory / "cluster.toml"
        self.run_cluster("init", "--local", 3)
        config_with_free_ports = config_path.read_text()
        shutil.unpack_archive(FIXTURES / "directory-0.4.1.tar.xz", directory)
        nonce_line = NONCE_PATTERN.search(config_path.read_text())[0]
        config_path.write_text(NONCE_PATTERN.sub(nonce_line, config_with_free_ports))
        segment_paths = list(directory.glob("node-*/positions/*"))
        self.assertEqual(len(segment_paths), 2)

        self.addCleanup(self.run_cluster, "down")
        self.run_cluster("up")
        self.assertIn("threads=1 memory=192MiB", (directory / "node-0.log").read_text())
        self.assertRegex(self.run_cluster("list-tokens").stdout, r"admin +anna")

        self.write_file("client/token", "0" * 64)
        client_config_path = self.write_file("client/cluster.toml", config_path.read_text())
        (job,) = self.run_json("result", self.JOB_ID, "--wait", "--config", client_config_path)
        self.assert_expected_result(self.PUZZLE, job["result"])
        wait_until(
            lambda: not any(path.exists() for path in segment_paths),
            "the segment files of 0.4.1 are removed",
        )


if __name__ == "__main__":
    run_tests()
