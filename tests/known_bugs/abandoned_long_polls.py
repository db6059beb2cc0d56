"""Long polls whose clients have disconnected must not keep a node at its limit of requests.

--control closes connections whose requests have been answered.
"""

import socket

import harness

REQUEST_LIMIT = 112  # Seven eighths of 128 connections.


def check_promise(arguments):
    cluster = harness.Cluster(["128MiB"])
    job = cluster.submit_job(0, harness.read_workload("sliding-step-40g"))
    request = (
        f"GET /v1/jobs/{job['id']}?wait={0 if arguments.control else 60} HTTP/1.1\r\n"
        f"Authorization: Bearer {cluster.token}\r\n\r\n"
    )
    for _ in range(REQUEST_LIMIT):
        with socket.create_connection(("127.0.0.1", harness.BASE_PORT + 1)) as connection:
            connection.sendall(request.encode())
    cluster.require_all_healthy()
    is_served = harness.wait_until(lambda: cluster.send_request(0, "GET", "/v1/jobs")[0] == 200, 10)
    return not is_served, f"10 s after the last client disconnected, a list has {is_served=}"


harness.run_case(check_promise)
