"""`cluster up`, systemd and `neroli node` run a node on one data directory, or refuse."""

import json
import os
import re
import shutil
import signal
import tomllib
from pathlib import Path

from service_case import ServiceCase
from support import (
    BINARY,
    NODE_RESOURCES,
    PARKING,
    REPOSITORY,
    run_tests_in_namespaces,
    wait_until,
)

SERVICE_DIRECTORY = Path("/var/lib/neroli/0")
CONFIG = "main/cluster.toml"
# Only its capabilities let root ignore the mode of a file.
UNPRIVILEGED_PREFIX = ("setpriv", "--bounding-set=-all", BINARY)


class DataDirectoryCase(ServiceCase):
    def initialize_cluster(self, *options, node_count=1):
        self.run_cluster("init", "--local", node_count, *options, *NODE_RESOURCES)
        self.addCleanup(self.run_cluster, "down")

    def solve_job(self, config=CONFIG):
        return self.run_json("solve", PARKING, "--config", config)[0]["id"]

    def run_node(self, *options, config=CONFIG, prefix=(BINARY,)):
        """Returns the ID of a job that node 0 has solved in the foreground before it crashed.

        The operator confirms the start of an empty store.
        """
        process = self.start_process("node", "--config", config, "--id", 0, *options, prefix=prefix)
        directory = Path(config).parent
        wait_until(
            lambda: "unreachable" not in self.get_cluster_output("status", directory), "node 0 runs"
        )
        self.get_cluster_output("bootstrap", directory)
        job_id = self.solve_job(config)
        process.kill()
        process.wait()
        return job_id

    def read_data_directories(self):
        nodes = tomllib.loads((self.directory / CONFIG).read_text())["nodes"]
        return [node.get("data_dir") for node in nodes]

    def set_data_directory(self, path):
        """Sets `data_dir` of the only node."""
        text = re.sub("data_dir = .*\n", "", (self.directory / CONFIG).read_text())
        self.write_file(CONFIG, f'{text}data_dir = "{path}"\n')

    def assert_up_serves_nothing(self):
        self.assert_up_waits_for_operator()
        self.run_cluster("down")

    def assert_up_serves_job(self, job_id):
        self.run_cluster("up")
        self.run_neroli("result", job_id, "--config", CONFIG)


class ForegroundNodeTest(DataDirectoryCase):
    def test_up_uses_the_directory_that_ran_last_and_never_its_copy(self):
        self.initialize_cluster()
        self.run_node("--data-dir", "data")
        shutil.copytree(self.directory / "data", self.directory / "main/node-0")
        job_id = self.run_node("--data-dir", "data")
        (self.directory / "data").rename(self.directory / "moved")
        self.assert_up_serves_nothing()
        shutil.rmtree(self.directory / "data")
        self.run_node("--data-dir", "moved")
        self.assert_up_serves_job(job_id)

    def test_node_uses_the_directory_of_up_and_can_replace_it(self):
        self.initialize_cluster()
        node = ("node", "--config", CONFIG, "--id", 0)
        self.assertIn("pass --data-dir", self.run_neroli(*node, expected_status=2).stderr)
        self.run_cluster("up")
        self.run_cluster("down")
        self.run_node("--data-dir", "main/node-0/")
        self.assert_up_serves_job(self.run_node())
        self.run_cluster("down")
        job_id = self.run_node("--data-dir", "data")
        self.assertIn("also a job store", self.run_cluster("up", expected_status=2).stderr)
        (self.directory / "main/node-0.other").unlink()
        self.assert_up_serves_job(job_id)

    def test_mistyped_directories_do_not_hide_the_jobs_of_the_previous_one(self):
        self.initialize_cluster()
        job_id = self.run_node("--data-dir", "data")
        for path in ("date", "date", "daat"):
            process = self.start_node_on_empty_store(path)
            process.kill()
            process.wait()
            errors = self.run_cluster("up", expected_status=2).stderr
            self.assertIn(f"job store in {self.directory / 'data'}.", errors)
        self.set_data_directory(self.directory / "data")
        self.assert_up_serves_job(job_id)

    def test_moved_cluster_directory_keeps_the_link_to_its_previous_store(self):
        self.initialize_cluster()
        self.run_cluster("up")
        self.run_cluster("down")
        self.run_node("--data-dir", "data")
        (self.directory / "main").rename(self.directory / "moved")
        self.addCleanup((self.directory / "moved").rename, self.directory / "main")
        errors = self.run_neroli("cluster", "up", "--dir", "moved", expected_status=2).stderr
        self.assertIn("moved/node-0.", errors)

    def test_up_refuses_a_node_that_could_not_write_a_read_only_config(self):
        self.initialize_cluster()
        (self.directory / CONFIG).chmod(0o444)
        job_id = self.run_node("--data-dir", "data", prefix=UNPRIVILEGED_PREFIX)
        self.assertEqual(self.read_data_directories(), [None])
        self.assertIn("also a job store", self.run_cluster("up", expected_status=2).stderr)
        (self.directory / "data").rename(self.directory / "moved")
        self.assert_up_serves_nothing()
        self.set_data_directory(self.directory / "moved")
        self.assert_up_serves_job(job_id)

    def test_up_refuses_a_store_that_a_node_in_an_inline_table_has_outdated(self):
        self.initialize_cluster()
        header, table = (self.directory / CONFIG).read_text().split("[[nodes]]\n")
        self.write_file(CONFIG, f"{header}nodes = [{{{', '.join(table.splitlines())}}}]\n")
        self.run_cluster("up")
        self.run_cluster("down")
        self.run_node("--data-dir", "data")
        self.assertIn("also a job store", self.run_cluster("up", expected_status=2).stderr)

    def test_node_with_another_config_name_records_its_directory(self):
        self.initialize_cluster()
        shutil.copy(self.directory / CONFIG, self.directory / "main/copy.toml")
        self.assert_up_serves_job(self.run_node("--data-dir", "data", config="main/copy.toml"))

    def test_up_does_not_replace_a_node_that_an_earlier_release_may_have_run(self):
        self.initialize_cluster()
        settings = json.loads((self.directory / "main/launch.json").read_text())
        del settings["is_new"]
        self.write_file("main/launch.json", json.dumps(settings))
        self.assert_up_serves_nothing()

    def test_config_keeps_its_line_endings(self):
        self.initialize_cluster()
        path = self.directory / CONFIG
        text = path.read_bytes().replace(b"\n", b" # A comment\r\n")
        path.write_bytes(text)
        self.run_cluster("up")
        new_text, count = re.subn(rb"may_bootstrap = false[^\r\n]*\r\n", b"", path.read_bytes())
        self.assertEqual((new_text, count), (text + b'data_dir = "node-0"\r\n', 1))

    def test_node_refuses_another_directory_in_a_copy_of_the_config(self):
        self.initialize_cluster()
        self.run_cluster("up")
        self.run_cluster("down")
        ignore = shutil.ignore_patterns("node-*")
        shutil.copytree(self.directory / "main", self.directory / "copy", ignore=ignore)
        node = ("node", "--config", "copy/cluster.toml", "--id", 0, "--data-dir", "data")
        self.assertIn('data_dir="node-0"', self.run_neroli(*node, expected_status=2).stderr)
        self.assertFalse((self.directory / "data").exists())

    def test_concurrent_nodes_all_record_their_directories(self):
        self.initialize_cluster(node_count=8)
        self.write_file(CONFIG, "# A comment\n" + (self.directory / CONFIG).read_text())
        paths = [str(self.directory / f'"é\\{node_id}') for node_id in range(8)]
        processes = [
            self.start_process("node", "--config", CONFIG, "--id", node_id, "--data-dir", path)
            for node_id, path in enumerate(paths)
        ]
        wait_until(lambda: "8 of 8" in self.get_cluster_output("status"), "the nodes are healthy")
        self.assertEqual(self.read_data_directories(), paths)
        self.assertIn("# A comment\n", (self.directory / CONFIG).read_text())
        job_id = self.solve_job()
        for process in processes:
            process.send_signal(signal.SIGINT)
            process.wait()
        self.assert_up_serves_job(job_id)

    def test_node_that_fails_to_start_keeps_the_recorded_directory(self):
        self.initialize_cluster("--data-dir", self.directory / "disk")
        self.run_cluster("up")
        node = ("node", "--config", CONFIG, "--id", 0, "--data-dir", "other")
        self.assertNotEqual(self.run_neroli(*node, expected_status=None).returncode, 0)
        self.assertEqual(self.read_data_directories(), [str(self.directory / "disk/0")])

    def test_node_refuses_another_directory_that_it_cannot_record(self):
        self.initialize_cluster("--data-dir", self.directory / "disk")
        (self.directory / CONFIG).chmod(0o444)
        node = ("node", "--config", CONFIG, "--id", 0, "--data-dir", "other")
        self.run_program(*UNPRIVILEGED_PREFIX, *node, expected_status=2)
        self.assertFalse((self.directory / "other").exists())

    def test_up_does_not_replace_a_node_that_has_run_from_a_copy(self):
        self.initialize_cluster()
        shutil.copytree(self.directory / "main", self.directory / "copy")
        self.run_node("--data-dir", "data", config="copy/cluster.toml")
        self.assert_up_serves_nothing()

    def start_node_on_empty_store(self, path="new", prefix=(BINARY,)):
        """Returns its process once the node waits for the operator."""
        options = ("--config", CONFIG, "--id", 0, "--data-dir", path)
        process = self.start_process("node", *options, prefix=prefix)
        wait_until(
            lambda: "cluster bootstrap" in self.get_cluster_output("status"), "the node waits"
        )
        return process

    def test_files_of_a_new_cluster_start_it_only_once(self):
        self.initialize_cluster()
        process = self.start_process("node", "--config", CONFIG, "--id", 0, "--data-dir", "new")
        self.solve_job()
        process.kill()
        process.wait()
        shutil.rmtree(self.directory / "new")
        # Another secret hides the note in the kernel keyring, as a reboot does.
        self.write_file("main/secret", "0123456789abcdef" * 2)
        self.start_node_on_empty_store()

    def test_read_only_files_start_a_cluster_only_with_a_bootstrap(self):
        self.initialize_cluster()
        (self.directory / "main").chmod(0o500)
        self.start_node_on_empty_store(prefix=UNPRIVILEGED_PREFIX)
        self.run_program(*UNPRIVILEGED_PREFIX, "cluster", "bootstrap", "--dir", "main")
        self.solve_job()

    def test_up_completes_a_new_cluster_beside_a_foreground_node(self):
        self.initialize_cluster(node_count=3)
        self.start_process("node", "--config", CONFIG, "--id", 0, "--data-dir", "data")
        wait_until(lambda: "unhealthy" in self.get_cluster_output("status"), "node 0 runs")
        self.run_cluster("up")

    def test_config_keeps_its_mode(self):
        self.initialize_cluster()
        (self.directory / CONFIG).chmod(0o644)
        self.run_program("sh", "-c", 'umask 077; "$0" cluster up --dir main', BINARY)
        self.assertEqual(self.read_data_directories(), ["node-0"])
        self.assertEqual((self.directory / CONFIG).stat().st_mode & 0o777, 0o644)

    def test_data_option_must_be_absolute_and_match_the_cluster(self):
        self.run_cluster("init", "--local", 1, "--data-dir", "disk", expected_status=2)
        self.initialize_cluster("--data-dir", self.directory / "disk")
        self.run_cluster("up", "--data-dir", self.directory / "other", expected_status=2)
        self.run_cluster("up", "--data-dir", self.directory / "disk")


class LocalServiceTest(DataDirectoryCase):
    def get_launch_directory(self):
        return self.directory / "main"

    def install_service(self, directory="main"):
        """Copies the files as docs/operations.md does."""
        (self.directory / "etc").mkdir(exist_ok=True)
        for path in (self.directory / directory).iterdir():
            if path.is_file():
                shutil.copy(path, self.directory / "etc")

    def run_service(self):
        """Returns a job's ID. The directory then has the unit's mode for other users."""
        self.addCleanup(shutil.rmtree, SERVICE_DIRECTORY.parent, ignore_errors=True)
        job_id = self.run_node("--data-dir", SERVICE_DIRECTORY, config="etc/cluster.toml")
        unit = (REPOSITORY / "packaging/neroli@.service").read_text()
        other_mode = int(re.search("^StateDirectoryMode=07.(.)$", unit, re.MULTILINE)[1])
        self.assertFalse(other_mode & os.X_OK, "other users could open the job store")
        SERVICE_DIRECTORY.chmod(other_mode << 6)
        return job_id

    def run_unprivileged(self, command, expected_status=0):
        arguments = (*UNPRIVILEGED_PREFIX, "cluster", command, "--dir", "main")
        return self.run_program(*arguments, expected_status=expected_status).stderr

    def test_up_refuses_after_a_service_until_data_dir_names_its_directory(self):
        self.initialize_cluster()
        self.install_service()
        job_id = self.run_service()
        self.assertIn("Start the services", self.run_unprivileged("up", 2))
        self.set_data_directory(SERVICE_DIRECTORY)
        self.assert_up_serves_job(job_id)

    def test_up_refuses_a_store_that_a_service_has_outdated(self):
        self.initialize_cluster()
        self.install_service()
        self.run_cluster("up")
        self.run_cluster("down")
        job_id = self.run_service()
        for command in ("up", "restart"):
            self.assertIn("Start the services", self.run_unprivileged(command, 2))
        shutil.rmtree(self.get_launch_directory() / "node-0")
        shutil.move(SERVICE_DIRECTORY, self.get_launch_directory() / "node-0")
        self.assert_up_serves_job(job_id)

    def test_first_start_of_other_nodes_serves_nothing_after_a_service(self):
        self.initialize_cluster(node_count=3)
        self.install_service()
        self.addCleanup(shutil.rmtree, SERVICE_DIRECTORY.parent)
        options = ("node", "--config", "etc/cluster.toml", "--data-dir")
        processes = [
            self.start_process(*options, SERVICE_DIRECTORY.with_name(str(node_id)), "--id", node_id)
            for node_id in (0, 1)
        ]
        self.solve_job("etc/cluster.toml")
        for process in processes:
            process.kill()
            process.wait()
        shutil.rmtree(SERVICE_DIRECTORY.with_name("1"))
        self.assert_up_waits_for_operator("--id", "1,2")

    def test_service_refuses_a_node_that_up_has_run(self):
        self.initialize_cluster()
        self.run_cluster("up")
        self.run_cluster("down")
        self.install_service()
        options = ("--config", "etc/cluster.toml", "--id", 0, "--data-dir", SERVICE_DIRECTORY)
        (self.directory / "etc/cluster.toml").chmod(0o400)  # As under ProtectSystem=strict.
        self.run_program(*UNPRIVILEGED_PREFIX, "node", *options, expected_status=2)
        self.assertFalse(SERVICE_DIRECTORY.exists())

    def test_up_ignores_a_service_of_another_cluster(self):
        self.initialize_cluster()
        self.run_neroli("cluster", "init", "--dir", "other", "--local", 1)
        self.install_service("other")
        self.run_service()
        self.run_unprivileged("up")
        self.run_unprivileged("down")
        SERVICE_DIRECTORY.chmod(0)
        self.run_unprivileged("up")

    def test_up_does_not_replace_an_unreadable_service_of_an_earlier_release(self):
        self.initialize_cluster()
        self.install_service()
        self.run_service()
        next(SERVICE_DIRECTORY.glob("cluster-*")).unlink()
        SERVICE_DIRECTORY.chmod(0)
        self.assertIn("with an empty or incomplete job store", self.run_unprivileged("up", 3))

    def test_up_refuses_a_store_that_a_readable_service_of_an_earlier_release_has_outdated(self):
        self.initialize_cluster()
        self.install_service()
        self.run_cluster("up")
        self.run_cluster("down")
        self.run_service()
        next(SERVICE_DIRECTORY.glob("cluster-*")).unlink()
        SERVICE_DIRECTORY.chmod(0o700)
        self.assertIn("Start the services", self.run_unprivileged("up", 2))

    def test_up_ignores_a_service_that_has_no_store(self):
        self.initialize_cluster()
        self.install_service()
        self.run_service()
        for path in SERVICE_DIRECTORY.glob("jobs.db*"):
            path.unlink()
        self.assertIn("with an empty or incomplete job store", self.run_unprivileged("up", 3))

    def test_up_refuses_beside_a_running_service(self):
        self.initialize_cluster(node_count=3)
        self.install_service()
        self.addCleanup(shutil.rmtree, SERVICE_DIRECTORY.parent)
        options = ("node", "--config", "etc/cluster.toml", "--data-dir")
        processes = [
            self.start_process(*options, SERVICE_DIRECTORY.with_name(str(node_id)), "--id", node_id)
            for node_id in range(3)
        ]
        self.wait_until_healthy()
        for process in processes[:2]:
            process.kill()
            process.wait()
        for ids in ("0", "0,1,2"):
            errors = self.run_cluster("up", "--id", ids, expected_status=2).stderr
            self.assertIn("Start the services", errors)


class RemoteServiceTest(LocalServiceTest):
    def get_launch_directory(self):
        return self.directory / "remote/127.0.0.1"

    def initialize_cluster(self, *options, node_count=1):
        self.install_local_ssh()
        hosts = self.write_file("hosts", "127.0.0.1\n" * node_count)
        options += ("--hosts", hosts, "--remote-dir", self.directory / "remote")
        self.run_cluster("init", *options, *NODE_RESOURCES)
        self.addCleanup(self.run_cluster, "down")

    def prepend_to_ssh(self, script):
        ssh = self.directory / "bin/ssh"
        self.addCleanup(ssh.write_text, ssh.read_text())
        ssh.write_text(ssh.read_text().replace("exec ", f"{script}\nexec "))

    def test_node_refuses_another_directory_in_the_config_of_its_host(self):
        self.initialize_cluster()
        self.run_cluster("up")
        self.run_cluster("down")
        options = ("--config", self.get_launch_directory() / "cluster.toml", "--id", 0)
        self.run_neroli("node", *options, "--data-dir", "data", expected_status=2)

    def test_scripts_fit_1000_nodes_of_a_host_into_one_argument(self):
        self.initialize_cluster(node_count=1000)
        # The process ID exceeds the limit of Linux, so no process is signalled.
        lines = (f"neroli-node/127.0.0.1/node-{i}/9999999/1/own\n" for i in range(1000))
        listing = self.write_file("listing", "".join(lines))
        self.prepend_to_ssh(f'case $1 in *neroli-node/*) exec cat "{listing}";; esac')
        self.run_cluster("down")

    def test_host_does_not_start_if_its_listing_fails(self):
        self.initialize_cluster()
        self.prepend_to_ssh("case $1 in *neroli-node/*) echo Connection reset; exit 255;; esac")
        self.assertIn("Connection reset", self.run_cluster("up", expected_status=3).stderr)
        self.assertFalse(self.get_launch_directory().exists())
        settings = json.loads((self.directory / "main/launch.json").read_text())
        self.assertTrue(settings["is_new"])


if __name__ == "__main__":
    run_tests_in_namespaces()
