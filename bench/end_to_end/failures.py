"""Times a search on a temporary cluster while machines fail, and prints JSON lines."""

import argparse
import contextlib
import itertools
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path

from end_to_end.cluster import PENDING_STATES, BenchmarkError, Cluster, Json, Session
from end_to_end.latency import LatencyProbe
from end_to_end.workload import WORKLOAD_DIRECTORY, check_job, load_workload

POLL_SECONDS = 0.05
START_TIMEOUT_SECONDS = 60
MEASUREMENTS = (
    "workers",
    "replace-workers",
    "lose-workers",
    "lose-node",
    "wipe-nodes",
    "slow-node",
    "stop-node",
    "small-jobs",
)
LARGE_JOB_COUNT = 3
SMALL_JOBS_PER_SECOND = 20
WARM_UP_SECONDS = 5
LATENCY_SECONDS = 10
SLOWDOWN_FACTOR = 5
THROTTLE_PERIOD_SECONDS = 0.02


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/failures", description=__doc__)
    add = parser.add_argument
    add("measurements", nargs="+", choices=MEASUREMENTS)
    add("--binary", type=Path, default=WORKLOAD_DIRECTORY.parent / "build" / "neroli")
    add("--workload", default="sliding-step-2g", help="a name in workloads/, or a TOML file")
    add("--representation", default="auto", help="default: auto")
    add("--nodes", type=int, default=3, help="default: 3")
    add("--workers", type=int, default=3, help="default: 3")
    add("--threads", type=int, default=1, help="of each node and worker (default: 1)")
    add("--memory", default="1GiB", help="of each node and worker (default: 1GiB)")
    add("--periods", type=float, nargs="+", default=[2], help="seconds between two failures")
    add("--fraction", type=float, default=0.7, help="of the positions before a loss")
    add("--alone-seconds", type=float, help="the time of the nodes alone (default: measure it)")
    add("--base-port", type=int, help="the first port (default: a free range)")
    add("--timeout", type=float, default=600, help="seconds for each job")
    add("--save", type=Path, metavar="DIR", help="write each run's job and logs to DIR")
    return parser.parse_args()


class ProcessCluster:
    """Nodes and workers as child processes. Each worker has a loopback address of its own."""

    def __init__(self, arguments: argparse.Namespace, directory: Path, node_count: int) -> None:
        self.arguments = arguments
        self.node_count = node_count
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.worker_numbers = itertools.count()
        command = [arguments.binary, "cluster", "init", "--dir", directory]
        command += [f"--local={node_count}"]
        command += [f"--base-port={arguments.base_port}"] if arguments.base_port else []
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        self.config_file = directory / "cluster.toml"
        self.client = Cluster(self.config_file)

    def start_process(self, name: str, *words: str) -> None:
        command = [self.arguments.binary, *words, "--config", self.config_file]
        command += ["--data-dir", self.directory / name, "--memory", self.arguments.memory]
        command += [f"--threads={self.arguments.threads}"]
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_node(self, node_id: int) -> None:
        self.start_process(f"node-{node_id}", "node", f"--id={node_id}")

    def start_worker(self) -> None:
        number = next(self.worker_numbers)
        node_address = tomllib.loads(self.config_file.read_text())["nodes"][0]["peer_address"]
        host = f"127.0.{1 + number // 250}.{1 + number % 250}"
        self.start_process(
            f"worker-{number}", "worker", f"--address={host}:{node_address.rpartition(':')[2]}"
        )

    def list_workers(self) -> list[str]:
        """Returns their names, the oldest first."""
        return [name for name in self.processes if name.startswith("worker")]

    def destroy_machines(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()
            shutil.rmtree(self.directory / name, ignore_errors=True)

    def is_ready(self) -> bool:
        """Returns true if every node is healthy and lists all workers."""
        for node_index in range(self.node_count):
            with contextlib.closing(Session(self.client, node_index, 0)) as session:
                try:
                    session.send_request("GET", "/healthz")
                    workers = session.send_request("GET", "/v1/cluster")["workers"]
                except BenchmarkError:
                    return False
            if len(workers) < len(self.list_workers()):
                return False
        return True


@contextlib.contextmanager
def throttle_process(process: subprocess.Popen[bytes]) -> Iterator[None]:
    """Lets `process` run for only 1 / SLOWDOWN_FACTOR of the time."""
    stop_event = threading.Event()
    running_seconds = THROTTLE_PERIOD_SECONDS / SLOWDOWN_FACTOR

    def pause_periodically() -> None:
        while not stop_event.wait(running_seconds):
            process.send_signal(signal.SIGSTOP)
            time.sleep(THROTTLE_PERIOD_SECONDS - running_seconds)
            process.send_signal(signal.SIGCONT)

    thread = threading.Thread(target=pause_periodically)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


class FailureBenchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.workload = load_workload(arguments.workload)
        self.alone_seconds: float | None = arguments.alone_seconds

    @contextlib.contextmanager
    def run_cluster(
        self, name: str, worker_count: int, extra_node_count: int = 0
    ) -> Iterator[ProcessCluster]:
        node_count = self.arguments.nodes + extra_node_count
        with tempfile.TemporaryDirectory(prefix="neroli-bench-") as directory:
            cluster = ProcessCluster(self.arguments, Path(directory), node_count)
            try:
                for node_id in range(node_count):
                    cluster.start_node(node_id)
                for _ in range(worker_count):
                    cluster.start_worker()
                deadline = time.monotonic() + START_TIMEOUT_SECONDS
                while not cluster.is_ready():
                    if time.monotonic() > deadline:
                        raise BenchmarkError(f"not ready after {START_TIMEOUT_SECONDS=}")
                    time.sleep(POLL_SECONDS)
                yield cluster
            finally:
                cluster.destroy_machines(list(cluster.processes))
                if self.arguments.save:
                    (self.arguments.save / name).mkdir(parents=True, exist_ok=True)
                    for path in [
                        *cluster.directory.glob("*.log"),
                        *cluster.directory.glob("*.json"),
                    ]:
                        shutil.copy(path, self.arguments.save / name)

    def run_job(self, cluster: ProcessCluster, inject_fault: Callable[[Json], bool]) -> Json:
        """Passes the job's progress to `inject_fault`, which returns true after a fault."""
        session = Session(cluster.client, 0, self.arguments.timeout)
        fault_times = []
        with contextlib.closing(session):
            start_time = time.monotonic()
            target = f"/v1/jobs?force=true&representation={self.arguments.representation}"
            job = session.send_request("POST", target, self.workload.puzzle)
            while job["state"] in PENDING_STATES and time.monotonic() < session.deadline:
                if inject_fault(job.get("progress", {})):
                    fault_times.append(time.monotonic())
                time.sleep(POLL_SECONDS)
                job = session.send_request("GET", f"/v1/jobs/{job['id']}")
            end_time = time.monotonic()
        row = {"state": job["state"], "seconds": end_time - start_time, "faults": len(fault_times)}
        if job["state"] in PENDING_STATES:
            return row | {"positions_so_far": job.get("progress", {}).get("positions_so_far")}
        if job["state"] != "complete":
            raise BenchmarkError(f"the job is {job['state']}: {job.get('error', '')}")
        check_job(self.arguments.binary, self.workload, job)
        (cluster.directory / "job.json").write_text(json.dumps(job))
        statistics, position_count = job["statistics"], job["result"]["reachable_positions"]
        return row | {
            "seconds_after_last_fault": end_time - max(fault_times, default=start_time),
            "recoveries": statistics["recoveries"],
            "expansions_per_position": statistics["positions_expanded"] / position_count,
            "bytes_per_position": statistics["bytes_sent"] / position_count,
        }

    def run_with_periodic_faults(
        self, cluster: ProcessCluster, period: float, replace_machine: Callable[[], None]
    ) -> Json:
        """Each fault also waits until the cluster has noticed the previous replacement."""
        due_time = time.monotonic() + period

        def inject_fault(_progress: Json) -> bool:
            nonlocal due_time
            if time.monotonic() < due_time or not cluster.is_ready():
                return False
            due_time = time.monotonic() + period
            replace_machine()
            return True

        return {"period": period} | self.run_job(cluster, inject_fault)

    def measure_undisturbed(self, name: str, worker_count: int) -> Json:
        with self.run_cluster(name, worker_count) as cluster:
            return self.run_job(cluster, lambda _progress: False)

    def measure_replaced_workers(self, period: float) -> Json:
        with self.run_cluster(f"replace-workers-{period:g}", self.arguments.workers) as cluster:

            def replace_oldest_worker() -> None:
                cluster.destroy_machines(cluster.list_workers()[:1])
                cluster.start_worker()

            return self.run_with_periodic_faults(cluster, period, replace_oldest_worker)

    def measure_wiped_nodes(self, period: float) -> Json:
        node_ids = itertools.islice(itertools.cycle(range(self.arguments.nodes)), 1, None)
        with self.run_cluster(f"wipe-nodes-{period:g}", 0) as cluster:

            def wipe_next_node() -> None:
                node_id = next(node_ids)
                cluster.destroy_machines([f"node-{node_id}"])
                cluster.start_node(node_id)

            return self.run_with_periodic_faults(cluster, period, wipe_next_node)

    def run_with_loss(self, cluster: ProcessCluster, names: list[str]) -> Json:
        min_count = self.arguments.fraction * self.workload.expected["reachable_positions"]

        def destroy_machines(progress: Json) -> bool:
            if not names or progress.get("positions_so_far", 0) < min_count:
                return False
            cluster.destroy_machines(names)
            names.clear()
            return True

        return self.run_job(cluster, destroy_machines)

    def measure_lost_workers(self) -> Json:
        with self.run_cluster("lose-workers", self.arguments.workers) as cluster:
            return self.run_with_loss(cluster, cluster.list_workers())

    def measure_lost_node(self) -> Json:
        with self.run_cluster("lose-node", 0, extra_node_count=1) as cluster:
            return self.run_with_loss(cluster, [f"node-{cluster.node_count // 2}"])

    def measure_slow_node(self) -> Json:
        with (
            self.run_cluster("slow-node", 0, extra_node_count=1) as cluster,
            throttle_process(cluster.processes[f"node-{cluster.node_count // 2}"]),
        ):
            return self.run_job(cluster, lambda _progress: False)

    def measure_stopped_node(self) -> Json:
        min_count = self.arguments.fraction * self.workload.expected["reachable_positions"]
        row: Json = {}
        depth_times: dict[int, float] = {}  # From the signal on.
        with self.run_cluster("stop-node", 0, extra_node_count=1) as cluster:
            process = cluster.processes[f"node-{cluster.node_count // 2}"]

            def stop_node(progress: Json) -> bool:
                is_due = not depth_times and bool(progress.get("positions_so_far", 0) >= min_count)
                if is_due:
                    process.terminate()
                if is_due or depth_times:
                    depth_times.setdefault(progress.get("depth", 0), time.monotonic())
                if depth_times and process.poll() is not None:
                    row.setdefault("stop_seconds", time.monotonic() - min(depth_times.values()))
                return is_due

            result = self.run_job(cluster, stop_node)
        gaps = [end - start for start, end in itertools.pairwise(depth_times.values())]
        return result | row | {"longest_depth_seconds": max(gaps, default=0.0)}

    def measure_small_jobs(self, *, loses_node: bool) -> Json:
        """Times Huarong Dao beside large jobs. With `loses_node`, a node is destroyed halfway."""
        small_workload = load_workload("small-huarong-dao-piece")
        timeout = self.arguments.timeout
        with self.run_cluster("small-jobs-lose-node" if loses_node else "small-jobs", 0) as cluster:
            job_ids = []
            for node_index in range(LARGE_JOB_COUNT):
                with contextlib.closing(Session(cluster.client, node_index, timeout)) as session:
                    job = session.send_request("POST", "/v1/jobs?force=true", self.workload.puzzle)
                    job_ids.append(job["id"])
            time.sleep(WARM_UP_SECONDS)
            probe = LatencyProbe(cluster.client, small_workload, SMALL_JOBS_PER_SECOND, timeout)
            probe.start()
            try:
                time.sleep(LATENCY_SECONDS / 2)
                if loses_node:
                    cluster.destroy_machines([f"node-{cluster.node_count // 2}"])
                time.sleep(LATENCY_SECONDS / 2)
            finally:
                probe.stop()
            with contextlib.closing(Session(cluster.client, 0, timeout)) as session:
                for job_id in job_ids:
                    state = session.send_request("GET", f"/v1/jobs/{job_id}")["state"]
                    if state not in PENDING_STATES:
                        raise BenchmarkError(f"--workload is {state} before the last small job")
        return {"faults": int(loses_node)} | probe.summarize_samples(self.arguments.binary)

    def run_measurement(self, name: str) -> Iterator[Json]:
        if name == "alone":
            row = self.measure_undisturbed(name, 0)
            self.alone_seconds = row["seconds"]
            yield row
        elif name == "workers":
            yield self.measure_undisturbed(name, self.arguments.workers)
        elif name == "lose-workers":
            yield self.measure_lost_workers()
        elif name == "lose-node":
            yield self.measure_lost_node()
        elif name == "slow-node":
            yield self.measure_slow_node()
        elif name == "stop-node":
            yield self.measure_stopped_node()
        elif name == "small-jobs":
            yield self.measure_small_jobs(loses_node=False)
            yield self.measure_small_jobs(loses_node=True)
        elif name == "replace-workers":
            yield from map(self.measure_replaced_workers, self.arguments.periods)
        else:
            yield from map(self.measure_wiped_nodes, self.arguments.periods)

    def print_row(self, name: str, row: Json) -> None:
        key = "seconds_after_last_fault" if name == "lose-workers" else "seconds"
        if row.get("state") == "complete":
            row["time_over_alone"] = row[key] / self.alone_seconds
        rounded = {key: round(x, 3) if isinstance(x, float) else x for key, x in row.items()}
        print(json.dumps({"measurement": name} | rounded), flush=True)


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        benchmark = FailureBenchmark(arguments)
        needs_alone = not arguments.alone_seconds and set(arguments.measurements) != {"small-jobs"}
        for name in (["alone"] if needs_alone else []) + arguments.measurements:
            for row in benchmark.run_measurement(name):
                benchmark.print_row(name, row)
    except (BenchmarkError, OSError, subprocess.CalledProcessError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    return 0
