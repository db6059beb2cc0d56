"""Nodes that run as neroli@.service runs them, from a copy of the cluster directory."""

import fcntl
import shutil
import signal
import subprocess

from support import BINARY, NODE_RESOURCES, CommandTest, wait_until


class ServiceCase(CommandTest):
    def start_process(self, *arguments, prefix=(BINARY,)):
        command = map(str, (*prefix, *arguments, *NODE_RESOURCES))
        process = self.enterContext(subprocess.Popen(command, cwd=self.directory))
        self.addCleanup(process.kill)
        return process

    def lock_pid_file(self):
        """Returns the open pid file of node 0, locked as by `cluster up`."""
        pid_file = (self.directory / "main/node-0.pid").open("w")
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        return pid_file

    def start_mock_node(self, pid_file, setup_command=":"):
        """Returns a process that holds `pid_file` as a node does, until its input is closed."""
        self.write_file("node", f"{setup_command}; echo $$ >&3; echo; read -r line || :")
        command = ["sh", "-c", "exec sh node 3>&2 2>&1"]
        streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": pid_file}
        process = self.enterContext(subprocess.Popen(command, cwd=self.directory, **streams))
        process.stdout.readline()
        return process

    def install_local_ssh(self):
        """Later commands find an ssh that runs its last argument on this machine."""
        ssh = self.write_file("bin/ssh", '#!/bin/sh\nshift $(($# - 1))\nexec sh -c "$1"\n')
        ssh.chmod(0o755)
        self.environment["PATH"] = f"{ssh.parent}:{self.environment['PATH']}"

    def get_cluster_output(self, command, directory="main"):
        """Returns the standard output and standard error of a command that may fail."""
        arguments = [BINARY, "cluster", command, "--dir", self.directory / directory]
        return subprocess.run(
            arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ).stdout

    def wait_until_healthy(self):
        wait_until(lambda: "3 of 3" in self.get_cluster_output("status"), "the nodes are healthy")

    def start_service_nodes(self):
        self.run_cluster("init", "--local", 3)
        shutil.copytree(self.directory / "main", self.directory / "etc")
        self.processes = [
            self.start_process(
                "node", "--config", "etc/cluster.toml", "--id", i, "--data-dir", f"data-{i}"
            )
            for i in range(3)
        ]
        self.wait_until_healthy()

    def reload_service_nodes(self):
        shutil.copytree(self.directory / "main", self.directory / "etc", dirs_exist_ok=True)
        for process in self.processes:
            process.send_signal(signal.SIGHUP)
