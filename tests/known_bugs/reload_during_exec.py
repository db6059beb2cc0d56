"""SIGHUP must not end a node that the dynamic loader is still relocating.

--control sends the signal once the node is healthy.
"""

import signal

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["96MiB"])
    cluster.kill_nodes([0], signal.SIGTERM)
    cluster.start_nodes([0])
    if arguments.control:
        cluster.require_all_healthy()
    process = cluster.processes[0]
    process.send_signal(signal.SIGHUP)
    has_outcome = harness.wait_until(lambda: process.poll() or cluster.search_logs("SIGHUP"), 60)
    harness.require_condition(has_outcome, "node 0 has neither exited nor reloaded")
    return process.poll() == -signal.SIGHUP, f"exit_status={process.poll()}"


harness.run_case(check_promise)
