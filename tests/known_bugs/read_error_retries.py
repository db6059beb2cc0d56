"""One node's read errors must cost few recoveries. --control omits them."""

import os
import time
from pathlib import Path

import rig

MAX_RECOVERY_COUNT = 10


def check_promise(arguments):
    library_path = Path(os.environ["NEROLI_BINARY"]).parent / "tests/known_bugs/libread_errors.so"
    rig.require_condition(library_path.exists(), "build the target read_errors")
    cluster = rig.Cluster(["1GiB"] * 5)
    if not arguments.control:
        cluster.kill_nodes([1])
        cluster.start_nodes([1], LD_PRELOAD=str(library_path))
        cluster.require_all_healthy()
    cluster.submit_job(2, rig.read_workload("sliding-step-40g"), representation="positions")
    time.sleep(1)
    job_id = cluster.submit_job(0, rig.read_workload("sliding-skewed"), wait=60)["id"]
    recovery_count = cluster.get_job(0, job_id, wait=60)["statistics"]["recoveries"]
    return recovery_count > MAX_RECOVERY_COUNT, f"{recovery_count=}"


rig.run_case(check_promise)
