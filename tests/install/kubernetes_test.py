"""Runs the containers of the Kubernetes manifests in namespaces, as a kubelet would."""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import urllib.request

import yaml
from support import (
    BINARY,
    NODE_RESOURCES,
    REPOSITORY,
    WORKLOADS,
    CommandTest,
    run_tests_in_namespaces,
    wait_until,
)

MANIFEST_DIRECTORY = REPOSITORY / "packaging/container"
PUZZLE = WORKLOADS / "sliding-slide-30m.toml"


def read_workload(file_name, kind):
    documents = yaml.safe_load_all((MANIFEST_DIRECTORY / file_name).read_text())
    return next(document["spec"] for document in documents if document["kind"] == kind)


NODES = read_workload("nodes.yaml", "StatefulSet")
WORKERS = read_workload("workers.yaml", "Deployment")


class KubernetesTest(CommandTest):
    def setUp(self):
        super().setUp()
        self.hosts_file = self.write_file("hosts", "")
        self.pod_addresses = {}
        self.address_count = 1
        self.run_program("mount", "--bind", self.hosts_file, "/etc/hosts")
        self.run_program("mount", "--types", "tmpfs", "tmpfs", "/run")
        self.run_network_commands(
            "link add pods type bridge", "address add 10.74.0.1/24 dev pods", "link set pods up"
        )
        guide = (REPOSITORY / "docs/containers.md").read_text()
        commands = re.search(r"```sh\n(.*?)^kubectl", guide, re.DOTALL | re.MULTILINE)[1]
        self.environment["PATH"] = f"{BINARY.parent}:{os.environ['PATH']}"
        self.run_program("sh", "-ec", commands)
        self.secret_directory = self.directory / "cluster"
        self.environment["NEROLI_CONFIG"] = str(self.secret_directory / "cluster.toml")

    def run_network_commands(self, *commands):
        for command in commands:
            self.run_program("ip", *command.split())

    def create_pod_network(self, pod_name):
        """Gives the pod a new address, and returns the name of its network namespace."""
        self.address_count += 1
        namespace = f"pod{self.address_count}"
        address = self.pod_addresses[pod_name] = f"10.74.0.{self.address_count}"
        self.run_network_commands(
            f"netns add {namespace}",
            f"link add {namespace} master pods up type veth peer name eth0 netns {namespace}",
            f"-netns {namespace} address add {address}/24 dev eth0",
            f"-netns {namespace} link set eth0 up",
        )
        self.hosts_file.write_text(
            "".join(
                f"{address} {name}.{NODES['serviceName']}\n"
                for name, address in self.pod_addresses.items()
            )
        )
        return namespace

    def create_volume(self, pod_name, pod, volume_name):
        """Returns the volume's directory. Only a claim outlasts its pod."""
        directory = self.directory / "volumes" / pod_name / volume_name
        volume = next((item for item in pod["volumes"] if item["name"] == volume_name), None)
        if volume is not None:
            shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir(parents=True, exist_ok=True)
        if secret := (volume or {}).get("secret"):
            (directory / "..data").mkdir()
            all_items = [{"key": name, "path": name} for name in os.listdir(self.secret_directory)]
            for item in secret.get("items", all_items):
                target = f"..data/{item['path']}"
                shutil.copy(self.secret_directory / item["key"], directory / target)
                (directory / target).chmod(secret["defaultMode"])
                (directory / item["path"]).symlink_to(target)
        return directory

    def start_pod(self, workload, name, index):
        """Returns the sandbox's process. The program is PID 1 of a read-only file system."""
        pod_name = f"{name}-{index}"
        pod = workload["template"]["spec"]
        [container] = pod["containers"]
        command = ["ip", "netns", "exec", self.create_pod_network(pod_name)]
        command += ["bwrap", "--unshare-user", "--unshare-pid", "--as-pid-1", "--die-with-parent"]
        command += ["--uid", pod["securityContext"]["runAsUser"], "--cap-drop", "ALL"]
        command += ["--proc", "/proc", "--dev", "/dev", "--ro-bind", BINARY, "/neroli"]
        for path in ("/usr", "/lib", "/lib64", "/etc/hosts", "/etc/nsswitch.conf"):
            command += ["--ro-bind-try", path, path]
        for mount in container["volumeMounts"]:
            command += ["--ro-bind" if mount.get("readOnly") else "--bind"]
            command += [self.create_volume(pod_name, pod, mount["name"]), mount["mountPath"]]
        recipe = (MANIFEST_DIRECTORY / "Containerfile").read_text()
        command += ["--clearenv", "--setenv", *re.search(r"(?m)^ENV (\w+)=(.*)", recipe).groups()]
        fields = {
            "metadata.labels['apps.kubernetes.io/pod-index']": str(index),
            "status.podIP": self.pod_addresses[pod_name],
        }
        variables = {
            item["name"]: fields[item["valueFrom"]["fieldRef"]["fieldPath"]]
            for item in container["env"]
        }
        command += ["--remount-ro", "/", "/neroli"]
        for argument in container["args"]:
            command.append(re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], argument))
        process = self.enterContext(subprocess.Popen(map(str, [*command, *NODE_RESOURCES])))
        self.addCleanup(process.kill)
        return process

    def stop_pod(self, workload, process):
        with open(f"/proc/{process.pid}/task/{process.pid}/children") as children:
            os.kill(int(children.read()), signal.SIGTERM)
        grace_period = workload["template"]["spec"]["terminationGracePeriodSeconds"]
        self.assertEqual(process.wait(grace_period), 0)

    def is_node_ready(self, index):
        [container] = NODES["template"]["spec"]["containers"]
        probe = container["readinessProbe"]["httpGet"]
        ports = {port["name"]: port["containerPort"] for port in container["ports"]}
        address = f"{self.pod_addresses[f'neroli-{index}']}:{ports[probe['port']]}"
        context = ssl.create_default_context(cafile=self.secret_directory / "http.crt")
        context.check_hostname = False  # A probe uses the pod's address.
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            with opener.open(f"{probe['scheme'].lower()}://{address}{probe['path']}", timeout=5):
                return True
        except OSError:
            return False

    def wait_until_nodes_need_operator(self):
        def count_waiting_nodes():
            arguments = ("cluster", "status", "--dir", self.secret_directory)
            return self.run_neroli(*arguments, expected_status=None).stdout.count("bootstrap")

        wait_until(lambda: count_waiting_nodes() == NODES["replicas"], "all nodes wait")

    def bootstrap_cluster(self):
        """Runs the guide's command on a copy of the secret, which stays as it is."""
        self.wait_until_nodes_need_operator()
        copy = shutil.copytree(self.secret_directory, self.directory / "copy", dirs_exist_ok=True)
        self.run_neroli("cluster", "bootstrap", "--dir", copy)
        self.assertTrue(all(map(self.is_node_ready, range(NODES["replicas"]))))

    def count_workers(self):
        status = self.run_neroli("cluster", "status", "--dir", self.secret_directory, "--json")
        return len(json.loads(status.stdout)["workers"])

    def test_jobs_outlast_a_rolling_restart_with_new_addresses(self):
        node_indices = range(NODES["replicas"])
        workers = [
            self.start_pod(WORKERS, "neroli-worker", index) for index in range(WORKERS["replicas"])
        ]
        nodes = [self.start_pod(NODES, "neroli", index) for index in node_indices]
        self.bootstrap_cluster()
        wait_until(lambda: self.count_workers() == len(workers), "all workers have joined")

        [job] = self.run_json("submit", PUZZLE, "--representation", "positions")
        self.stop_pod(WORKERS, workers.pop())
        # The guide's loop. Kubernetes' own update would not wait for the other nodes.
        self.assertEqual(NODES["updateStrategy"], {"type": "OnDelete"})
        for index in node_indices:
            self.stop_pod(NODES, nodes[index])
            nodes[index] = self.start_pod(NODES, "neroli", index)
            wait_until(lambda index=index: self.is_node_ready(index), f"node {index} is ready")
        wait_until(lambda: self.count_workers() == len(workers), "the workers have found the nodes")

        # A pod with a new secret cannot join the others, so the guide deletes all at once.
        self.write_file("bin/ssh", "#!/bin/sh\nexit 255\n").chmod(0o755)
        self.environment["PATH"] = f"{self.directory / 'bin'}:{self.environment['PATH']}"
        self.run_neroli("cluster", "rotate", "secret", "--dir", "cluster", expected_status=3)
        self.stop_pod(WORKERS, workers.pop())
        for process in nodes:
            self.stop_pod(NODES, process)
        nodes = [self.start_pod(NODES, "neroli", index) for index in node_indices]
        self.start_pod(WORKERS, "neroli-worker", 0)
        wait_until(lambda: all(map(self.is_node_ready, node_indices)), "all nodes are ready")
        wait_until(lambda: self.count_workers() == 1, "the new worker has joined")

        # This is also the Python client's test of HTTPS.
        sys.path.insert(0, str(REPOSITORY / "clients/python"))
        import neroli

        client = neroli.Client.from_config(self.environment["NEROLI_CONFIG"])
        self.assert_expected_result(PUZZLE, client.wait_for_job(job["id"])["result"])

        # Pods that have lost their volumes start no second cluster.
        for process in nodes:
            self.stop_pod(NODES, process)
        for index in node_indices:
            shutil.rmtree(self.directory / f"volumes/neroli-{index}")
            self.start_pod(NODES, "neroli", index)
        self.wait_until_nodes_need_operator()


if __name__ == "__main__":
    run_tests_in_namespaces()
