"""Another server's JSON on a node's port must not count as a job. --control answers with HTML."""

import http.server
import tempfile
import threading
from pathlib import Path

import rig


def check_promise(arguments):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):  # noqa: N802
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b"<h1>App</h1>" if arguments.control else b'{"status": "ok"}')

    directory = Path(tempfile.mkdtemp()) / "cluster"
    rig.run_neroli(
        "cluster", "init", "--dir", directory, "--local", 1, "--base-port", rig.BASE_PORT
    )
    server = http.server.HTTPServer(("127.0.0.1", rig.BASE_PORT + 1), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    options = ("--json", "--timeout", 1, "--config", directory / "cluster.toml")
    process = rig.run_neroli("status", "ab" * 32, *options, check=False)
    return bool(
        process.stdout
    ), f"status exits with {process.returncode} and prints {process.stdout!r}"


rig.run_case(check_promise)
