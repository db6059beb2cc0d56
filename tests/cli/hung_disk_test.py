"""Nodes whose position disks hang in their first spill."""

import signal
import subprocess

from service_case import ServiceCase
from support import BINARY, HUARONG_DAO, WORKLOADS, run_tests, wait_until

# From the first write to a spill file on, every write to a position file blocks while the file
# `blocker` exists. Each process that blocks creates the file `blocked-PID`.
BLOCKING_LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  char name[64], path[4096] = "";
  sprintf(name, "/proc/self/fd/%d", descriptor);
  readlink(name, path, sizeof path - 1);
  static volatile int has_spilled;
  if (!has_spilled && strstr(path, "/positions/.temporary-")) {
    has_spilled = 1;
    sprintf(name, "blocked-%d", getpid());
    close(creat(name, 0600));
  }
  while (has_spilled && strstr(path, "/positions/") && access("blocker", F_OK) == 0) usleep(10000);
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
"""
CONFIG_OPTION = "--config=main/cluster.toml"
# It takes several tasks per depth, and fits in memory.
MEDIUM_PUZZLE = WORKLOADS / "small-wide-board.toml"


class HungDiskTest(ServiceCase):
    def start_blocked_search(self, node_count):
        """Returns the ID of a job whose spill has blocked on some node."""
        source = self.write_file("block.c", BLOCKING_LIBRARY_SOURCE)
        self.run_program("cc", "-w", "-shared", "-fPIC", source, "-o", "block.so")
        self.write_file("blocker", "")
        self.run_cluster("init", "--local", node_count)
        self.processes = []
        for node_id in range(node_count):
            arguments = f"--id={node_id} --data-dir=data-{node_id} --threads=1 --memory=64MiB"
            process = subprocess.Popen(
                [BINARY, "node", CONFIG_OPTION, *arguments.split()],
                cwd=self.directory,
                env=self.environment | {"LD_PRELOAD": str(self.directory / "block.so")},
            )
            self.processes.append(self.enterContext(process))
            self.addCleanup(process.kill)
        puzzle = WORKLOADS / "parking-slide-2g.toml"
        [job] = self.run_json("submit", puzzle, CONFIG_OPTION, "--representation=positions")
        wait_until(lambda: any(self.directory.glob("blocked-*")), "a node spills")
        return job["id"]

    def assert_solves(self, puzzle):
        [job] = self.run_json("solve", puzzle, CONFIG_OPTION, "--force")
        self.assert_expected_result(puzzle, job["result"])

    def test_single_node_runs_other_jobs_and_exits(self):
        job_id = self.start_blocked_search(1)
        self.assert_solves(HUARONG_DAO)
        self.run_neroli("cancel", job_id, CONFIG_OPTION)
        self.assert_solves(MEDIUM_PUZZLE)
        self.processes[0].send_signal(signal.SIGINT)
        self.processes[0].wait(timeout=15)

    def test_single_node_continues_its_search_when_the_disk_returns(self):
        job_id = self.start_blocked_search(1)
        position_count = self.get_job(job_id, CONFIG_OPTION)["progress"]["positions_so_far"]
        (self.directory / "blocker").unlink()

        def has_advanced():
            progress = self.get_job(job_id, CONFIG_OPTION)["progress"]
            return progress["positions_so_far"] > 2 * position_count

        wait_until(has_advanced, "the search advances")


if __name__ == "__main__":
    run_tests()
