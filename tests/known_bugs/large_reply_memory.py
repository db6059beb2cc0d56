"""Reads of a long solution must keep a node within --memory. --control reads a short one."""

import json
import sys
import time
from pathlib import Path

import rig

sys.path += [str(Path(__file__).resolve().parents[1] / name) for name in ("cli", "http")]
from request_isolation_test import create_ring_puzzle

MEMORY_MEBIBYTES = 64


def check_promise(arguments):
    cluster = rig.Cluster([f"{MEMORY_MEBIBYTES}MiB"], thread_count=2)
    text = json.dumps(create_ring_puzzle(64, row_count=3 if arguments.control else 15))
    job_id = cluster.submit_job(0, text, wait=60)["id"]
    cluster.submit_job(0, rig.read_workload("sliding-step-2g"))
    time.sleep(10)
    for _ in range(10):
        cluster.get_job(0, job_id)
        cluster.send_request(0, "POST", "/v1/jobs", text)
        cluster.send_request(0, "GET", "/v1/records")
        cluster.send_request(0, "POST", "/v1/batch/get", {"ids": [job_id] * 2})
    peak = cluster.get_peak_rss_mebibytes(0)
    return peak > MEMORY_MEBIBYTES, f"peak RSS {peak:.1f} of {MEMORY_MEBIBYTES} MiB"


rig.run_case(check_promise)
