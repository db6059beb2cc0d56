"""`generate --config` must not find a healthy cluster unavailable because it has many threads.

--control uses one thread.
"""

import harness


def check_promise(arguments):
    cluster = harness.Cluster(["256MiB"])
    process = harness.run_neroli(
        *("generate", "--config", cluster.config_path, "--threads", 1 if arguments.control else 64),
        *("--count", 2000, "--min-moves", 30, "--max-moves", 38, "--max-seconds", 90),
        check=False,
    )
    cluster.require_all_healthy()
    return process.returncode == 3, f"generate has {process.returncode=}"


harness.run_case(check_promise)
