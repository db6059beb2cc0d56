"""`cluster up` finds the data of nodes that systemd has run from a copy of the directory.

The tests run in a mount namespace with an empty /var/lib, and in a PID namespace, because `up`
searches /proc for running services.
"""

import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from service_case import ServiceCase
from support import BINARY, NODE_RESOURCES, PARKING, SKIPPED_EXIT_STATUS, run_tests

STATE_DIRECTORY = Path("/var/lib/neroli")
NAMESPACE_PREFIX = [
    *("unshare", "--user", "--map-root-user", "--mount", "--net"),
    *("--pid", "--mount-proc", "--kill-child", "sh", "-ec"),
    *('ip link set lo up; mount -t tmpfs tmpfs /var/lib; "$@"; exit', "sh"),
]
NAMESPACE_VARIABLE = "NEROLI_TEST_HAS_NAMESPACE"


class ServiceDataTest(ServiceCase):
    def start_service(self, directory):
        """Solves a job on node 0 of `directory`, and returns its process."""
        shutil.copytree(self.directory / directory, self.directory / "etc")
        self.addCleanup(shutil.rmtree, STATE_DIRECTORY)
        process = self.start_process(
            "node", "--config", "etc/cluster.toml", "--id", 0, "--data-dir", STATE_DIRECTORY / "0"
        )
        self.run_neroli("solve", PARKING, "--config", f"{directory}/cluster.toml")
        return process

    def run_service(self, directory):
        process = self.start_service(directory)
        process.terminate()
        process.wait()

    def run_without_service_access(self, command, expected_status=0):
        (STATE_DIRECTORY / "0").chmod(0)
        # Only its capabilities let root search that directory.
        arguments = ("setpriv", "--bounding-set=-all", BINARY, "cluster", command, "--dir", "main")
        return self.run_program(*arguments, expected_status=expected_status)

    def create_job_stores(self, *options):
        self.initialize_cluster(*options)
        self.run_cluster("up")
        self.run_cluster("down")

    def assert_up_serves_the_job(self):
        self.run_cluster("up")
        self.assertIn("complete", self.run_neroli("jobs", "--config", "main/cluster.toml").stdout)

    def initialize_cluster(self, *options):
        self.run_cluster("init", *(options or ("--local", 1)), *NODE_RESOURCES)
        self.addCleanup(self.run_cluster, "down")

    def assert_up_needs_the_explicit_setting(self, message="Start the services", status=2):
        self.assertIn(message, self.run_cluster("up", expected_status=status).stderr)
        settings = json.loads((self.directory / "main/launch.json").read_text())
        self.write_file("main/launch.json", json.dumps(settings | {"has_started": False}))
        self.run_cluster("up")

    def test_up_refuses_after_a_service_on_this_machine(self):
        self.initialize_cluster()
        self.run_service("main")
        self.assert_up_needs_the_explicit_setting()

    def test_up_refuses_after_a_service_on_a_host(self):
        self.install_local_ssh()
        self.initialize_cluster("--hosts", self.write_file("hosts", "127.0.0.1"))
        self.run_service("main")
        self.assert_up_needs_the_explicit_setting()

    def test_up_refuses_if_it_may_not_read_the_data_of_a_service(self):
        self.initialize_cluster()
        self.run_service("main")
        self.assertIn("Start the services", self.run_without_service_access("up", 2).stderr)

    def test_up_refuses_beside_a_running_service(self):
        self.initialize_cluster("--local", 3)
        shutil.copytree(self.directory / "main", self.directory / "etc")
        self.addCleanup(shutil.rmtree, STATE_DIRECTORY)
        options = ("node", "--config", "etc/cluster.toml")
        processes = [
            self.start_process(*options, "--id", i, "--data-dir", STATE_DIRECTORY / str(i))
            for i in range(3)
        ]
        self.wait_until_healthy()
        for process in processes[:2]:
            process.kill()
            process.wait()
        self.run_cluster("up", "--id", 0, expected_status=2)
        self.assert_up_needs_the_explicit_setting()

    def test_up_ignores_a_service_of_another_cluster(self):
        self.initialize_cluster()
        self.run_neroli("cluster", "init", "--dir", "other", "--local", 1)
        self.run_service("other")
        self.run_cluster("up")

    def test_up_refuses_an_outdated_store(self):
        self.create_job_stores()
        self.run_service("main")
        self.run_cluster("restart", expected_status=3)
        self.assert_up_needs_the_explicit_setting("outdated", 3)
        self.run_cluster("restart")

    def test_up_refuses_an_outdated_store_with_a_later_modification_time(self):
        self.create_job_stores()
        self.run_service("main")
        (self.directory / "main/node-0/jobs.db").touch()
        self.assertIn("outdated", self.run_without_service_access("up", 3).stderr)
        self.assert_up_needs_the_explicit_setting("outdated", 3)

    def test_up_refuses_again_after_an_ignored_service_has_run_with_a_linked_store(self):
        self.create_job_stores()
        (STATE_DIRECTORY / "0").mkdir(parents=True)
        (STATE_DIRECTORY / "0/jobs.db").symlink_to(self.directory / "target.db")
        self.run_service("main")
        self.assert_up_needs_the_explicit_setting("outdated", 3)
        self.run_without_service_access("restart")
        self.run_without_service_access("down")
        options = ("--config", "etc/cluster.toml")
        process = self.start_process(
            "node", *options, "--id", 0, "--data-dir", STATE_DIRECTORY / "0"
        )
        self.run_neroli("solve", PARKING, *options)
        process.kill()
        process.wait()
        self.assertIn("outdated", self.run_without_service_access("up", 3).stderr)

    def test_up_ignores_an_unreadable_service_directory_that_was_never_used(self):
        self.create_job_stores()
        (STATE_DIRECTORY / "0").mkdir(parents=True)
        self.addCleanup(shutil.rmtree, STATE_DIRECTORY)
        if self.run_program("stat", "-c", "%W", STATE_DIRECTORY).stdout.strip() == "0":
            self.skipTest("tmpfs has no birth times")
        self.run_without_service_access("up")

    def test_up_refuses_an_outdated_store_on_a_host(self):
        self.install_local_ssh()
        self.create_job_stores("--hosts", self.write_file("hosts", "127.0.0.1"))
        self.run_service("main")
        self.assert_up_needs_the_explicit_setting("outdated", 3)
        self.run_cluster("restart")

    def test_up_refuses_a_store_that_is_older_than_unreadable_data(self):
        self.create_job_stores()
        process = self.start_service("main")
        process.kill()
        process.wait()
        self.assertIn("outdated", self.run_without_service_access("up", 3).stderr)

    def test_up_accepts_the_copied_or_moved_data_of_a_service(self):
        self.create_job_stores()
        self.run_service("main")
        for transfer_directory in (shutil.copytree, shutil.move):
            shutil.rmtree(self.directory / "main/node-0")
            transfer_directory(STATE_DIRECTORY / "0", self.directory / "main/node-0")
            self.assert_up_serves_the_job()
            self.run_cluster("down")

    def test_up_accepts_a_copy_with_times_in_whole_seconds(self):
        self.initialize_cluster()
        self.run_service("main")
        script = 'mkdir main/node-0 && tar -C "$0" -c . | tar -C main/node-0 -x'
        self.run_program("sh", "-c", script, STATE_DIRECTORY / "0")
        self.assert_up_serves_the_job()

    def test_up_accepts_a_copy_of_unreadable_data_with_its_modification_time(self):
        self.initialize_cluster()
        self.run_service("main")
        for script in ('cp -aT "$0" main/node-0', 'tar -C "$0" -c . | tar -C main/node-0 -x'):
            (self.directory / "main/node-0").mkdir()
            (STATE_DIRECTORY / "0").chmod(0o700)
            self.run_program("sh", "-c", script, STATE_DIRECTORY / "0")
            self.run_without_service_access("up")
            self.run_cluster("down")
            shutil.rmtree(self.directory / "main/node-0")

    def test_up_ignores_a_service_that_created_no_store(self):
        self.create_job_stores()
        self.run_service("main")
        for path in STATE_DIRECTORY.glob("0/jobs.db*"):
            path.unlink()
        self.run_cluster("up")

    def test_up_refuses_a_store_that_is_older_than_a_marker_on_its_host(self):
        self.install_local_ssh()
        hosts = self.write_file("hosts", "127.0.0.1")
        self.create_job_stores("--hosts", hosts, "--remote-dir", self.directory / "remote")
        options = ("--config", "remote/127.0.0.1/cluster.toml")
        process = self.start_process("node", *options, "--id", 0, "--data-dir", "data")
        self.run_neroli("solve", PARKING, *options)
        process.terminate()
        process.wait()
        self.assert_up_needs_the_explicit_setting("outdated", 3)

    def test_store_starts_beside_an_unreadable_service_of_another_cluster(self):
        self.initialize_cluster()
        self.run_cluster("up")
        self.run_neroli("cluster", "init", "--dir", "other", "--local", 1)
        self.run_cluster("down")
        process = self.start_service("other")
        self.run_without_service_access("up")
        process.terminate()
        process.wait()
        self.run_without_service_access("restart")

    def test_up_refuses_a_node_without_a_store_beside_a_marker_on_its_host(self):
        self.install_local_ssh()
        hosts = self.write_file("hosts", "127.0.0.1\n" * 2)
        self.create_job_stores("--hosts", hosts, "--remote-dir", self.directory / "remote")
        (self.directory / "remote/127.0.0.1/node-1").rename(self.directory / "data")
        self.write_file("remote/127.0.0.1/node-1.has-jobs", "")
        self.assert_up_needs_the_explicit_setting("has-jobs")

    def kill_launched_node(self):
        with (self.directory / "main/node-0.pid").open() as pid_file:
            os.kill(int(pid_file.read()), signal.SIGKILL)
            fcntl.flock(pid_file, fcntl.LOCK_SH)

    def test_up_accepts_a_store_that_was_written_after_a_service_ran_beside_its_node(self):
        self.initialize_cluster()
        self.run_program("setpriv", "--bounding-set=-all", BINARY, "cluster", "up", "--dir", "main")
        (STATE_DIRECTORY / "0/positions").mkdir(parents=True)
        self.addCleanup(shutil.rmtree, STATE_DIRECTORY)
        (STATE_DIRECTORY / "0").chmod(0)
        os.utime(STATE_DIRECTORY / "0", ns=(2, 2_000_000_001))
        self.run_neroli("solve", PARKING, "--config", "main/cluster.toml")
        self.kill_launched_node()
        for seconds in (1, 3):
            os.utime(STATE_DIRECTORY / "0", (seconds, seconds))
            self.assertIn("outdated", self.run_without_service_access("up", 3).stderr)
        os.utime(STATE_DIRECTORY / "0", ns=(2, 2_000_000_001))
        self.run_without_service_access("up")

    def run_service_after_a_crash(self):
        self.initialize_cluster()
        self.run_cluster("up")
        self.run_neroli("solve", PARKING, "--config", "main/cluster.toml")
        self.kill_launched_node()
        self.run_service("main")

    def test_up_refuses_an_outdated_store_whose_files_were_copied_and_linked(self):
        self.run_service_after_a_crash()
        for path in list(self.directory.glob("main/node-0/jobs.db*")):
            shutil.copy(path, self.directory)
            path.unlink()
        # A copy within the kernel's tick would have the modification time of the service.
        os.utime(self.directory / "jobs.db-meta", (time.time() + 1,) * 2)
        (self.directory / "main/node-0/jobs.db").symlink_to(self.directory / "jobs.db")
        self.assertIn("outdated", self.run_without_service_access("up", 3).stderr)

    def test_up_refuses_an_outdated_store_after_the_clock_was_set_back(self):
        self.run_service_after_a_crash()
        # The service's time is between the node's launch and its last record.
        time_ns = (self.directory / "main/node-0/jobs.db-meta").stat().st_mtime_ns - 1
        os.utime(STATE_DIRECTORY / "0", ns=(time_ns, time_ns))
        for name in ("node-0.pid", "node-0/identity"):
            os.utime(self.directory / "main" / name, (1, 1))
        self.assertIn("outdated", self.run_without_service_access("up", 3).stderr)

    def test_node_that_up_has_not_started_does_not_supersede_a_service(self):
        self.run_service_after_a_crash()
        (STATE_DIRECTORY / "0").chmod(0)
        options = ("--config", "main/cluster.toml")
        command = ("setpriv", "--bounding-set=-all", BINARY, "node", *options, *NODE_RESOURCES)
        command += ("--id", 0, "--data-dir", "main/node-0")
        process = self.enterContext(subprocess.Popen(map(str, command), cwd=self.directory))
        self.addCleanup(process.kill)
        self.run_neroli("solve", PARKING, *options)
        process.terminate()
        process.wait()
        self.assertIn("outdated", self.run_without_service_access("up", 3).stderr)

    def test_up_refuses_a_copy_that_lacks_a_later_job_of_its_source(self):
        self.initialize_cluster()
        options = ("--config", "main/cluster.toml")
        process = self.start_process("node", *options, "--id", 0, "--data-dir", "data")
        self.run_neroli("solve", PARKING, *options)
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        copy_directory = shutil.copytree(self.directory / "data", self.directory / "main/node-0")
        os.utime(copy_directory / "jobs.db-meta", (1, 1))
        process.send_signal(signal.SIGCONT)
        self.run_neroli("solve", PARKING, *options)
        process.kill()
        process.wait()
        self.assertIn("outdated", self.run_cluster("up", expected_status=3).stderr)
        shutil.rmtree(copy_directory)
        shutil.copytree(self.directory / "data", copy_directory)
        self.assert_up_serves_the_job()

    def test_up_refuses_a_copied_cluster_directory_that_lacks_a_later_job(self):
        self.initialize_cluster()
        options = ("--config", "main/cluster.toml")
        process = self.start_process("node", *options, "--id", 0, "--data-dir", "data")
        self.run_neroli("solve", PARKING, *options)
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        shutil.copytree(self.directory / "main", self.directory / "copy")
        copy_directory = shutil.copytree(self.directory / "data", self.directory / "copy/node-0")
        os.utime(copy_directory / "jobs.db-meta", (1, 1))
        process.send_signal(signal.SIGCONT)
        self.run_neroli("solve", PARKING, *options)
        process.kill()
        process.wait()
        (self.directory / "main").rename(self.directory / "original")
        (self.directory / "copy").rename(self.directory / "main")
        self.assertIn("outdated", self.run_cluster("up", expected_status=3).stderr)

    def test_service_stamp_does_not_depend_on_the_locale(self):
        self.initialize_cluster()
        self.run_service("main")
        # Like the real program's, this output depends on LC_ALL; it needs no installed locale.
        script = f'#!/bin/sh\necho "$LC_ALL"\nexec {shutil.which("stat")} "$@"\n'
        program = self.write_file("bin/stat", script)
        program.chmod(0o755)
        self.environment["PATH"] = f"{program.parent}:{self.environment['PATH']}"
        self.environment["LC_ALL"] = "POSIX"
        self.assert_up_needs_the_explicit_setting()
        self.run_cluster("down")
        self.environment["LC_ALL"] = "C"
        self.run_cluster("up")

    def test_down_fits_1000_nodes_of_a_host_into_one_argument(self):
        self.install_local_ssh()
        hosts = self.write_file("hosts", "127.0.0.1\n" * 1000)
        self.run_cluster("init", "--hosts", hosts, "--remote-dir", self.directory)
        # The process ID exceeds the limit of Linux, so no process is signalled.
        lines = (f"neroli-node/127.0.0.1/node-{i}/9999999/1/own\n" for i in range(1000))
        listing = self.write_file("listing", "".join(lines))
        ssh = self.directory / "bin/ssh"
        script = f'case $1 in *neroli-node/*) exec cat "{listing}";; esac\n'
        ssh.write_text(ssh.read_text().replace("exec ", script + "exec "))
        self.run_cluster("down")

    def test_host_does_not_start_if_its_service_listing_fails(self):
        self.install_local_ssh()
        self.initialize_cluster("--hosts", self.write_file("hosts", "127.0.0.1"))
        self.run_service("main")
        ssh = self.directory / "bin/ssh"
        failure = f"case $1 in *{STATE_DIRECTORY}*) echo Connection reset; exit 255;; esac\n"
        ssh.write_text(ssh.read_text().replace("exec ", failure + "exec "))
        self.assertIn("Connection reset", self.run_cluster("up", expected_status=3).stderr)
        self.run_cluster("status", expected_status=3)


if __name__ == "__main__":
    if NAMESPACE_VARIABLE in os.environ:
        run_tests()
    if subprocess.run([*NAMESPACE_PREFIX, "true"]).returncode != 0:
        sys.exit(SKIPPED_EXIT_STATUS)
    command = [*NAMESPACE_PREFIX, sys.executable, "-B", *sys.argv]
    os.execvpe(command[0], command, os.environ | {NAMESPACE_VARIABLE: "1"})
