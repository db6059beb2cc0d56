"""The only node of a cluster must end a job whose position files it cannot read.

--control omits the read errors.
"""

import os
from pathlib import Path

import rig


def check_promise(arguments):
    library_path = Path(os.environ["NEROLI_BINARY"]).parent / "tests/known_bugs/libread_errors.so"
    rig.require_condition(library_path.exists(), "build the target read_errors")
    cluster = rig.Cluster(["512MiB"])
    if not arguments.control:
        cluster.kill_nodes([0])
        cluster.start_nodes([0], LD_PRELOAD=str(library_path))
        cluster.require_all_healthy()
    text = rig.read_workload("sliding-skewed")
    job_id = cluster.submit_job(0, text, representation="matrices")["id"]

    def count_restarts():
        return len(cluster.search_logs("starting at depth 0"))

    def has_ended():
        return cluster.get_job(0, job_id).get("state") in rig.ENDED_STATES

    rig.wait_until(lambda: has_ended() or count_restarts() >= 4, 120)
    restart_count = count_restarts()
    return restart_count >= 4, f"{restart_count=}"


rig.run_case(check_promise)
