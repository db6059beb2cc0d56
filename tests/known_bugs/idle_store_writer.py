"""A killed node must start while an idle program has its jobs.db open for writing.

--control opens the file read-only.
"""

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["64MiB"])
    cluster.submit_job(0, harness.read_workload("small-parking"), wait=30)
    with (cluster.get_data_directory(0) / "jobs.db").open("rb" if arguments.control else "r+b"):
        cluster.kill_nodes([0])
        cluster.start_nodes([0])
        process = cluster.processes[0]
        harness.wait_until(lambda: process.poll() or cluster.are_healthy([0]), 60)
    return bool(process.poll()), f"errors={cluster.search_logs('cannot open job store')}"


harness.run_case(check_promise)
