"""Empty nodes must wait 10 s for the only node with jobs, if it is killed while it opens its store.

One empty node restarts at the same time. --control omits that restart.
"""

import shutil
import subprocess
import time

import rig

SLOW_OPEN_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
#define WRAP(name) int name(const char* path, int flags, int mode) { \\
  if (strstr(path, "jobs.db")) sleep(60); \\
  return ((int (*)(const char*, int, int))dlsym(RTLD_NEXT, #name))(path, flags, mode); }
WRAP(open) WRAP(open64)
"""


def build_slow_open_library(directory):
    path = directory / "slow_open.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", path]
    subprocess.run(command, input=SLOW_OPEN_SOURCE, text=True, check=True)
    return str(path)


def check_promise(arguments):
    cluster = rig.Cluster(["128MiB"] * 3)
    library_path = build_slow_open_library(cluster.directory)
    job_id = cluster.submit_job(0, rig.read_workload("small-parking"), wait=60)["id"]

    def is_job_missing():
        return cluster.send_request(1, "GET", f"/v1/jobs/{job_id}")[0] == 404

    for round_index in range(arguments.round_count):
        cluster.kill_nodes(list(cluster.processes))
        for node_id in (1, 2):
            shutil.rmtree(cluster.get_data_directory(node_id))
        cluster.start_nodes([0], LD_PRELOAD=library_path)
        time.sleep(1)
        cluster.start_nodes([1, 2])
        time.sleep(4)
        rig.require_condition(not is_job_missing(), "the job got 404 before the kill of node 0")
        restarted_ids = [] if arguments.control else [1 + round_index % 2]
        kill_time = time.monotonic()
        cluster.kill_nodes([0, *restarted_ids])
        cluster.start_nodes(restarted_ids)
        is_missing = rig.wait_until(is_job_missing, 8)
        elapsed_seconds = time.monotonic() - kill_time
        if is_missing and elapsed_seconds < 9:
            return True, f"the job got 404 after {elapsed_seconds=:.1f}, {round_index=}"
    return False, f"no 404 in {arguments.round_count} rounds"


rig.run_case(check_promise, round_count=8)
