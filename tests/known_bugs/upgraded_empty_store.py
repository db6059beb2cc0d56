"""After an upgrade from 0.3.0, a majority with intact stores must serve the jobs.

Nodes 0 and 1 of the 0.3.0 fixture start. The store of node 1 has no record, as if that node had
been down since before the first job. --control keeps its records.
"""

import contextlib
import json
import re
import shutil
import sqlite3
import subprocess
import tempfile
from pathlib import Path

import harness

FIXTURE_PATH = Path(__file__).resolve().parents[1] / "fixtures" / "cluster-0.3.0.tar.xz"
NONCE_PATTERN = re.compile(r"cluster_nonce = .*")
# An unpacked store is a copy. This library dates every file's birth 20 years back, before the jobs.
EARLY_BIRTH_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>
int statx(int directory, const char* path, int flags, unsigned mask, struct statx* status) {
  int result = ((typeof(&statx))dlsym(RTLD_NEXT, "statx"))(directory, path, flags, mask, status);
  if (result == 0) status->stx_btime.tv_sec -= 20 * 365 * 86400;
  return result;
}
"""


def check_promise(arguments):
    old_directory = Path(tempfile.mkdtemp())
    subprocess.run(["tar", "-xf", FIXTURE_PATH, "--no-same-owner"], cwd=old_directory, check=True)
    library_path = old_directory / "early_birth.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
    subprocess.run(command, input=EARLY_BIRTH_SOURCE, text=True, check=True)
    if not arguments.control:
        with contextlib.closing(sqlite3.connect(old_directory / "node-1" / "jobs.db")) as database:
            database.executescript("DELETE FROM jobs")

    cluster = harness.Cluster(["256MiB"] * 3)
    cluster.kill_nodes(cluster.node_ids)
    nonce_line = NONCE_PATTERN.search((old_directory / "cluster.toml").read_text())[0]
    cluster.config_path.write_text(NONCE_PATTERN.sub(nonce_line, cluster.config_path.read_text()))
    for node_id in cluster.node_ids:
        shutil.rmtree(cluster.get_data_directory(node_id))
        shutil.move(old_directory / f"node-{node_id}", cluster.get_data_directory(node_id))

    job_id = json.loads((old_directory / "ended-jobs.jsonl").read_text().splitlines()[0])["id"]
    cluster.start_nodes([0, 1], LD_PRELOAD=str(library_path))
    harness.wait_until(lambda: cluster.are_healthy([0, 1]), 20)
    status, _ = cluster.send_request(0, "GET", f"/v1/jobs/{job_id}")
    cluster.start_nodes([2], LD_PRELOAD=str(library_path))
    cluster.require_all_healthy()
    harness.require_condition(cluster.get_job(1, job_id), f"{job_id=} is missing with all nodes up")
    return status != 200, f"{status=} while node 2 is down"


harness.run_case(check_promise)
