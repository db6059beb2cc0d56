"""A search whose allocation fails must not end its node.

The limit on the node's data segment falls far below --memory after its start.
--control leaves the limit unchanged.
"""

import re
import resource
from pathlib import Path

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["2GiB"], thread_count=2)
    cluster.submit_job(0, harness.read_workload("small-tokens"), wait=30)
    process = cluster.processes[0]
    if not arguments.control:
        status = Path(f"/proc/{process.pid}/status").read_text()
        limit_bytes = int(re.search(r"VmData:\s*(\d+)", status)[1]) * 1024 + (10 << 20)
        resource.prlimit(process.pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
    job = cluster.submit_job(0, harness.read_workload("sliding-piece-150m"))
    harness.wait_until(
        lambda: (
            process.poll() is not None
            or cluster.get_job(0, job["id"]).get("state") in harness.ENDED_STATES
        ),
        60,
    )
    return process.poll() is not None, f"{process.poll()=}, {cluster.search_logs('bad_alloc')}"


harness.run_case(check_promise)
