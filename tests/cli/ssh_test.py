"""`neroli cluster` on hosts that it reaches by ssh."""

import fcntl
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ssh_case import REFUSING_HOST, SshCase
from support import BINARY, NODE_RESOURCES, PARKING, find_processes, run_tests, wait_until

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.2"]


class SshTest(SshCase):
    def test_up_restart_and_down(self):
        user = self.run_program("id", "-un").stdout.strip()
        self.start_hosts(["127.0.0.1", f"{user}@127.0.0.2  # comment", "127.0.0.2"], 0)
        self.assert_cluster_solves()
        process_ids = set(find_processes(self.remote_directory))
        self.assertEqual(len(process_ids), 3)
        self.assertEqual((self.remote_directory / "127.0.0.2/secret").stat().st_mode & 0o077, 0)

        self.run_cluster("rotate", "token", "secret")
        self.assert_cluster_solves()
        self.run_cluster("restart")
        self.assertFalse(process_ids & set(find_processes(self.remote_directory)))
        self.assert_cluster_solves()
        self.run_cluster("down")
        self.assertEqual(find_processes(self.remote_directory), [])

    def test_outdated_copy_of_the_directory_does_not_undo_a_rotation(self):
        self.start_hosts(["127.0.0.1", "127.0.0.2", "127.0.0.4"])
        shutil.copytree(self.directory / "main", self.directory / "copy")
        self.run_neroli("cluster", "reload", "--dir", "copy")
        self.run_cluster("down", "--id", 2)
        self.run_cluster("rotate", "token", "secret")
        for command in (["add-token", "bob"], ["rotate", "token"], ["restart"], ["up", "--id", 2]):
            process = self.run_neroli("cluster", *command, "--dir", "copy", expected_status=2)
            self.assertIn("another directory has changed the credentials", process.stderr)
        self.assertEqual(len(find_processes(self.remote_directory)), 2)
        self.assert_cluster_solves()

        source = self.remote_directory / "127.0.0.1"
        for name in ("token", "secret"):
            shutil.copy(source / name, self.directory / "copy")
        with (self.directory / "copy/credential-history").open("a") as history:
            history.write((source / "credential-history").read_text())
        self.run_neroli("cluster", "up", "--dir", "copy")
        self.assert_cluster_solves()

    def test_failed_host_is_named_and_the_others_run(self):
        errors = self.start_hosts(["127.0.0.1", "127.0.0.2", REFUSING_HOST], 3).stderr
        self.assertRegex(errors, f"^error: host {REFUSING_HOST} failed: .*Permission denied.*\n$")
        self.assertEqual(len(find_processes(self.remote_directory)), 2)

    def solve_job(self):
        return self.run_json("solve", PARKING, "--config", "main/cluster.toml")[0]["id"]

    def assert_job_exists(self, job_id):
        self.run_neroli("result", job_id, "--config", "main/cluster.toml")

    def replace_hosts(self, new_hosts):
        config = self.directory / "main/cluster.toml"
        for old_host, new_host in new_hosts.items():
            config.write_text(config.read_text().replace(old_host, new_host))

    def wrap_ssh(self, script):
        """Later commands run `script` as ssh, with the real program in $ssh."""
        wrapper = self.write_file("bin/ssh", f"#!/bin/sh\nssh={shutil.which('ssh')}\n{script}\n")
        wrapper.chmod(0o755)
        self.environment["PATH"] = f"{wrapper.parent}:{self.environment['PATH']}"

    def remove_settings_after_release_0_4_0(self):
        settings = json.loads((self.directory / "main/launch.json").read_text())
        new_keys = {"hosts"}
        old_settings = {key: settings[key] for key in settings.keys() - new_keys}
        self.write_file("main/launch.json", json.dumps(old_settings))

    def test_new_addresses_keep_the_jobs_and_the_ssh_users(self):
        user = self.run_program("id", "-un").stdout.strip()
        ssh_config = self.directory / "ssh_config"
        ssh_config.write_text("User absent-user\n" + ssh_config.read_text())
        self.start_hosts([f"{user}@{host}" for host in HOSTS])
        job_id = self.solve_job()
        self.run_cluster("down")
        self.replace_hosts({"127.0.0.1": "127.0.0.4", "127.0.0.2": "127.0.0.5"})
        self.run_cluster("up")
        self.assert_job_exists(job_id)

        # The edit precedes `down`.
        self.replace_hosts({"127.0.0.4": "127.0.0.1", "127.0.0.5": "127.0.0.2"})
        self.assertIn("run `cluster down`", self.run_cluster("up", expected_status=3).stderr)
        self.run_cluster("down")
        self.assertEqual(find_processes(self.remote_directory), [])
        self.run_cluster("up")
        self.assert_job_exists(job_id)

    def test_new_addresses_keep_relative_data_directories(self):
        self.start_hosts(HOSTS)
        job_id = self.solve_job()
        self.run_cluster("down")
        for directory in list(self.remote_directory.glob("*/node-?")):
            (directory.parent / "it's").mkdir(exist_ok=True)
            directory.rename(directory.parent / "it's" / directory.name)
        self.replace_hosts({'"node-': "\"./it's/node-"})
        self.replace_hosts({"127.0.0.1": "127.0.0.4", "127.0.0.2": "127.0.0.5"})
        self.run_cluster("up")
        self.assert_job_exists(job_id)

    def test_directory_of_an_earlier_release_keeps_the_jobs_at_new_addresses(self):
        user = self.run_program("id", "-un").stdout.strip()
        self.start_hosts([f"{user}@{host}" for host in HOSTS])
        job_id = self.solve_job()
        self.run_cluster("down")
        self.remove_settings_after_release_0_4_0()
        self.run_cluster("up", "--remote-dir", "mistyped", expected_status=2)
        self.replace_hosts({"127.0.0.2": "127.0.0.5"})
        self.run_cluster("up")
        self.assert_job_exists(job_id)
        settings = json.loads((self.directory / "main/launch.json").read_text())
        self.assertEqual(settings["ssh_users"]["127.0.0.5"], user)

    def test_ssh_users_follow_machines_that_take_each_other_s_addresses(self):
        hosts = self.write_file("hosts", "anna@127.0.0.1\nben@127.0.0.2\n127.0.0.3")
        self.run_cluster("init", "--hosts", hosts, "--base-port", self.select_base_port(1))
        self.replace_hosts({f"127.0.0.{index}": f"127.0.0.{index + 1}" for index in (3, 2, 1)})
        self.run_cluster("status", expected_status=3)
        settings = json.loads((self.directory / "main/launch.json").read_text())
        self.assertEqual(settings["ssh_users"], {"127.0.0.2": "anna", "127.0.0.3": "ben"})

    def test_replacement_leaves_a_directory_that_another_machine_uses(self):
        self.start_hosts(HOSTS)
        self.run_cluster("down")
        self.replace_hosts({"127.0.0.1": "127.0.0.4"})
        with (self.remote_directory / "127.0.0.1/node-0.pid").open("w") as pid_file:
            fcntl.flock(pid_file, fcntl.LOCK_EX)
            self.run_cluster("up")
        self.assertTrue((self.remote_directory / "127.0.0.1/node-0/jobs.db").exists())

    def test_replacement_leaves_a_saved_copy_of_its_directory(self):
        self.start_hosts(HOSTS)
        self.run_cluster("down", "--id", 0)
        copy = (self.remote_directory / "127.0.0.1").rename(self.remote_directory / "saved")
        self.run_cluster("up")
        self.assertTrue((copy / "node-0/jobs.db").exists())

    def test_remote_directory_changes_only_with_the_data(self):
        self.start_hosts(HOSTS)
        job_id = self.solve_job()
        new_option = ("--remote-dir", self.directory / "moved")
        self.run_cluster("up", *new_option, expected_status=2)
        self.run_cluster("down")
        self.assertIn("0 of 3", self.run_cluster("up", *new_option, expected_status=2).stderr)
        self.remote_directory.rename(new_option[1])
        self.assert_up_waits_for_operator()
        self.run_cluster("down")
        self.run_cluster("up", *new_option)
        self.assert_job_exists(job_id)

    def test_hosts_without_stores_start_after_the_explicit_setting(self):
        self.start_hosts(HOSTS)
        self.run_cluster("down")
        for identity in list(self.remote_directory.glob("*/node-*/identity")):
            shutil.rmtree(identity.parent)
        self.assert_up_waits_for_operator()
        settings = json.loads((self.directory / "main/launch.json").read_text())
        self.write_file("main/launch.json", json.dumps(settings | {"has_started": False}))
        self.run_cluster("up")
        self.assert_cluster_solves()

    def test_damaged_settings_of_a_host_block_no_command(self):
        self.start_hosts(HOSTS)
        path = self.remote_directory / "127.0.0.1/launch.json"
        self.addCleanup(path.write_text, path.read_text())
        path.write_text("{")
        self.run_cluster("reload")
        self.run_cluster("down")
        self.assertEqual(find_processes(self.remote_directory), [])
        self.run_cluster("up")

    def test_damaged_identity_affects_only_its_host(self):
        self.start_hosts(HOSTS)
        job_id = self.solve_job()
        path = self.remote_directory / "127.0.0.1/node-0/identity"
        damaged_text = "cluster 0123456789abcdef node 0"
        path.write_text(damaged_text)
        self.run_cluster("reload")
        self.run_cluster("down")
        self.run_cluster("up")
        self.run_cluster("down")

        for name in ("identity", "identity.copy"):
            path.with_name(name).write_text(damaged_text)
        self.assertIn("host 127.0.0.1 failed", self.run_cluster("up", expected_status=3).stderr)
        self.assert_job_exists(job_id)

    def test_second_cluster_leaves_a_shared_remote_directory_alone(self):
        self.start_hosts(HOSTS)
        process_ids = find_processes(self.remote_directory)
        second = ("--dir", "second")
        self.addCleanup(self.run_neroli, "cluster", "down", *second)
        process = self.run_neroli(
            *("cluster", "up", *second, *NODE_RESOURCES, "--ssh-config", "ssh_config"),
            *("--hosts", self.write_file("more-hosts", "127.0.0.1\n127.0.0.4")),
            *("--base-port", self.select_base_port(1), "--remote-dir", self.remote_directory),
            expected_status=2,
        )
        self.assertIn("another cluster", process.stderr)
        self.run_neroli("cluster", "rotate", "token", "secret", *second)
        self.run_neroli("cluster", "down", *second)
        self.assertEqual(find_processes(self.remote_directory), process_ids)
        self.assertEqual(
            (self.remote_directory / "127.0.0.1/secret").read_text(),
            (self.directory / "main/secret").read_text(),
        )
        self.run_neroli("cluster", "up", *second, "--remote-dir", self.directory / "second-remote")

    def test_reload_applies_a_deleted_token_file(self):
        self.start_hosts(HOSTS)
        self.write_file("client/token", self.run_cluster("add-token", "alice").stdout)
        config = shutil.copy(self.directory / "main/cluster.toml", self.directory / "client")
        self.run_neroli("jobs", "--config", config)
        (self.directory / "main/client_tokens").unlink()
        self.run_cluster("reload")
        self.run_neroli("jobs", "--config", config, expected_status=2)

    def test_token_is_rotated_while_a_host_fails(self):
        self.start_hosts(["127.0.0.1", "127.0.0.2", REFUSING_HOST], 3)
        old_directory = shutil.copytree(self.directory / "main", self.directory / "old")
        self.assertIn(REFUSING_HOST, self.run_cluster("rotate", "token", expected_status=3).stderr)
        process = self.run_neroli("cluster", "status", "--dir", old_directory, expected_status=3)
        self.assertEqual(process.stdout.count("refuses the token"), 2)
        self.assert_cluster_solves()

    def test_token_that_is_revoked_during_a_restart_stays_revoked(self):
        self.start_hosts(HOSTS)
        self.write_file("client/token", self.run_cluster("add-token", "alice").stdout)
        shutil.copy(self.directory / "main/cluster.toml", self.directory / "client")
        self.wrap_ssh(
            'case "$*" in *"TERM KILL"*)\n'
            "  touch stopping; until test -e resume; do sleep 0.05; done\n"
            'esac\nexec "$ssh" "$@"'
        )
        with ThreadPoolExecutor() as executor:
            restart = executor.submit(self.run_cluster, "restart", "--id", 0)
            try:
                wait_until((self.directory / "stopping").exists, "the restart stops node 0")
                self.run_cluster("revoke-token", "alice")
            finally:
                self.write_file("resume", "")
            restart.result()
        process = self.run_neroli("cluster", "status", "--dir", "client", expected_status=3)
        self.assertEqual(process.stdout.count("refuses the token"), 3)

    def test_host_that_hangs_fails_after_a_timeout(self):
        self.start_hosts(["127.0.0.1", "127.0.0.2"])
        self.wrap_ssh('case "$*" in *"-- 127.0.0.2 "*) exec sleep 1000; esac\nexec "$ssh" "$@"')
        self.addCleanup((self.directory / "bin/ssh").unlink)
        self.assertIn(
            "127.0.0.2 failed: timeout", self.run_cluster("down", expected_status=3).stderr
        )
        self.assertEqual(len(find_processes(self.remote_directory)), 1)

    def test_host_whose_writes_hang_fails_before_the_copy(self):
        self.start_hosts(["127.0.0.1", "127.0.0.2"])
        self.wrap_ssh(
            'case "$*" in *"-- 127.0.0.2 "*mkdir*) exec sleep 1000; esac\nexec "$ssh" "$@"'
        )
        self.addCleanup((self.directory / "bin/ssh").unlink)
        errors = self.run_cluster("add-token", "alice", expected_status=3).stderr
        self.assertIn("127.0.0.2 failed: timeout", errors)
        self.assertNotIn("127.0.0.1 failed", errors)

    def test_down_needs_neither_the_program_name_nor_the_installed_program(self):
        self.start_hosts(HOSTS)
        for program in self.remote_directory.glob("*/neroli"):
            program.unlink()
            program.touch()
        self.run_program(
            shutil.copy(BINARY, self.directory / "renamed"), "cluster", "down", "--dir", "main"
        )
        self.assertEqual(find_processes(self.remote_directory), [])

    def test_down_tolerates_a_node_that_ends_just_before_its_stop(self):
        self.start_hosts(HOSTS[:1])
        (process_id,) = find_processes(self.remote_directory)
        # The node ends between the test of its process and the signal.
        stop = f"kill {process_id}; while test -e /proc/{process_id}/exe; do sleep 0.1; done;"
        script = f"$(printf %s \"$1\" | sed 's|kill -s $signal|{stop} touch stopped; &|')"
        self.wrap_ssh(f'shift $(($# - 1)); exec sh -c "{script}"')
        self.run_cluster("down")
        self.assertTrue((self.directory / "stopped").exists())

    def test_down_spares_a_process_that_has_reused_the_listed_process_id(self):
        self.start_hosts(HOSTS[:1])
        (process_id,) = find_processes(self.remote_directory)
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
            self.wrap_ssh(f'"$ssh" "$@" | sed s,/{process_id}/,/{process.pid}/,')
            self.addCleanup((self.directory / "bin/ssh").unlink)
            self.assertIn("still running", self.run_cluster("down", expected_status=1).stderr)
        self.assertEqual(process.returncode, 0)

    def test_second_cluster_does_not_stop_nodes_whose_data_is_elsewhere(self):
        self.start_hosts(HOSTS, options=("--data-dir", self.directory / "disk's"))
        job_id = self.solve_job()
        self.assertTrue((self.directory / "disk's/2/jobs.db").exists())
        self.run_neroli(
            *("cluster", "init", "--dir", "second", "--ssh-config", "ssh_config"),
            *("--hosts", "hosts", "--base-port", self.select_base_port(3)),
            *("--remote-dir", self.remote_directory),
        )
        self.run_neroli("cluster", "down", "--dir", "second")
        self.assertEqual(len(find_processes(self.remote_directory)), 3)
        self.run_cluster("down")
        self.assertEqual(find_processes(self.remote_directory), [])
        self.addCleanup(self.run_neroli, "cluster", "down", "--dir", "second")
        errors = self.run_neroli("cluster", "up", "--dir", "second", expected_status=2).stderr
        self.assertIn("another cluster", errors)
        self.run_cluster("up")
        self.assert_job_exists(job_id)

    def test_nodes_of_a_deleted_host_directory_restart_and_stop(self):
        self.start_hosts(HOSTS)
        job_id = self.solve_job()
        shutil.rmtree(self.remote_directory / HOSTS[0])
        self.run_cluster("restart", "--id", 0)
        self.assert_job_exists(job_id)
        shutil.rmtree(self.remote_directory)
        self.run_cluster("down", "--id", 1)
        self.assertEqual(len(find_processes(self.remote_directory)), 2)
        self.run_cluster("down")
        self.assertEqual(find_processes(self.remote_directory), [])

    def test_libraries_are_found_in_a_directory_with_a_colon(self):
        """The directory of a host with an IPv6 address has colons too."""
        self.remote_directory = self.directory / "remote:1"
        self.start_hosts(["127.0.0.1"])
        (process_id,) = find_processes(self.remote_directory)
        mappings = Path(f"/proc/{process_id}/maps").read_text()
        self.assertIn(f"{self.remote_directory}/127.0.0.1/libhwy", mappings)

    def test_copy_syncs_each_file_before_its_rename_and_the_directory_after_it(self):
        self.start_hosts(["127.0.0.1"])
        log = self.directory / "calls"
        for name in ("sync", "mv"):
            script = f'#!/bin/sh\necho {name} "$@" >>{log}\nexec {shutil.which(name)} "$@"\n'
            self.write_file(f"bin/{name}", script).chmod(0o755)
        self.wrap_ssh('shift $(($# - 1)); exec sh -c "$1"')
        self.run_cluster("rotate", "secret")
        self.assertRegex(
            log.read_text(), r"sync .*staging/secret(.*\n)+mv .* secret\n(.*\n)*sync -- \.\n"
        )

    def test_interrupted_copy_keeps_the_installed_files(self):
        self.start_hosts(HOSTS)
        self.wrap_ssh('head -c 1000000 | "$ssh" "$@"')
        self.run_cluster("reload", expected_status=3)
        program = self.remote_directory / "127.0.0.1/neroli"
        self.assertEqual(program.stat().st_size, BINARY.stat().st_size)


if __name__ == "__main__":
    run_tests()
