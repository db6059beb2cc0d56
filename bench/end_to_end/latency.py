"""Measures the latency of a small puzzle under a fixed arrival rate."""

import contextlib
import math
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from end_to_end.cluster import BenchmarkError, Cluster, Json, Session
from end_to_end.workload import Workload, check_job

MAX_CONCURRENT_JOB_COUNT = 512


class LatencyProbe:
    """Submits `workload` to one node after another, from start() until stop().

    A latency counts from the time at which its submission was due, so a stall of the cluster or of
    this process delays no later submission and hides nothing. It includes opening the connection.
    """

    def __init__(
        self, cluster: Cluster, workload: Workload, jobs_per_second: float, timeout_seconds: float
    ) -> None:
        self.cluster = cluster
        self.workload = workload
        self.jobs_per_second = jobs_per_second
        self.timeout_seconds = timeout_seconds
        self.samples: list[Future[tuple[float, Json]]] = []
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.submit_jobs)

    def start(self) -> None:
        self.thread.start()

    def stop(self) -> None:
        """Returns when every submitted job has ended."""
        self.stop_event.set()
        self.thread.join()

    def submit_jobs(self) -> None:
        due_time = time.monotonic()
        with ThreadPoolExecutor(MAX_CONCURRENT_JOB_COUNT) as executor:
            while True:
                self.samples.append(executor.submit(self.time_job, len(self.samples), due_time))
                due_time += 1 / self.jobs_per_second
                if self.stop_event.wait(due_time - time.monotonic()):
                    return

    def time_job(self, node_index: int, due_time: float) -> tuple[float, Json]:
        with contextlib.closing(Session(self.cluster, node_index, self.timeout_seconds)) as session:
            job = session.solve_puzzle(self.workload.name, self.workload.puzzle)
        return time.monotonic() - due_time, job

    def summarize_samples(self, binary: Path) -> Json:
        """Checks every job and returns the percentiles. Raises BenchmarkError."""
        samples = [future.result() for future in self.samples]
        first_job = samples[0][1]
        check_job(binary, self.workload, first_job)
        for _, job in samples:
            if job["result"] != first_job["result"] or job.get("from_stored_result"):
                raise BenchmarkError(f"job {job['id']} differs from job {first_job['id']}")
        latencies = sorted(seconds for seconds, _ in samples)
        return {
            "latency_workload": self.workload.name,
            "job_count": len(latencies),
            "jobs_per_second": self.jobs_per_second,
            "p50_ms": 1000 * get_percentile(latencies, 50),
            "p99_ms": 1000 * get_percentile(latencies, 99),
            "max_ms": 1000 * latencies[-1],
        }


def get_percentile(sorted_values: list[float], percent: int) -> float:
    """Returns the nearest-rank percentile."""
    return sorted_values[math.ceil(len(sorted_values) * percent / 100) - 1]
