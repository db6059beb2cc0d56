"""A stored result of 68 MB from release 0.4.0 must not take a node of 128 MiB beyond --memory.

--control has a node of 384 MiB.
"""

import json
import lzma

import harness

BACKUP_PATH = harness.WORKLOAD_DIRECTORY.parent / "tests/fixtures/large-result-0.4.0.json.xz"


def check_promise(arguments):
    memory_mebibytes = 384 if arguments.control else 128
    records = json.loads(lzma.decompress(BACKUP_PATH.read_bytes()))["records"]
    cluster = harness.Cluster(["2GiB"])
    status, _ = cluster.send_request(0, "POST", "/v1/records", {"records": records})
    harness.require_condition(status == 200, f"the import got {status=}")
    cluster.kill_nodes([0])
    cluster.memory_sizes = [f"{memory_mebibytes}MiB"]
    cluster.start_nodes([0])
    cluster.require_all_healthy()
    for path in ("/v1/jobs", "/v1/records"):
        status, _ = cluster.send_request(0, "GET", path)
        harness.require_condition(status == 200, f"{path} got {status=}")
    peak = cluster.get_peak_rss_mebibytes(0)
    return peak > memory_mebibytes, f"peak RSS {peak:.0f} of {memory_mebibytes} MiB"


harness.run_case(check_promise)
