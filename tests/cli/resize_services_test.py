"""`neroli cluster resize --no-launch`, on HTTPS nodes that another program starts."""

import shutil
import subprocess

from resize_case import ResizeCase
from support import BINARY, NODE_RESOURCES, PARKING, run_tests_in_namespaces, wait_until

HOSTS = [f"10.9.0.{number}" for number in range(1, 6)]


class ServiceResizeTest(ResizeCase):
    def setUp(self):
        super().setUp()
        for host in HOSTS:
            self.run_program("ip", "address", "replace", f"{host}/32", "dev", "lo")
        self.hosts = self.write_file("hosts", "\n".join(HOSTS[:3]))
        self.run_cluster("init", "--hosts", self.hosts, "--data-dir", self.directory / "data")

    def start_service(self, node_id):
        """Starts the node from its own copy of the cluster directory."""
        copy = self.directory / f"etc-{node_id}"
        if not copy.exists():
            shutil.copytree(self.config.parent, copy)
        command = [BINARY, "node", "--config", copy / "cluster.toml", "--id", node_id]
        process = subprocess.Popen(
            map(str, [*command, *NODE_RESOURCES]), stderr=subprocess.DEVNULL, env=self.environment
        )
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def resize_cluster(self, expected_status):
        return self.run_cluster(
            "resize", "--hosts", self.hosts, "--no-launch", expected_status=expected_status
        )

    def install_files(self, node_id):
        for path in (self.config, *self.config.parent.glob("resize-*")):
            shutil.copy(path, self.directory / f"etc-{node_id}")

    def wait_for_healthy_count(self, count):
        wait_until(
            lambda: f"\n{count} of" in self.run_cluster("status", expected_status=None).stdout,
            f"{count} nodes are healthy",
        )

    def test_replaces_services_and_keeps_the_old_certificate_valid(self):
        (self.directory / "data").mkdir()
        services = [self.start_service(node_id) for node_id in range(3)]
        self.wait_for_healthy_count(3)
        load = self.start_load()
        self.hosts.write_text("\n".join(HOSTS[2:]))
        message = self.resize_cluster(expected_status=3).stderr
        self.assertIn("start node 3 on 10.9.0.4, node 4 on 10.9.0.5", message)
        services += [self.start_service(node_id) for node_id in (3, 4)]
        self.wait_for_healthy_count(5)
        self.assertIn("install", self.resize_cluster(expected_status=3).stderr)
        for node_id in (1, 2):
            self.install_files(node_id)
        self.resize_cluster(expected_status=0)
        self.assertEqual([service.wait() for service in services[:2]], [2, 2])
        self.assertTrue((self.directory / "data/4/jobs.db").exists())

        # Node 2 restarts with the new certificate file, and node 0's copy is a stale client's.
        services[2].kill()
        services[2].wait()
        shutil.rmtree(self.directory / "etc-2")
        self.start_service(2)
        self.wait_for_healthy_count(3)
        self.run_json("solve", PARKING, "--config", "etc-0/cluster.toml")
        self.assert_jobs_survive(load)

    def test_removed_services_with_empty_or_old_disks_form_no_cluster(self):
        (self.directory / "data").mkdir()
        services = [self.start_service(node_id) for node_id in range(3)]
        self.wait_for_healthy_count(3)
        self.run_json("solve", PARKING, "--config", self.config)
        services[2].kill()  # Neither its store nor its file learns of the resize.
        services[2].wait()
        old_store = shutil.copytree(self.directory / "data/2", self.directory / "old-store")
        first_config_text = self.config.read_text()
        self.hosts.write_text(HOSTS[3])
        self.resize_cluster(expected_status=3)
        new_service = self.start_service(3)
        self.wait_for_healthy_count(3)
        self.resize_cluster(expected_status=3)
        self.install_files(0)
        shutil.copy(self.config, self.directory / "etc-1")  # Without the epoch marker.
        message = self.resize_cluster(expected_status=3).stderr
        self.assertIn("directory of node 1 on 10.9.0.2, node 2 on 10.9.0.3", message)
        self.run_json("solve", PARKING, "--config", self.config)
        self.install_files(1)
        self.resize_cluster(expected_status=0)
        self.assertEqual([service.wait() for service in services[:2]], [2, 2])

        new_service.kill()
        for node_id in (0, 1):
            shutil.rmtree(self.directory / f"data/{node_id}")
        services = [self.start_service(node_id) for node_id in range(3)]
        stale_options = ("--config", "etc-2/cluster.toml", "--timeout", 5)
        self.run_neroli("solve", PARKING, *stale_options, expected_status=3)

        # With the first file and a store from before the resize, only the markers differ from a
        # restore.
        for node_id, service in enumerate(services):
            service.kill()
            service.wait()
            self.write_file(f"etc-{node_id}/cluster.toml", first_config_text)
            shutil.rmtree(self.directory / f"data/{node_id}", ignore_errors=True)
        old_store.rename(self.directory / "data/2")
        for node_id in range(3):
            self.start_service(node_id)
        self.run_neroli("solve", PARKING, *stale_options, expected_status=3)

    def test_own_certificate_must_name_the_new_hosts(self):
        (self.directory / "data").mkdir()
        self.run_program(
            *("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=own"),
            *("-addext", "subjectAltName=" + ",".join(f"IP:{host}" for host in HOSTS[:3])),
            *("-keyout", "main/http.key", "-out", "main/http.crt"),
        )
        for node_id in range(3):
            self.start_service(node_id)
        self.wait_for_healthy_count(3)
        self.hosts.write_text("\n".join(HOSTS))
        message = self.resize_cluster(expected_status=2).stderr
        self.assertIn("does not name 10.9.0.4, 10.9.0.5", message)
        self.assert_healthy_nodes(range(3))


if __name__ == "__main__":
    run_tests_in_namespaces()
