"""Every command and every Python call against one table of faults, on mock nodes."""

import contextlib
import json
import ssl
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support import BINARY, PARKING, REPOSITORY, CommandTest, run_tests

JOB_ID = "ab" * 32
JOB = {"id": JOB_ID, "name": "mock", "state": "cancelled"}
CONFIRMATIONS = {"unconfirmed_nodes": [], "unconfirmed_workers": []}
# The exit status of each command after JOB.
COMMANDS = {
    ("submit", PARKING): 1,
    ("status", "ab"): 1,
    ("result", "ab"): 1,
    ("jobs", "--json"): 0,
    ("cancel", "ab"): 0,
    ("cancel", "--tag", "pack"): 0,
    ("delete", "ab"): 0,
    ("delete", "--tag", "pack"): 0,
    ("export", "backup"): 0,
}
CALLS = [
    "submit_job('A.')",
    "submit_job('A.', wait=3600)",
    "get_job('ab')",
    "wait_for_job('ab', timeout=1)",
    "list_jobs()",
    "cancel_job('ab')",
    "delete_job('ab')",
]


def create_error(code):
    return {"error": {"code": code, "message": "scripted failure"}}


class MockNodeHandler(BaseHTTPRequestHandler):
    """The first request of a cluster selects the node that has its fault from then on."""

    def send_reply(self, status, reply):
        content = reply if isinstance(reply, bytes) else json.dumps(reply).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def create_reply(self):
        if self.path.startswith("/v1/batch/"):
            return {"entries": [{"status": 200, "job": JOB}] * self.entry_count} | CONFIRMATIONS
        return JOB | CONFIRMATIONS | {"jobs": [], "records": [], "next_cursor": None}

    def do_POST(self):  # noqa: N802
        cluster = self.server.cluster
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.entry_count = 0
        if self.path.startswith("/v1/batch/"):
            [self.entry_count] = map(len, json.loads(body).values())
        cluster.faulty_server = cluster.faulty_server or self.server
        if self.server is cluster.faulty_server and cluster.inject_fault(self) is not False:
            return
        cluster.reply_count += 1
        self.send_reply(200, self.create_reply())

    do_GET = do_DELETE = do_POST  # noqa: N815

    def log_message(self, *_):
        pass


def refuse_entries(handler):
    """A cut-off node answers a batch with 200, and its entries with 503."""
    if handler.entry_count == 0:
        return handler.send_reply(503, create_error("unavailable"))
    entries = [{"status": 503} | create_error("unavailable")] * handler.entry_count
    return handler.send_reply(200, CONFIRMATIONS | {"entries": entries, "unconfirmed_nodes": [1]})


def rotate_token(handler):
    cluster = handler.server.cluster
    (cluster.directory / "token").write_text("r" * 64)
    if handler.headers["Authorization"] == "Bearer " + "r" * 64:
        return False
    cluster.faulty_server = None  # Every node refuses the previous token.
    return handler.send_reply(401, create_error("unauthorized"))


def resize_cluster(handler):
    cluster = handler.server.cluster
    if handler.server not in cluster.servers[:3]:
        return False
    cluster.write_addresses(cluster.servers[3:])
    cluster.faulty_server = None
    return None


FAULTS = {
    "disconnects": lambda handler: None,
    "hangs": lambda handler: handler.server.cluster.end_event.wait(),
    "has no majority": refuse_entries,
    "has a full queue": lambda handler: handler.send_reply(429, create_error("queue_full")),
    "has old tokens": lambda handler: handler.send_reply(401, create_error("unauthorized")),
    "is a web server": lambda handler: handler.send_reply(200, b"<h1>App</h1>"),
    "is a proxy that refuses": lambda handler: handler.send_reply(413, b"<h1>Too large</h1>"),
    "has a rotated token": rotate_token,
    "has been removed": resize_cluster,
}


class MockCluster(contextlib.ExitStack):
    def __init__(self, directory, inject_fault, tls_context=None, host="127.0.0.1"):
        super().__init__()
        self.directory, self.inject_fault, self.host = directory, inject_fault, host
        self.faulty_server, self.reply_count, self.end_event = None, 0, threading.Event()
        command = [BINARY, "cluster", "init", "--dir", directory, "--local", "3"]
        subprocess.run(command, check=True, capture_output=True)
        self.config = directory / "cluster.toml"
        self.servers = [self.start_server(tls_context) for _ in range(6)]
        self.callback(self.end_event.set)
        self.write_addresses(self.servers[:3])

    def start_server(self, tls_context):
        server = self.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), MockNodeHandler))
        server.cluster = self
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        self.callback(server.shutdown)
        return server

    def write_addresses(self, servers):
        lines = [f'http_address = "{self.host}:{server.server_port}"' for server in servers]
        old_lines = self.config.read_text().splitlines()
        new_lines = [lines.pop() if line.startswith("http_address") else line for line in old_lines]
        self.config.write_text("\n".join(new_lines) + "\n")

    def run_client(self, client, prefix=()):
        """`client` is a command or a call. Returns its failure, or None."""
        if isinstance(client, str):
            script = f"import neroli; [*neroli.Client.from_config('cluster.toml').{client}]"
            command = [sys.executable, "-B", "-c", script]
        else:
            command = [BINARY, *client, "--config", "cluster.toml"]
        process = subprocess.run(
            [*prefix, *command],
            cwd=self.directory,
            env={"PYTHONPATH": REPOSITORY / "clients/python", "PATH": "/usr/bin:/bin"},
            capture_output=True,
            text=True,
            timeout=120,
        )
        if process.returncode == COMMANDS.get(client, 0) and self.reply_count > 0:
            return None
        return f"returncode={process.returncode}, {self.reply_count=}: {process.stderr[-300:]}"


class ClientFaultsTest(CommandTest):
    def test_every_client_passes_over_every_fault(self):
        cases = [(fault, client) for fault in FAULTS for client in (*COMMANDS, *CALLS)]

        def run_case(case):
            directory = self.directory / str(cases.index(case))
            with MockCluster(directory, FAULTS[case[0]]) as cluster:
                return cluster.run_client(case[1])

        with ThreadPoolExecutor(8) as executor:
            failures = dict(zip(cases, executor.map(run_case, cases), strict=True))
        self.assertEqual([item for item in failures.items() if item[1]], [])

    def create_certificate(self, name, issuer, extension):
        issuer_options = ("-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key") if issuer else ()
        self.run_program(
            *("openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", f"/CN={name}"),
            *("-keyout", f"{name}.key", "-out", f"{name}.crt", "-addext", extension),
            *issuer_options,
        )
        return (self.directory / f"{name}.crt").read_text()

    def test_both_clients_send_the_server_name_and_trust_the_same_certificates(self):
        hosts_path = self.write_file("hosts", "127.0.0.1 node.test\n")
        prefix = ("unshare", "--user", "--map-root-user", "--mount", "sh", "-ec")
        prefix += ('mount -n --bind "$0" /etc/hosts; exec "$@"', hosts_path)
        if subprocess.run([*prefix, "true"], capture_output=True).returncode:
            self.skipTest("cannot replace /etc/hosts in a private namespace")
        certificates = {
            name: self.create_certificate(name, issuer, extension)
            for name, issuer, extension in [
                ("root", None, "keyUsage=keyCertSign"),
                ("issuer", "root", "keyUsage=keyCertSign"),
                ("node", "issuer", "subjectAltName=DNS:node.test"),
                ("other", None, "subjectAltName=DNS:node.test"),
            ]
        }
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        chain_path = self.write_file("chain.crt", certificates["node"] + certificates["issuer"])
        context.load_cert_chain(chain_path, self.directory / "node.key")
        context.sni_callback = lambda _, name, __: (
            None if name == "node.test" else ssl.ALERT_DESCRIPTION_UNRECOGNIZED_NAME
        )
        for name, certificate in certificates.items():
            with MockCluster(
                self.directory / name, lambda _: False, context, "node.test"
            ) as cluster:
                (cluster.directory / "http.crt").write_text(certificate)
                for client in (("delete", "ab", "--timeout", "1"), "wait_for_job('ab', timeout=1)"):
                    with self.subTest(trusted=name, client=client):
                        failure = cluster.run_client(client, prefix)
                        self.assertEqual(failure is not None, name == "other", failure)
                # The client has loaded the previous certificate before its rotation.
                call = f"get_job(open('http.crt', 'w').write({certificates['root']!r}) and 'ab')"
                self.assertIsNone(cluster.run_client(call, prefix))


if __name__ == "__main__":
    run_tests()
