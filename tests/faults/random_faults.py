"""A seeded sequence of overlapping faults that stays within the fault model.

A node counts as faulty from the start of its fault until it is healthy again, and the faulty nodes
are always a minority. The exception is the kill of all nodes, which keeps their disks. Any number
of workers fail meanwhile.
"""

import dataclasses
import functools
import random
import signal
import time
from collections.abc import Callable

from history import get_time
from local_cluster import LocalCluster
from promises import Promise

FAULT_KINDS = (
    "kill",
    "terminate",
    "pause",
    "throttle",
    "wipe_disk",
    "old_disk",
    "damage_positions",
    "damage_job_store",
    "fail_writes",
    "hang_disk",
    "partition",
    "cut_outgoing",
    "cut_incoming",
    "cut_link",
    "kill_all",
)
WORKER_FAULT_KINDS = ("kill", "terminate", "pause", "wipe_disk", "partition", "cut_outgoing")
RECOVERY_TIMEOUT_SECONDS = 60


@dataclasses.dataclass
class ActiveFault:
    node_ids: list[int]
    end_time: float
    undo: Callable[[], None]


class RandomFaults:
    def __init__(self, cluster: LocalCluster, generator: random.Random) -> None:
        self._cluster = cluster
        self._generator = generator
        self._active_faults: list[ActiveFault] = []
        self._recovering_ids: set[int] = set()
        self._undo_worker_fault: Callable[[], None] | None = None

    def inject_faults(self, round_count: int, max_fault_seconds: float) -> None:
        """Injects each kind once per round, in random order, and undoes every fault."""
        cluster, generator = self._cluster, self._generator
        for node_id in cluster.node_ids:
            cluster.copy_disk(node_id)
        for _ in range(round_count):
            for kind in generator.sample(FAULT_KINDS, len(FAULT_KINDS)):
                self._toggle_worker_fault()
                self._advance_time(generator.uniform(0.1, 0.5) * max_fault_seconds)
                count = generator.randint(1, cluster.max_faulty_count)
                fixed_counts = {"cut_link": 1, "hang_disk": 1, "kill_all": cluster.max_faulty_count}
                count = fixed_counts.get(kind, count)
                if not self._wait_for_faulty_count(cluster.max_faulty_count - count):
                    return
                node_ids = cluster.node_ids if kind == "kill_all" else self._choose_nodes(count)
                undo = self.start_fault(kind, node_ids)
                end_time = get_time() + generator.uniform(0.02, 1) * max_fault_seconds
                self._active_faults.append(ActiveFault(node_ids, end_time, undo))
        if self._undo_worker_fault:
            self._toggle_worker_fault()
        self._wait_for_faulty_count(0)

    def _toggle_worker_fault(self) -> None:
        worker_ids, generator = self._cluster.worker_ids, self._generator
        if self._undo_worker_fault:
            self._undo_worker_fault()
            self._undo_worker_fault = None
        elif worker_ids:
            kind = generator.choice(WORKER_FAULT_KINDS)
            faulty_ids = generator.sample(worker_ids, generator.randint(1, len(worker_ids)))
            self._undo_worker_fault = self.start_fault(kind, faulty_ids)

    def _get_faulty_ids(self) -> set[int]:
        return self._recovering_ids.union(*(fault.node_ids for fault in self._active_faults))

    def _choose_nodes(self, count: int) -> list[int]:
        """Returns healthy nodes, which include the coordinator half of the time."""
        candidates = sorted(set(self._cluster.node_ids) - self._get_faulty_ids())
        self._generator.shuffle(candidates)
        if self._generator.random() < 0.5:
            coordinator_id = self._cluster.get_coordinator_id()
            candidates.sort(key=lambda node_id: node_id != coordinator_id)
        return candidates[:count]

    def start_fault(self, kind: str, node_ids: list[int]) -> Callable[[], None]:
        """Returns the function that undoes the fault."""
        cluster = self._cluster
        links = cluster.get_outgoing_links(node_ids)
        match kind:
            case "pause":
                cluster.pause_nodes(node_ids)
                return functools.partial(cluster.resume_nodes, node_ids)
            case "throttle":
                return cluster.throttle_nodes(node_ids, self._generator.uniform(0.03, 1.2))
            case "damage_positions":
                damage = functools.partial(cluster.damage_position_files, node_ids, self._generator)
                damage()
                return damage
            case "fail_writes":
                return cluster.fail_writes(node_ids)
            case "hang_disk":
                return cluster.block_disk(node_ids[0], "all")
            case "partition":
                return cluster.isolate_nodes(node_ids)
            case "cut_outgoing":
                return cluster.cut_links("outgoing cut", node_ids, links)
            case "cut_incoming":
                return cluster.cut_links("incoming cut", node_ids, [(b, a) for a, b in links])
            case "cut_link":
                a, b = self._generator.choice(links)
                return cluster.cut_links("link cut", [a, b], [(a, b), (b, a)])
        # The other faults must end on time, because a stopping node can be waiting for them.
        signal_number = signal.SIGTERM if kind == "terminate" else signal.SIGKILL
        cluster.kill_nodes(node_ids, signal_number, sleep=self._advance_time)
        match kind:
            case "wipe_disk":
                cluster.wipe_disks(node_ids)
            case "old_disk":
                cluster.swap_disks(node_ids)
            case "damage_job_store":
                cluster.damage_job_stores(node_ids, self._generator)
        return functools.partial(cluster.start_nodes, node_ids)

    def _advance_time(self, seconds: float) -> None:
        deadline = get_time() + seconds
        while get_time() < deadline:
            time.sleep(0.05)
            for fault in [fault for fault in self._active_faults if fault.end_time < get_time()]:
                fault.undo()
                self._active_faults.remove(fault)
                self._recovering_ids.update(fault.node_ids)
            self._recovering_ids -= set(
                filter(self._cluster.client.is_healthy, self._recovering_ids)
            )

    def _wait_for_faulty_count(self, max_count: int) -> bool:
        deadline = get_time() + RECOVERY_TIMEOUT_SECONDS
        while len(faulty_ids := self._get_faulty_ids()) > max_count:
            if get_time() > deadline:
                message = f"nodes {faulty_ids} are unhealthy after {RECOVERY_TIMEOUT_SECONDS} s"
                self._cluster.report_violation(Promise.LIVENESS, message)
                return False
            self._advance_time(0.05)
        return True
