"""A lost host name and too many workers do not keep the nodes from serving."""

import json
import socket
import subprocess
import sys
import tomllib

from service_case import ServiceCase
from support import BINARY, NODE_RESOURCES, PARKING, run_tests, wait_until

# Holds the port of a name server that never answers while it runs its arguments.
SILENT_NAME_SERVER = """
import socket, subprocess, sys
with socket.socket(type=socket.SOCK_DGRAM) as server:
    server.bind(("127.0.0.1", 53))
    sys.exit(subprocess.run(sys.argv[1:]).returncode)
"""


class ConnectionTest(ServiceCase):
    def test_lookup_that_times_out_delays_no_other_name(self):
        """Runs in private namespaces, in which only the names of nodes 1 and 2 resolve."""
        namespace = ("unshare", "--user", "--map-root-user", "--net", "--mount")
        hosts = self.write_file("hosts", "127.0.0.1 node1.test node2.test\n")
        mount = ("mount", "-n", "--bind", hosts, "/etc/hosts")
        if subprocess.run([*namespace, *mount], capture_output=True).returncode != 0:
            self.skipTest("cannot mount /etc/hosts in a private namespace")
        self.write_file("resolv.conf", "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")
        self.run_cluster("init", "--local", 3, "--base-port", 7400)
        config = self.directory / "main/cluster.toml"
        for node_id, port in enumerate((7400, 7402, 7404)):
            text = config.read_text().replace(f"127.0.0.1:{port}", f"node{node_id}.test:{port}")
            config.write_text(text)
        script = """
            mount -n --bind hosts /etc/hosts && mount -n --bind resolv.conf /etc/resolv.conf
            trap '"$0" cluster down --dir main --this-host --id 1,2' EXIT
            "$0" cluster up --dir main --this-host --id 1,2 --threads 1 --memory 256MiB
            "$0" submit "$1" --config main/cluster.toml --timeout 60
        """
        self.run_program(
            *(*namespace, "sh", "-ec", 'ip link set lo up && exec "$@"', "sh"),
            *(sys.executable, "-c", SILENT_NAME_SERVER, "sh", "-ec", script, BINARY, PARKING),
        )

    def test_commands_need_no_ipv6_for_a_name_with_both_families(self):
        """Runs in private namespaces, first without an IPv6 route and then with a silent one."""
        namespace = ("unshare", "--user", "--map-root-user", "--net", "--mount", "sh", "-ec")
        self.write_file("hosts", "2001:db8::2 node.test\n192.0.2.1 node.test\n")
        setup = f"""
            mount -n --bind {self.directory}/hosts /etc/hosts
            ip link set lo up; ip address add 192.0.2.1/32 dev lo
            add_silent_route() {{
                ip address add 2001:db8::1/128 dev lo; ip route add 2001:db8::2 dev lo
            }}
        """
        if subprocess.run([*namespace, setup + "add_silent_route"], capture_output=True).returncode:
            self.skipTest("cannot configure IPv6 and /etc/hosts in a private namespace")
        self.install_local_ssh()
        script = """
            echo node.test >names
            trap '"$0" cluster down --dir main' EXIT
            "$0" cluster up --dir main --hosts names --threads 1 --memory 256MiB
            "$0" cluster restart --dir main
            add_silent_route
            "$0" cluster status --dir main
        """
        self.run_program(*namespace, setup + script, BINARY)

    def test_node_whose_own_name_is_a_loopback_address_listens_on_both_families(self):
        namespace = ("unshare", "--user", "--map-root-user", "--net", "--mount", "sh", "-ec")
        self.write_file("hosts", "127.0.1.1 node.test\n")
        setup = f"""
            mount -n --bind {self.directory}/hosts /etc/hosts
            ip link set lo up; ip address add 2001:db8::1/128 dev lo nodad
        """
        if subprocess.run([*namespace, setup], capture_output=True).returncode:
            self.skipTest("cannot configure IPv6 and /etc/hosts in a private namespace")
        self.run_cluster("init", "--hosts", self.write_file("names", "node.test"))
        script = """
            trap '"$0" cluster down --dir main --this-host --id 0' EXIT
            "$0" cluster up --dir main --this-host --id 0 --threads 1 --memory 256MiB
            echo 2001:db8::1 node.test >hosts
            "$0" submit "$1" --config main/cluster.toml --timeout 60
        """
        self.run_program(*namespace, setup + script, BINARY, PARKING)

    def test_node_shows_the_address_to_which_a_peer_has_moved(self):
        config = self.start_cluster("main", 2)
        first_node, moved_node = tomllib.loads(config.read_text())["nodes"]
        self.run_cluster("down", "--id", 1)
        text = config.read_text()
        for key in ("peer_address", "http_address"):
            address = moved_node[key].replace("127.0.0.1", "127.0.0.2")
            text = text.replace(moved_node[key], address)
            moved_node[key] = address
        config.write_text(text)
        self.run_cluster("up")
        header = f"Authorization: Bearer {(config.parent / 'token').read_text().strip()}"
        url = f"http://{first_node['http_address']}/v1/cluster"
        reply = self.run_program("curl", "--noproxy", "*", "--header", header, url)
        shown_node = json.loads(reply.stdout)["nodes"][1]
        for key in ("peer_address", "http_address"):
            self.assertEqual(shown_node[key], moved_node[key])

    def test_workers_beyond_the_descriptor_limit_are_not_admitted(self):
        self.addCleanup(self.run_cluster, "down")
        command = (BINARY, "cluster", "up", "--dir", "main", "--local", 1, *NODE_RESOURCES)
        self.run_program("prlimit", "--nofile=48", *command)
        config = self.directory / "main/cluster.toml"
        for index in range(40):
            with socket.create_server(("127.0.0.1", 0)) as listener:
                address = f"127.0.0.1:{listener.getsockname()[1]}"
            self.start_process(
                "worker", "--config", config, "--address", address, "--data-dir", f"worker-{index}"
            )
        log = self.directory / "main/node-0.log"
        wait_until(lambda: "admits no more workers" in log.read_text(), "the roster is full")
        (job,) = self.run_json("solve", PARKING, "--config", config)
        self.assert_expected_result(PARKING, job["result"])
        self.assertNotIn("cannot accept", log.read_text())


if __name__ == "__main__":
    run_tests()
