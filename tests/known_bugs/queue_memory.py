"""An imported queue must not take a node beyond --memory.

A node of 2 GiB exports 50,000 unfinished jobs, and one of 64 MiB imports them. --control has 5,000.
"""

import tomllib

import harness

MEMORY_MEBIBYTES = 64


def check_promise(arguments):
    source = harness.Cluster(["2GiB"], base_port=harness.BASE_PORT + 100)
    entry = {
        "puzzle": tomllib.loads(harness.read_workload("sliding-step-40g")),
        "representation": "positions",
    }
    for _ in range(5 if arguments.control else 50):
        source.submit_batch(0, [entry] * 1000)
    backup_path = source.directory / "backup.json"
    harness.run_neroli("export", backup_path, "--config", source.config_path)
    source.kill_nodes([0])

    cluster = harness.Cluster([f"{MEMORY_MEBIBYTES}MiB"])
    harness.run_neroli("import", backup_path, "--config", cluster.config_path, check=False)
    peak = cluster.get_peak_rss_mebibytes(0)
    return peak > MEMORY_MEBIBYTES, f"peak RSS {peak:.1f} of {MEMORY_MEBIBYTES} MiB"


harness.run_case(check_promise)
