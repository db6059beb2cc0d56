"""Real node processes on this machine, and the primitive faults. Each fault is recorded."""

import contextlib
import ctypes
import functools
import platform
import random
import re
import resource
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal

from history import HistoryWriter, get_time
from network import Link, Network, get_node_host
from promises import Promise
from recording_client import RecordingClient

MEBIBYTE = 1 << 20
FILE_REMOVAL_TIMEOUT_SECONDS = 60
STOP_TIMEOUT_SECONDS = 15
# Tells a slow stop from one that never ends.
HUNG_STOP_SECONDS = 90
SYS_KEYCTL = {"x86_64": 250, "aarch64": 219}[platform.machine()]
KEYCTL_UNLINK, KEYCTL_SEARCH, KEY_SPEC_USER_KEYRING = 9, 10, -4


def wait_until(predicate: Callable[[], object], timeout: float, interval: float = 0.1) -> bool:
    deadline = get_time() + timeout
    while not predicate():
        if get_time() > deadline:
            return False
        time.sleep(interval)
    return True


def damage_file(path: Path, generator: random.Random) -> None:
    """Deletes or truncates `path`, or inverts one of its bytes, unless it is already gone."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        size = file.seek(0, 2)
        offset = file.seek(generator.randrange(max(size, 1)))
        action = generator.choice(["delete", "truncate", "invert", "invert"])
        if action == "delete":
            path.unlink()
        elif action != "invert":
            file.truncate()
        else:
            inverted = bytes(byte ^ 0xFF for byte in file.read(1))
            file.seek(offset)
            file.write(inverted)


class LocalCluster:
    """Only the main thread may start nodes: a node is killed when its parent thread ends.

    The methods that start, signal or wipe nodes also accept `worker_ids`.
    """

    def __init__(
        self,
        binary: Path,
        directory: Path,
        history: HistoryWriter,
        node_count: int,
        thread_count: int,
        memory_mebibytes: list[int],
        worker_count: int,
    ) -> None:
        self.node_ids = list(range(node_count))
        process_count = node_count + worker_count
        self.worker_ids = list(range(node_count, process_count))
        self.max_faulty_count = (node_count - 1) // 2
        self.peak_rss_bytes = 0
        self.max_stop_seconds = 0.0
        self.fault_times: list[float] = []  # By the wall clock, as a job's submitted_at is.
        self._binary = binary
        self._disk_library = binary.resolve().parent / "tests/faults/libblocking_disk.so"
        self._directory = directory
        self._data_directories = [directory / "cluster" / f"node-{i}" for i in range(process_count)]
        self._history = history
        self._memory_mebibytes = (memory_mebibytes * process_count)[:process_count]
        self._thread_count = thread_count
        self._network = Network(process_count)
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        hosts_path = directory / "hosts.txt"
        hosts_path.write_text("".join(f"{get_node_host(i)}\n" for i in self.node_ids))
        self._config_path = directory / "cluster" / "cluster.toml"
        subprocess.run(
            [binary, "cluster", "init", "--dir", self._config_path.parent, "--hosts", hosts_path],
            check=True,
            capture_output=True,
        )
        self.client = RecordingClient(self._config_path, history)

    def get_running_ids(self) -> list[int]:
        return sorted(self._processes.keys() - self.worker_ids)

    def get_data_directory(self, node_id: int) -> Path:
        return self._data_directories[node_id]

    def get_position_files(self, node_id: int) -> list[Path]:
        return sorted((self.get_data_directory(node_id) / "positions").glob("*"))

    def get_coordinator_id(self) -> int | None:
        """Returns the running coordinator that a running node names."""
        for node_id in self.get_running_ids():
            reply = self.client.send_request(node_id, "GET", "/v1/cluster", timeout=0.5)
            if reply.body.get("coordinator_id") in self._processes:
                return reply.body["coordinator_id"]
        return None

    def find_log_lines(self, pattern: str) -> list[str]:
        """Returns the matching lines of all nodes, ordered by their leading timestamps."""
        paths = self._directory.glob("node-*.log")
        lines = [line for path in paths for line in path.read_text().splitlines()]
        return sorted(filter(re.compile(pattern).search, lines))

    def count_log_matches(self, pattern: str) -> int:
        return len(self.find_log_lines(pattern))

    def report_violation(self, promise: Promise, message: str) -> None:
        self._history.append_record("violation", promise=promise.name, message=message)

    def start_nodes(self, node_ids: Iterable[int]) -> None:
        for node_id in node_ids:
            command = [*self._network.get_command_prefix(node_id), "setpriv", "--pdeathsig=KILL"]
            command += ["env", "--ignore-signal=XFSZ"]  # for fail_writes
            if self._disk_library.exists():
                command += [f"LD_PRELOAD={self._disk_library}"]
                command += [f"NEROLI_DISK_BLOCKER_PATH={self._get_disk_blocker_path(node_id)}"]
            if node_id in self.worker_ids:
                command += [self._binary, "worker", "--address", f"{get_node_host(node_id)}:7400"]
            else:
                command += [self._binary, "node", "--id", str(node_id)]
            command += ["--config", self._config_path]
            command += ["--data-dir", self.get_data_directory(node_id)]
            command += self._get_resource_options(node_id)
            if node_id in self.node_ids:
                self._history.append_record("start", time=get_time(), node_id=node_id)
            with (self._directory / f"node-{node_id}.log").open("ab") as log:
                self._processes[node_id] = subprocess.Popen(command, stdout=log, stderr=log)

    def wait_until_healthy(self, node_ids: Iterable[int]) -> None:
        for node_id in node_ids:
            if not wait_until(lambda i=node_id: self.client.is_healthy(i), timeout=60):
                self.report_violation(Promise.LIVENESS, f"node {node_id} is unhealthy after 60 s")
                return

    def kill_nodes(
        self,
        node_ids: list[int],
        signal_number: int = signal.SIGKILL,
        sleep: Callable[[float], None] = time.sleep,
    ) -> None:
        """Calls `sleep` until each process has exited."""
        for node_id in node_ids:
            self._check_process(node_id)
        self._send_signal(node_ids, signal_number)
        signal_time = get_time()
        for node_id in node_ids:
            process = self._processes.pop(node_id)
            deadline = get_time() + STOP_TIMEOUT_SECONDS
            while process.poll() is None and get_time() < deadline:
                sleep(0.001)
            if signal_number == signal.SIGTERM and process.returncode is None:
                while process.poll() is None and get_time() < signal_time + HUNG_STOP_SECONDS:
                    sleep(0.1)
                role = "worker" if node_id in self.worker_ids else "node"
                message = f"{role} {node_id} took {get_time() - signal_time:.0f} s to stop"
                self.report_violation(Promise.LIVENESS, message)
            if signal_number == signal.SIGTERM and process.returncode != 0:
                message = f"node {node_id} has returncode={process.returncode} after SIGTERM"
                self.report_violation(Promise.NO_CRASH, message)
            process.kill()
            process.wait()
        if signal_number == signal.SIGTERM:
            self.max_stop_seconds = max(self.max_stop_seconds, get_time() - signal_time)

    def power_off_nodes(self, node_ids: list[int]) -> None:
        """Unlike kill_nodes, also discards the data that the kernel has yet to send."""
        for node_id in node_ids:
            self._network.replace_namespace(node_id)
        self.kill_nodes(node_ids)

    def reboot_hosts(self, node_ids: list[int]) -> None:
        """Powers the nodes off, and removes their notes from the keyring of this user namespace."""
        self.power_off_nodes(node_ids)
        self._record_fault("erase note", node_ids)
        keyctl = functools.partial(ctypes.CDLL(None).syscall, SYS_KEYCTL)
        for node_id in node_ids:
            cluster_id = (self.get_data_directory(node_id) / "identity").read_text().split()[1]
            description = f"neroli:{cluster_id}:{node_id}".encode()
            key_id = keyctl(KEYCTL_SEARCH, KEY_SPEC_USER_KEYRING, b"user", description, 0)
            if keyctl(KEYCTL_UNLINK, key_id, KEY_SPEC_USER_KEYRING) != 0:
                raise OSError(f"cannot remove the key with {description=}")

    def replace_paused_node(self, node_id: int) -> Callable:
        """Pauses the node, and starts a second process with its ID and address and an empty disk.

        Returns the function that kills the second process and returns the address to the first.
        """
        self.pause_nodes([node_id])
        old_process, old_directory = self._processes[node_id], self._data_directories[node_id]
        restore_namespace = self._network.replace_namespace(node_id)
        self._data_directories[node_id] = old_directory.with_suffix(".replacement")
        self.start_nodes([node_id])

        def restore_old_process() -> None:
            restore_namespace()
            self.kill_nodes([node_id])
            self._processes[node_id], self._data_directories[node_id] = old_process, old_directory

        return restore_old_process

    def pause_nodes(self, node_ids: list[int]) -> None:
        self._send_signal(node_ids, signal.SIGSTOP)

    def resume_nodes(self, node_ids: list[int]) -> None:
        self._send_signal(node_ids, signal.SIGCONT)

    def throttle_nodes(self, node_ids: list[int], pause_seconds: float) -> Callable:
        """Pauses the nodes after every 10 ms that they run. Returns the function that ends this."""
        processes = [self._processes[node_id] for node_id in node_ids]
        stop_event = threading.Event()

        def alternate_signals() -> None:
            while not stop_event.wait(0.01):
                for process in processes:
                    process.send_signal(signal.SIGSTOP)
                stop_event.wait(pause_seconds)
                for process in processes:
                    process.send_signal(signal.SIGCONT)

        def end_throttling() -> None:
            stop_event.set()
            thread.join()
            self._record_fault("end throttling", node_ids)

        self._record_fault(f"throttle with {pause_seconds=}", node_ids)
        thread = threading.Thread(target=alternate_signals, daemon=True)
        thread.start()
        return end_throttling

    def wipe_disks(self, node_ids: list[int]) -> None:
        """Precondition: the nodes are not running."""
        self._record_fault("wipe disk", node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.get_data_directory(node_id))

    def wipe_when_all_healthy(self, node_ids: list[int]) -> None:
        """Restarts the nodes with empty disks as soon as every node is healthy."""
        self.wait_until_healthy(self.node_ids)
        self.kill_nodes(node_ids)
        self.wipe_disks(node_ids)
        self.start_nodes(node_ids)

    def copy_disk(self, node_id: int) -> None:
        """Saves the copy that the first swap_disks restores."""
        directory = self.get_data_directory(node_id)
        self.pause_nodes([node_id])
        # A system call that is in progress may still remove a file.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(directory, directory.with_suffix(".old"))
        self.resume_nodes([node_id])

    def swap_disks(self, node_ids: list[int]) -> None:
        """Exchanges each stopped node's disk with its older copy."""
        self._record_fault("restore old disk", node_ids)
        for directory in map(self.get_data_directory, node_ids):
            temporary = directory.rename(directory.with_suffix(".new"))
            directory.with_suffix(".old").rename(directory)
            temporary.rename(directory.with_suffix(".old"))

    def damage_position_files(self, node_ids: list[int], generator: random.Random) -> None:
        paths = [path for node_id in node_ids for path in self.get_position_files(node_id)]
        self._record_fault(f"damage {len(paths)} position files", node_ids)
        for path in paths:
            damage_file(path, generator)

    def damage_job_stores(self, node_ids: list[int], generator: random.Random) -> None:
        """Precondition: the nodes are not running."""
        self._record_fault("damage job store", node_ids)
        for directory in map(self.get_data_directory, node_ids):
            damage_file(directory / generator.choice(["jobs.db", "jobs.db-wal"]), generator)

    def roll_back_job_store(self, node_id: int) -> None:
        """Overwrites the store's files, without replacing them, with those of copy_disk."""
        self._record_fault("roll back job store", [node_id])
        directory = self.get_data_directory(node_id)
        for name in ("jobs.db", "jobs.db-wal"):
            shutil.copyfile(directory.with_suffix(".old") / name, directory / name)

    def zero_job_store(self, node_id: int, offset: int, size: int) -> None:
        self._record_fault(f"zero job store at {offset=}, {size=}", [node_id])
        with (self.get_data_directory(node_id) / "jobs.db").open("r+b") as file:
            file.seek(offset)
            file.write(bytes(size))

    def block_disk(self, node_id: int, operations: Literal["sync", "all"]) -> Callable:
        """Makes those file operations of the node block. Returns the function that ends this."""
        if not self._disk_library.exists():
            raise FileNotFoundError(f"{self._disk_library}: build the target blocking_disk")
        self._record_fault(f"block disk with {operations=}", [node_id])
        path = self._get_disk_blocker_path(node_id)
        path.write_text("" if operations == "sync" else operations)
        return path.unlink

    def fail_writes(self, node_ids: list[int]) -> Callable:
        """Makes every file write fail, as on a full disk. Returns the function that ends this."""

        def set_file_size_limit(limit: int) -> None:
            self._record_fault(f"set RLIMIT_FSIZE={limit}", node_ids)
            for node_id in node_ids:
                limits = (limit, resource.RLIM_INFINITY)
                resource.prlimit(self._processes[node_id].pid, resource.RLIMIT_FSIZE, limits)

        set_file_size_limit(0)
        return lambda: set_file_size_limit(resource.RLIM_INFINITY)

    def cut_links(self, description: str, node_ids: list[int], links: list[Link]) -> Callable:
        """Returns the function that restores `links`."""
        self._network.cut_links(links)
        self._record_fault(description, node_ids)

        def restore_links() -> None:
            self._record_fault(f"end {description}", node_ids)
            self._network.restore_links(links)

        return restore_links

    def limit_bandwidth(self, node_id: int, megabits_per_second: int | None) -> None:
        self._record_fault(f"set {megabits_per_second=}", [node_id])
        self._network.limit_bandwidth(node_id, megabits_per_second)

    def get_outgoing_links(self, node_ids: list[int]) -> list[Link]:
        process_ids = self.node_ids + self.worker_ids
        return [(a, b) for a in node_ids for b in process_ids if b not in node_ids]

    def isolate_nodes(self, node_ids: list[int]) -> Callable:
        """Cuts a minority off in both directions. Returns the function that reconnects it."""
        links = self.get_outgoing_links(node_ids)
        restore_links = self.cut_links("partition", node_ids, links + [(b, a) for a, b in links])
        start = get_time()

        def reconnect_nodes() -> None:
            self._history.append_record("isolation", node_ids=node_ids, start=start, end=get_time())
            restore_links()

        return reconnect_nodes

    def check_file_removal(self) -> None:
        """Precondition: every job has ended."""

        def get_files() -> list[Path]:
            return [path for i in self.get_running_ids() for path in self.get_position_files(i)]

        if not wait_until(lambda: not get_files(), FILE_REMOVAL_TIMEOUT_SECONDS):
            paths = get_files()
            self.report_violation(Promise.FILE_REMOVAL, f"{len(paths)} remain, such as {paths[:3]}")

    def stop_cluster(self) -> None:
        for node_id, process in self._processes.items():
            self._check_process(node_id)
            process.kill()
        while self._processes:
            self._processes.popitem()[1].wait()

    def _get_resource_options(self, node_id: int) -> list[str]:
        memory = f"{self._memory_mebibytes[node_id]}MiB"
        return ["--threads", str(self._thread_count), "--memory", memory]

    def _get_disk_blocker_path(self, node_id: int) -> Path:
        return self.get_data_directory(node_id).with_suffix(".disk-blocker")

    def _check_process(self, node_id: int) -> None:
        process = self._processes[node_id]
        status = Path(f"/proc/{process.pid}/status").read_text() if process.poll() is None else ""
        match = re.search(r"VmHWM:\s*(\d+) kB", status)
        if not match:
            message = f"node {node_id} ended by itself with returncode={process.wait()}"
            self.report_violation(Promise.NO_CRASH, message)
            return
        rss_bytes = int(match[1]) * 1024
        self.peak_rss_bytes = max(self.peak_rss_bytes, rss_bytes)
        if rss_bytes > (memory_bytes := self._memory_mebibytes[node_id] * MEBIBYTE):
            message = f"node {node_id} has peak {rss_bytes=}, over {memory_bytes}"
            self.report_violation(Promise.MEMORY_LIMIT, message)

    def _send_signal(self, node_ids: list[int], signal_number: int) -> None:
        for node_id in node_ids:
            self._processes[node_id].send_signal(signal_number)
        self._record_fault(signal.Signals(signal_number).name, node_ids)

    def _record_fault(self, action: str, node_ids: list[int]) -> None:
        self.fault_times.append(time.time())
        self._history.append_record("fault", time=get_time(), action=action, node_ids=node_ids)
