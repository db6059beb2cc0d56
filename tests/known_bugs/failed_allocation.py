"""A search whose allocation fails must not end its node.

The limit on the node's data segment falls below what it uses, even without its reserve.
--control leaves the limit unchanged.
"""

import resource

import harness

LIMIT_BYTES = 1 << 20


def check_promise(arguments):
    cluster = harness.Cluster(["2GiB"], thread_count=2)
    cluster.submit_job(0, harness.read_workload("small-tokens"), wait=30)
    process = cluster.processes[0]
    job = cluster.submit_job(0, harness.read_workload("sliding-piece-150m"))
    if not arguments.control:
        resource.prlimit(process.pid, resource.RLIMIT_DATA, (LIMIT_BYTES, LIMIT_BYTES))
    harness.wait_until(
        lambda: (
            process.poll() is not None
            or cluster.get_job(0, job["id"]).get("state") in harness.ENDED_STATES
        ),
        60,
    )
    return process.poll() is not None, f"{process.poll()=}, {cluster.search_logs('bad_alloc')}"


harness.run_case(check_promise)
