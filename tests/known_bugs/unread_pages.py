"""Clients that stall while they download large pages must not delay a list of one job.

--control reads the pages.
"""

import socket
import time

import harness

READER_COUNT = 6


def check_promise(arguments):
    cluster = harness.Cluster(["256MiB"])
    text = harness.read_workload("parking-deep")
    cluster.submit_job(0, text, wait=60)
    cluster.submit_batch(0, [{"text": text}] * 100, wait=60)
    readers = []
    for _ in range(READER_COUNT):
        if arguments.control:
            cluster.send_request(0, "GET", "/v1/jobs")
            continue
        reader = socket.socket()
        reader.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # As on Ethernet.
        reader.connect(("127.0.0.1", harness.BASE_PORT + 1))
        reader.sendall(
            f"GET /v1/jobs HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\n\r\n".encode()
        )
        readers.append(reader)
    start_time = time.monotonic()
    cluster.send_request(0, "GET", "/v1/jobs", limit=1)
    elapsed_seconds = time.monotonic() - start_time
    return elapsed_seconds > 20, f"a list of one job took {elapsed_seconds:.1f} s"


harness.run_case(check_promise)
