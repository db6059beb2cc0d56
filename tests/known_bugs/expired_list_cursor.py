"""`jobs --sort optimal_moves --limit 0` must list all jobs although the cluster restarts meanwhile.

--control omits the restart.
"""

import os
import signal
import subprocess

import harness

LOT = "oooooooooBooAAoBoooooooooooooooooooo"


def check_promise(arguments):
    cluster = harness.Cluster(["256MiB"])
    failing_entry = {"text": LOT, "max_positions": 1}
    for entries in ([{"text": LOT}] * 1000, [failing_entry]):
        cluster.submit_batch(0, entries, wait=50)
    command = [os.environ["NEROLI_BINARY"], "jobs", "--sort=optimal_moves", "--limit=0", "--json"]
    client = subprocess.Popen(
        [*command, "--config", cluster.config_path],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    )
    # The first page exceeds the pipe's capacity, so the client blocks before its second request.
    harness.require_condition(client.stdout.read(1), "the client printed no job")
    cluster.submit_batch(0, [failing_entry])
    if not arguments.control:
        cluster.kill_nodes([0], signal.SIGTERM)
        cluster.start_nodes([0])
        cluster.require_all_healthy()
    errors = client.communicate()[1].decode().strip()
    return client.returncode != 0, f"jobs exits with {client.returncode}: {errors}"


harness.run_case(check_promise)
