"""`auto` must not choose matrices that are far slower than positions. --control gives it 2 GiB."""

import harness


def count_positions(memory, representation):
    """Returns the number of positions that one node finds in 30 s."""
    cluster = harness.Cluster([memory], thread_count=2)
    text = harness.read_workload("sliding-piece-2g")
    job = cluster.submit_job(0, text, representation=representation, wait=30)
    cluster.kill_nodes([0])
    if job["state"] == "complete":
        return job["result"]["reachable_positions"]
    return job["progress"]["positions_so_far"]


def check_promise(arguments):
    memory = "2GiB" if arguments.control else "512MiB"
    auto_count, position_count = (count_positions(memory, name) for name in ("auto", "positions"))
    return 3 * auto_count < position_count, f"{auto_count=}, {position_count=}"


harness.run_case(check_promise)
