"""Samples how a machine's processor time divides among a node's threads and the rest."""

import bisect
import contextlib
import os
import time
from pathlib import Path

# `network` is all other busy time: the event thread, the kernel, and any tunnel.
CATEGORIES = ("compute", "network", "disk", "steal", "idle")
CATEGORY_BY_THREAD_NAME = {"neroli-compute": "compute", "neroli-file": "disk", "neroli-io": "disk"}
SAMPLE_INTERVAL_SECONDS = 0.1

Shares = dict[str, float]


def print_samples(process_id: int) -> None:
    """Prints the time in milliseconds and each category's clock ticks, until the process ends."""
    thread_ticks: dict[str, dict[str, int]] = {"compute": {}, "disk": {}}
    task_directory = Path(f"/proc/{process_id}/task")
    while task_directory.exists():
        with contextlib.suppress(OSError):  # A thread can end at any time.
            for thread_id in os.listdir(task_directory):
                head, _, tail = (task_directory / thread_id / "stat").read_text().rpartition(")")
                if category := CATEGORY_BY_THREAD_NAME.get(head.partition("(")[2]):
                    thread_ticks[category][thread_id] = sum(map(int, tail.split()[11:13]))
        with Path("/proc/stat").open() as file:
            user, nice, system, idle, io_wait, irq, soft_irq, steal = map(
                int, file.readline().split()[1:9]
            )
        compute, disk = (sum(ticks.values()) for ticks in thread_ticks.values())
        network = user + nice + system + irq + soft_irq - compute - disk
        print(time.time_ns() // 10**6, compute, network, disk + io_wait, steal, idle, flush=True)
        time.sleep(SAMPLE_INTERVAL_SECONDS)


class CpuSamples:
    """The output of print_samples."""

    def __init__(self, path: Path) -> None:
        rows = [list(map(int, line.split())) for line in path.read_text().splitlines()]
        self.times = [row[0] / 1000 for row in rows]
        self.ticks = [row[1:] for row in rows]

    def interpolate_ticks(self, unix_time: float) -> list[float]:
        index = min(max(bisect.bisect(self.times, unix_time), 1), len(self.times) - 1)
        weight = (unix_time - self.times[index - 1]) / (self.times[index] - self.times[index - 1])
        pairs = zip(self.ticks[index - 1], self.ticks[index], strict=True)
        return [earlier + weight * (later - earlier) for earlier, later in pairs]

    def divide_interval(self, start_time: float, end_time: float) -> Shares:
        """Returns seconds by category, which add up to the length of the interval."""
        pairs = zip(
            self.interpolate_ticks(start_time), self.interpolate_ticks(end_time), strict=True
        )
        ticks = [later - earlier for earlier, later in pairs]
        scale = (end_time - start_time) / sum(ticks) if sum(ticks) > 0 else 0
        return {name: count * scale for name, count in zip(CATEGORIES, ticks, strict=True)}
