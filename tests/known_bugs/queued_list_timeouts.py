"""Without a majority, each of 12 concurrent lists must get 503 after about 3 s.

--control sends 2 lists.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["256MiB"] * 3)
    cluster.submit_job(0, harness.read_workload("small-parking"), wait=30)
    for node_id in (1, 2):
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
    list_count = 2 if arguments.control else 12
    start_time = time.monotonic()
    with ThreadPoolExecutor(list_count) as executor:
        statuses = set(
            executor.map(lambda _: cluster.send_request(0, "GET", "/v1/jobs")[0], range(list_count))
        )
    elapsed_seconds = time.monotonic() - start_time
    harness.require_condition(statuses == {503}, f"the lists got {statuses=}")
    return elapsed_seconds > 8, f"the last list got 503 after {elapsed_seconds:.1f} s"


harness.run_case(check_promise)
