"""At the limit of requests, each of 60 simultaneous TLS clients of /healthz must get a reply.

--control has 10 clients.
"""

import contextlib
import http.client
import signal
import socket
import ssl
import subprocess

import harness

REQUEST_LIMIT = 112  # Seven eighths of 128 connections.
HOST = "192.0.2.1"  # Of this network namespace. A loopback address would use no TLS.
ADDRESS = (HOST, harness.BASE_PORT + 1)


def check_promise(arguments):
    cluster = harness.Cluster(["128MiB"])
    job = cluster.submit_job(0, harness.read_workload("sliding-step-40g"))
    cluster.kill_nodes([0])
    subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)
    config = cluster.config_path.read_text()
    config = config.replace(f"127.0.0.1:{ADDRESS[1]}", f"{HOST}:{ADDRESS[1]}")
    cluster.config_path.write_text(config)
    harness.run_neroli("cluster", "rotate", "certificate", "--dir", cluster.config_path.parent)
    cluster.start_nodes([0])
    context = ssl.create_default_context(cafile=cluster.config_path.with_name("http.crt"))

    def start_request(path):
        connection = http.client.HTTPSConnection(*ADDRESS, context=context, timeout=60)
        connection.request("GET", path, headers={"Authorization": f"Bearer {cluster.token}"})
        return connection

    def get_status(path):
        with contextlib.suppress(OSError), contextlib.closing(start_request(path)) as connection:
            return connection.getresponse().status
        return 0

    harness.require_condition(
        harness.wait_until(lambda: get_status("/healthz") == 200, 60), "not healthy"
    )
    polls = [start_request(f"/v1/jobs/{job['id']}?wait=60") for _ in range(REQUEST_LIMIT)]
    is_full = harness.wait_until(lambda: get_status("/v1/jobs") == 503, 10)
    harness.require_condition(is_full, f"{len(polls)} long polls do not reach the limit")

    # The pause makes all connections, each with its ClientHello, arrive at once.
    cluster.processes[0].send_signal(signal.SIGSTOP)
    clients = []
    for _ in range(10 if arguments.control else 60):
        client = context.wrap_socket(
            socket.create_connection(ADDRESS), server_hostname=HOST, do_handshake_on_connect=False
        )
        client.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            client.do_handshake()
        clients.append(client)
    cluster.processes[0].send_signal(signal.SIGCONT)
    reply_count = 0
    for client in clients:
        with contextlib.suppress(OSError), client:
            client.settimeout(60)
            client.do_handshake()
            client.sendall(b"GET /healthz HTTP/1.1\r\n\r\n")
            reply_count += client.recv(4096).startswith(b"HTTP/1.1 ")
    return reply_count < len(clients), f"{reply_count} of {len(clients)} clients got a reply"


harness.run_case(check_promise)
