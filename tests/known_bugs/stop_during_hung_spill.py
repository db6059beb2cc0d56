"""A node must exit after SIGINT although a spill never returns.

--control lets the spills return.
"""

import signal
import subprocess

import harness

HUNG_SPILL_SOURCE = """
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", descriptor);
  readlink(link, path, sizeof path - 1);
  static volatile int has_spilled;
  if (!has_spilled && strstr(path, "/positions/.temporary-")) {
    has_spilled = 1;
    write(2, "first spill\\n", 12);
  }
  while (has_spilled && strstr(path, "/positions/") && *getenv("SPILL_HANGS") == '1') sleep(1);
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
"""


def check_promise(arguments):
    cluster = harness.Cluster(["64MiB"])
    library_path = cluster.directory / "hung_spill.so"
    command = ["cc", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
    subprocess.run(command, input=HUNG_SPILL_SOURCE, text=True, check=True)
    cluster.kill_nodes([0], signal.SIGTERM)
    hang_setting = "0" if arguments.control else "1"
    cluster.start_nodes([0], LD_PRELOAD=str(library_path), SPILL_HANGS=hang_setting)
    cluster.require_all_healthy()
    text = harness.read_workload("parking-slide-2g")
    job_id = cluster.submit_job(0, text, representation="positions")["id"]
    has_spilled = harness.wait_until(lambda: cluster.search_logs("first spill"), 120)
    harness.require_condition(has_spilled, "the node has not spilled")
    cluster.send_request(0, "POST", f"/v1/jobs/{job_id}/cancel")
    process = cluster.processes[0]
    process.send_signal(signal.SIGINT)
    has_exited = harness.wait_until(lambda: process.poll() is not None, 15)
    return not has_exited, f"15 s after SIGINT, {has_exited=}"


harness.run_case(check_promise)
