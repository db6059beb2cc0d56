"""A search with little memory must spill little more than each label and its candidates once.

Those take about 150 bytes per expanded label of this lot. --control gives the search 1 GiB.
"""

import json

import harness

MAX_BYTES_PER_LABEL = 200


def check_promise(arguments):
    path = harness.WORKLOAD_DIRECTORY / "parking-slide-2g.toml"
    memory = "1GiB" if arguments.control else "64MiB"
    process = harness.run_neroli("solve", path, "--json", "--threads", 1, "--memory", memory)
    statistics = json.loads(process.stdout)["statistics"]
    bytes_per_label = statistics["spilled_bytes"] // statistics["records_expanded"]
    return bytes_per_label > MAX_BYTES_PER_LABEL, f"{bytes_per_label=}"


harness.run_case(check_promise)
