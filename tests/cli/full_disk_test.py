"""Node 0 of three starts on a full volume that has position files.

The tests run in a mount namespace.
"""

import errno
import fcntl
import os
import shutil
import signal
import subprocess
import sys

from service_case import ServiceCase
from support import BINARY, LARGE_PUZZLE, NODE_RESOURCES, PARKING, SKIPPED_EXIT_STATUS, run_tests

NAMESPACE_PREFIX = [
    *("unshare", "--user", "--map-root-user", "--mount", "--net"),
    *("sh", "-ec", 'ip link set lo up; exec "$@"', "sh"),
]
NAMESPACE_VARIABLE = "NEROLI_TEST_HAS_NAMESPACE"
CONFIG_OPTION = "--config=main/cluster.toml"


class FullDiskTest(ServiceCase):
    def start_nodes(self, volume_name):
        """Mounts a small volume on `volume_name`, and kills node 0 after 30 jobs."""
        self.volume = self.directory / volume_name
        self.volume.mkdir(parents=True)
        self.run_program("mount", "-n", "-t", "tmpfs", "-o", "size=64m", "tmpfs", self.volume)
        self.addCleanup(self.run_program, "umount", "-nl", self.volume)
        self.run_cluster("init", "--local", 3, *NODE_RESOURCES)
        for name in ("node-1", "node-2"):
            (self.directory / name).mkdir()
            (self.directory / "main" / name).symlink_to(self.directory / name)
        self.addCleanup(self.run_cluster, "down")
        self.run_cluster("up")
        # The checkpoint of these records extends the database at the next start.
        for _ in range(30):
            self.run_neroli("solve", PARKING, CONFIG_OPTION)
        with (self.directory / "main/node-0.pid").open() as pid_file:
            os.kill(int(pid_file.read()), signal.SIGKILL)
            fcntl.flock(pid_file, fcntl.LOCK_SH)

    def submit_large_job(self):
        return self.run_neroli("submit", LARGE_PUZZLE, CONFIG_OPTION).stdout.strip()

    def write_position_file(self, job_id):
        return self.write_file(f"main/node-0/positions/{job_id}-0", "0" * (4 << 20))

    def fill_volume(self):
        # The log of a running node can take a page after a measurement of the free space.
        with self.assertRaisesRegex(OSError, os.strerror(errno.ENOSPC)):
            (self.volume / "filler").write_bytes(bytes(shutil.disk_usage(self.volume).total))

    def test_node_removes_the_files_of_a_running_job(self):
        self.start_nodes("main/node-0")
        job_id = self.submit_large_job()
        self.wait_until_running(job_id, CONFIG_OPTION)
        self.write_position_file(job_id)
        self.fill_volume()
        self.run_cluster("up")
        self.wait_until_running(job_id, CONFIG_OPTION)
        self.run_neroli("cancel", job_id, CONFIG_OPTION)

    def test_node_removes_its_files_without_a_majority(self):
        self.start_nodes("main/node-0")
        path = self.write_position_file(self.run_json("solve", PARKING, CONFIG_OPTION)[0]["id"])
        self.run_cluster("down")
        self.fill_volume()
        process = self.run_cluster("up", "--id", 0, expected_status=None)
        self.assertNotIn("disk is full", process.stderr)
        self.assertFalse(path.exists())
        self.run_cluster("up")

    def test_node_keeps_files_that_are_not_its_own(self):
        self.start_nodes("main/node-0")
        path = self.write_file("main/node-0/positions/notes.txt", "0" * (4 << 20))
        self.fill_volume()
        self.assertIn("disk is full", self.run_cluster("up", expected_status=3).stderr)
        self.assertTrue(path.exists())

    def test_up_frees_space_for_its_copy_over_ssh(self):
        self.install_local_ssh()
        self.volume = self.directory / "remote"
        self.volume.mkdir()
        size = 2 * BINARY.stat().st_size + (64 << 20)
        self.run_program("mount", "-n", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", self.volume)
        self.addCleanup(self.run_program, "umount", "-nl", self.volume)
        hosts = self.write_file("hosts", "127.0.0.1\n")
        self.addCleanup(self.run_cluster, "down")
        self.run_cluster("up", "--hosts", hosts, "--remote-dir", self.volume, *NODE_RESOURCES)
        self.run_cluster("down")
        [directory] = self.volume.glob("*/node-0/positions")
        (directory / "ab-0.log").write_bytes(bytes(shutil.disk_usage(self.volume).free))
        self.run_cluster("up")

    def test_up_frees_space_for_the_pid_file(self):
        self.start_nodes("main")
        self.run_cluster("down", "--id", 0)
        self.write_position_file(self.run_json("solve", PARKING, CONFIG_OPTION)[0]["id"])
        self.fill_volume()
        self.run_cluster("up")


if __name__ == "__main__":
    if NAMESPACE_VARIABLE in os.environ:
        run_tests()
    if subprocess.run([*NAMESPACE_PREFIX, "true"]).returncode != 0:
        sys.exit(SKIPPED_EXIT_STATUS)
    command = [*NAMESPACE_PREFIX, sys.executable, "-B", *sys.argv]
    os.execvpe(command[0], command, os.environ | {NAMESPACE_VARIABLE: "1"})
