"""`cluster up` must wait for a node that still reads its job store after 120 s.

Each read of a page takes 1 s, which stands for a large store. --control omits that delay.
"""

import os
import signal
import subprocess

import harness

SLOW_READ_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (size == 4096) { sleep(1); write(2, "read a page\\n", 12); }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
"""


def check_promise(arguments):
    cluster = harness.Cluster(["128MiB"])
    for _ in range(400):
        cluster.submit_job(0, harness.read_workload("small-parking"), wait=30)
    cluster.kill_nodes([0], signal.SIGTERM)
    directory = cluster.config_path.parent
    if not arguments.control:
        library_path = cluster.directory / "slow_read.so"
        command = ["cc", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
        subprocess.run(command, input=SLOW_READ_SOURCE, text=True, check=True)
        os.environ["LD_PRELOAD"] = str(library_path)
    process = harness.run_neroli(
        "cluster", "up", "--dir", directory, "--memory=128MiB", check=False
    )
    if process.returncode == 0:
        return False, "up has waited"

    def count_page_reads():
        return (directory / "node-0.log").read_text().count("read a page")

    read_count = count_page_reads()
    is_loading = harness.wait_until(lambda: count_page_reads() > read_count, 10)
    return is_loading, f"up exits with {process.returncode} after {read_count=}, {is_loading=}"


harness.run_case(check_promise)
