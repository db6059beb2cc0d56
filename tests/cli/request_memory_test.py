"""The fields of waiting requests do not take a node beyond --memory."""

import socket
import tomllib

from support import (
    CommandTest,
    find_processes,
    read_peak_mebibytes,
    run_tests,
)


class RequestMemoryTest(CommandTest):
    def test_trailer_fields_are_not_kept(self):
        config = self.start_cluster("cluster", 1, ("--threads", 1, "--memory", "64MiB"))
        (process_id,) = find_processes(config.parent)
        host, port = tomllib.loads(config.read_text())["nodes"][0]["http_address"].split(":")
        token = (config.parent / "token").read_text().strip()
        # Without keep-alive, the node keeps each answered request while it drains the connection.
        request = (
            f"POST /v1/check HTTP/1.1\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n"
            f"Transfer-Encoding: chunked\r\n\r\n1\r\n?\r\n0\r\n" + "a:\r\n" * 15_000 + "\r\n"
        )
        for _ in range(100):
            connection = self.enterContext(socket.create_connection((host, int(port))))
            connection.sendall(request.encode())
            self.assertRegex(connection.recv(4096), rb"^HTTP/1.1 200")
        self.assertLess(read_peak_mebibytes(process_id), 64)


if __name__ == "__main__":
    run_tests()
