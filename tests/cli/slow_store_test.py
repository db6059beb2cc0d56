"""Nodes whose job stores take long to load. Each test of `cluster up` outlasts its timeout."""

import re
import shutil
import subprocess

from support import PARKING, CommandTest, run_tests

# Delays one thread's reads of those pages that an empty store lacks.
SLOW_READ_SOURCE = """
#define _GNU_SOURCE
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  static int read_count;
  char name[16];
  prctl(PR_GET_NAME, name);
  if (size == 4096 && offset > 100000 && !strcmp(name, THREAD_NAME) && read_count++ < READ_COUNT)
    sleep(SECONDS);
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
"""
TIMEOUT_SECONDS = 120
JOB_COUNT = 3000  # The store exceeds the cache of SQLite, so its load reads it again.
OPENING_THREAD = "neroli-open"
LOADING_THREAD = "neroli-record"


class SlowStoreCase(CommandTest):
    def setUp(self):
        super().setUp()
        config = self.start_cluster("main", 1)
        self.run_neroli("solve", *[PARKING] * JOB_COUNT, "--config", config)
        self.run_cluster("down")

    def delay_reads(self, thread_name, read_count, seconds):
        library_path = self.directory / "slow_read.so"
        command = ["cc", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
        command += [f'-DTHREAD_NAME="{thread_name}"', f"-DREAD_COUNT={read_count}"]
        subprocess.run(
            [*command, f"-DSECONDS={seconds}"], input=SLOW_READ_SOURCE, text=True, check=True
        )
        self.environment["LD_PRELOAD"] = str(library_path)


class SlowOpenTest(SlowStoreCase):
    def test_up_waits_for_an_open_that_advances(self):
        self.delay_reads(OPENING_THREAD, TIMEOUT_SECONDS + 15, 1)
        self.run_cluster("up")


class SlowLoadTest(SlowStoreCase):
    def test_up_waits_for_a_load_that_advances(self):
        self.delay_reads(LOADING_THREAD, TIMEOUT_SECONDS + 15, 1)
        self.assertIn("catching up", self.run_cluster("up").stderr)


class HungOpenTest(SlowStoreCase):
    def test_up_gives_up_on_an_open_that_hangs(self):
        self.delay_reads(OPENING_THREAD, 1, 3600)
        self.assertIn("did not start", self.run_cluster("up", expected_status=3).stderr)


class RestoredStoreTest(SlowStoreCase):
    def test_nodes_without_jobs_wait_for_a_restored_store(self):
        config = self.start_cluster("new", 3)
        self.run_neroli("cluster", "down", "--dir", "new")
        shutil.copy(self.directory / "main/node-0/jobs.db", self.directory / "new/node-0")
        self.delay_reads(OPENING_THREAD, 1, 15)
        self.run_neroli("cluster", "up", "--dir", "new")
        log = config.with_name("node-1.log").read_text()
        record_counts = re.findall(r"caught up from \d nodes with (\d+) job records", log)
        self.assertEqual(list(map(int, record_counts)), [0, JOB_COUNT])


if __name__ == "__main__":
    run_tests()
