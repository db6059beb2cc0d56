"""Faults at chosen moments of one large job, while the load of small jobs continues."""

import functools
import itertools
import random
import signal
import time
from collections.abc import Callable
from datetime import datetime

from history import Record, get_time
from load import ENDED_STATES, Load
from local_cluster import LocalCluster, wait_until
from promises import Promise
from random_faults import RandomFaults
from recording_client import Submission


class ScenarioError(Exception):
    """The job did not reach the moment of the fault, or ended before it."""


class MissedFaultError(ScenarioError):
    """The search is known to have ended before a fault of the scenario was injected."""


class LargeJob:
    """Sends `submission` and follows its job. `job` is the last job object that a node returned."""

    def __init__(
        self,
        cluster: LocalCluster,
        load: Load,
        submission: Submission,
        generator: random.Random,
        timeout_seconds: float,
    ) -> None:
        self.cluster = cluster
        self.load = load
        self.generator = generator
        self.expected = submission.puzzle.expected
        histogram = self.expected["depth_histogram"]
        self.widest_depth = histogram.index(max(histogram))
        self.start_time = get_time()
        self.end_time: float | None = None
        self._deadline = self.start_time + timeout_seconds
        # The accepting node is not the coordinator, so that each role can fail by itself.
        wait_until(lambda: cluster.get_coordinator_id() is not None, timeout=30)
        node_id = generator.choice(sorted({*cluster.node_ids} - {cluster.get_coordinator_id()}))
        reply = cluster.client.submit_job(node_id, submission)
        if reply.status != 202:
            raise ScenarioError(f"the submission was not accepted: {reply}")
        self.job: Record = reply.body
        self._driver_id = self._polled_id = self.job.get("driver_id", node_id)

    def has_ended(self) -> bool:
        """Reads the job from the last node that answered."""
        if get_time() > self._deadline:
            raise ScenarioError(f"the job did not end in time: {str(self.job)[:500]}")
        reply = self.cluster.client.get_job(self._polled_id, self.job["id"])
        if reply.status == 200:
            self.job = reply.body
            self._driver_id = self.job.get("driver_id", self._driver_id)
        else:
            self._polled_id = self.generator.choice(self.cluster.get_running_ids())
        if self.job["state"] in ENDED_STATES:
            self.end_time = self.end_time or get_time()
        return self.end_time is not None

    def wait_for_progress(self, field: str, minimum: float) -> None:
        """Waits until `field`, or its sum if it is a histogram, has reached `minimum`."""
        while not self.has_ended():
            value = self.job.get("progress", {}).get(field, 0)
            if (sum(value) if isinstance(value, list) else value) >= minimum:
                return
            time.sleep(0.01)
        # Every complete search has passed each depth and position count, but not each node_count.
        is_missed = self.job["state"] == "complete" and field != "node_count"
        error_type = MissedFaultError if is_missed else ScenarioError
        raise error_type(f"the job ended before {field} reached {minimum}")

    def wait_for_fraction(self, fraction: float) -> None:
        self.wait_for_progress("positions_so_far", fraction * self.expected["reachable_positions"])

    def wait_for_end(self, timeout: float = float("inf")) -> bool:
        return wait_until(self.has_ended, timeout, interval=0.05)

    def get_role_id(self, role: str) -> int:
        if role == "driver":
            return self._driver_id
        if role == "worker":
            return self.generator.choice(self.list_worker_ids())
        while (coordinator_id := self.cluster.get_coordinator_id()) is None:
            self.has_ended()
        return coordinator_id

    def list_worker_ids(self) -> list[int]:
        excluded_ids = {self._driver_id, self.get_role_id("coordinator")}
        return sorted({*self.cluster.get_running_ids()} - excluded_ids)

    def choose_unretired_worker(self) -> int:
        """On busy cores, a worker can have been retired. Its loss would need no recovery."""
        worker_ids = self.list_worker_ids()
        pattern = rf"job {self.job['id']}: nodes \[[^]]*\b{{}}\b[^]]*\] delay every depth"
        unretired_ids = [
            node_id
            for node_id in worker_ids
            if not self.cluster.find_log_lines(pattern.format(node_id))
        ]
        # If all were retired, one can have rejoined the search.
        return self.generator.choice(unretired_ids or worker_ids)

    def choose_largest_minority(self) -> list[int]:
        """Returns nodes that include the driver and the coordinator."""
        role_ids = {self.get_role_id("driver"), self.get_role_id("coordinator")}
        node_ids = self.generator.sample(self.cluster.node_ids, len(self.cluster.node_ids))
        node_ids.sort(key=lambda node_id: node_id not in role_ids)
        return node_ids[: self.cluster.max_faulty_count]

    def require_recovery(self, minimum: int = 1, fault_index: int = 0) -> None:
        """Waits for the job's end, and raises ScenarioError if it counts too few recoveries.

        That is a MissedFaultError only if the search ended before cluster.fault_times[fault_index].
        """
        self.wait_for_end()
        recoveries = self.job.get("statistics", {}).get("recoveries", 0)
        if recoveries < minimum:
            fault_time = self.cluster.fault_times[fault_index]
            is_missed = self.job["state"] == "complete" and self.get_search_end_time() < fault_time
            error_type = MissedFaultError if is_missed else ScenarioError
            raise error_type(f"the job is {self.job['state']} with {recoveries=}, {minimum=}")

    def require_resumption(self, max_repeated_share: float) -> None:
        """Waits for the job's end, and checks that its recoveries have kept most of its work."""
        self.wait_for_end()
        self.check_repeated_work(max_repeated_share)
        if not self.cluster.find_log_lines(f"job {self.job['id']}: resuming at depth"):
            raise ScenarioError("the job has never resumed")

    def require_planned_departure(self) -> None:
        """Waits for the job's end, and checks that a drain or a handover has repeated no work."""
        self.wait_for_end()
        self.check_repeated_work(max_repeated_share=0)
        pattern = f"job {self.job['id']}: (resuming at depth|node .* has left the search)"
        if not self.cluster.find_log_lines(pattern):
            raise ScenarioError("no member has left the search")

    def check_repeated_work(self, max_repeated_share: float) -> None:
        """Precondition: the job has ended."""
        if self.job["state"] != "complete":
            raise ScenarioError(f"the job is {self.job['state']}: {self.job.get('error')}")
        for line in self.cluster.find_log_lines(f"job {self.job['id']}: .*starting at depth 0"):
            self.cluster.report_violation(Promise.RESUMPTION, line)
        if (share := self.get_repeated_share()) > max_repeated_share:
            message = f"{share:.1%} of the positions were expanded again, {max_repeated_share=}"
            self.cluster.report_violation(Promise.RESUMPTION, message)

    def get_search_end_time(self) -> float:
        """Returns the Unix time at which the driver ended the search of the complete job."""
        submission_time = datetime.fromisoformat(self.job["submitted_at"]).timestamp()
        return submission_time + self.job["statistics"]["elapsed_seconds"]

    def get_repeated_share(self) -> float:
        expanded_count = self.job["statistics"]["positions_expanded"]
        return expanded_count / self.expected["reachable_positions"] - 1

    def destroy_nodes(self, node_ids: list[int]) -> None:
        self.cluster.kill_nodes(node_ids)
        self.cluster.wipe_disks(node_ids)


def lose_node(large: LargeJob, role: str) -> None:
    large.wait_for_progress("depth", large.widest_depth)
    node_id = large.choose_unretired_worker() if role == "worker" else large.get_role_id(role)
    large.destroy_nodes([node_id])
    large.require_recovery()
    # The lost node's share of the work, and three depths that were in progress.
    histogram = large.expected["depth_histogram"]
    large.require_resumption(1 / len(large.cluster.node_ids) + 3 * max(histogram) / sum(histogram))


def lose_minority(large: LargeJob) -> None:
    large.wait_for_progress("depth", large.widest_depth)
    large.destroy_nodes(large.choose_largest_minority())
    large.require_recovery()


def wipe_minorities_in_turn(large: LargeJob) -> None:
    """Another largest minority loses its disks after each fifth of the search."""
    cluster = large.cluster
    node_ids = itertools.cycle(large.generator.sample(cluster.node_ids, len(cluster.node_ids)))
    for fraction in (0.2, 0.4, 0.6, 0.8):
        large.wait_for_fraction(fraction)
        cluster.wipe_when_all_healthy(list(itertools.islice(node_ids, cluster.max_faulty_count)))
    large.require_recovery()


def kill_periodically(large: LargeJob) -> None:
    """Kills a random node every 5 s, and starts it again 2 s later."""
    while not large.wait_for_end(timeout=3):
        node_ids = [large.generator.choice(large.cluster.node_ids)]
        large.cluster.kill_nodes(node_ids)
        time.sleep(2)
        large.cluster.start_nodes(node_ids)
    large.require_resumption(max_repeated_share=1)


def wipe_periodically(large: LargeJob) -> None:
    """Wipes the disk of a random node every 2 s."""
    large.wait_for_fraction(0.02)
    while not large.has_ended():
        start_time = get_time()
        large.cluster.wipe_when_all_healthy([large.generator.choice(large.cluster.node_ids)])
        large.wait_for_end(timeout=max(start_time + 2 - get_time(), 0))
    large.require_resumption(max_repeated_share=1)


def fail_nodes_in_turn(large: LargeJob, wipes_disk: bool) -> None:
    """Restarts the next node every 2 s, 30 times. Without wipes, a new depth is due every 45 s."""
    cluster = large.cluster
    max_position_count, advance_time = 0, get_time()
    for node_id in itertools.islice(itertools.cycle(cluster.node_ids), 1, 31):
        if large.wait_for_end(timeout=2):
            break
        position_count = large.job.get("progress", {}).get("positions_so_far", 0)
        if position_count > max_position_count:
            max_position_count, advance_time = position_count, get_time()
        if not wipes_disk and get_time() - advance_time > 45:
            raise ScenarioError(f"the search reaches no new depth at {max_position_count=}")
        cluster.wait_until_healthy(cluster.node_ids)
        cluster.kill_nodes([node_id])
        if wipes_disk:
            cluster.wipe_disks([node_id])
        cluster.start_nodes([node_id])
    large.require_resumption(max_repeated_share=1)


def lose_sole_member(large: LargeJob) -> None:
    """The workload must be too narrow for a second member."""
    large.wait_for_fraction(0.5)
    if (node_count := large.job["progress"]["node_count"]) > 1:
        raise ScenarioError(f"the search has {node_count=}")
    large.destroy_nodes([large.get_role_id("driver")])
    large.require_recovery()
    large.require_resumption(max_repeated_share=0.5)


def lose_node_before_commit(large: LargeJob, role: str) -> None:
    node_id = large.get_role_id(role)
    large.wait_for_fraction(0.999)
    large.destroy_nodes([node_id])


def lose_node_during_commit(large: LargeJob, role: str) -> None:
    """Stops the load, so that the next write to another node's job store is the result."""
    cluster = large.cluster
    large.wait_for_fraction(0.3)
    large.load.stop_clients()
    large.wait_for_fraction(0.99)
    node_id, driver_id = large.get_role_id(role), large.get_role_id("driver")
    directories = [cluster.get_data_directory(i) for i in cluster.node_ids if i != driver_id]

    def get_write_times() -> list[int]:
        return [(directory / "jobs.db-wal").stat().st_mtime_ns for directory in directories]

    write_times = get_write_times()
    if not wait_until(lambda: get_write_times() != write_times, timeout=120, interval=0):
        raise ScenarioError("no job store was written within 120 s of the end of the search")
    large.destroy_nodes([node_id])


def lose_nodes_after_commit(large: LargeJob) -> None:
    node_ids = large.choose_largest_minority()
    while not large.has_ended():
        large.cluster.client.get_job(large.get_role_id("driver"), large.job["id"], wait_seconds=1)
    large.destroy_nodes(node_ids)


def kill_all_nodes(large: LargeJob) -> None:
    large.wait_for_progress("depth", large.widest_depth)
    large.cluster.kill_nodes(large.cluster.node_ids)
    time.sleep(1)
    large.cluster.start_nodes(large.cluster.node_ids)
    large.require_recovery()


def reboot_all_hosts(large: LargeJob) -> None:
    """Without their notes, the other nodes must stay unready until the driver has returned."""
    cluster = large.cluster
    large.wait_for_progress("depth", large.widest_depth)
    late_id = large.get_role_id("driver")
    cluster.reboot_hosts(cluster.node_ids)
    early_ids = [node_id for node_id in cluster.node_ids if node_id != late_id]
    cluster.start_nodes(early_ids)
    if wait_until(lambda: any(map(cluster.client.is_healthy, early_ids)), timeout=8):
        cluster.report_violation(Promise.HEALTH, f"a node is healthy without node {late_id}")
    cluster.start_nodes([late_id])
    large.require_recovery()


def kill_all_nodes_with_damage(large: LargeJob) -> None:
    """Kills all nodes twice. Like a power loss, each kill damages the unsynced files."""
    cluster = large.cluster
    for fraction in (0.3, 0.6):
        large.wait_for_fraction(fraction)
        cluster.pause_nodes(cluster.node_ids)
        cluster.damage_position_files(cluster.node_ids, large.generator)
        cluster.kill_nodes(cluster.node_ids)
        cluster.start_nodes(cluster.node_ids)
    large.require_recovery(minimum=2)


def isolate_minority(large: LargeJob) -> None:
    """The majority must finish the job while the driver and the coordinator are cut off."""
    large.wait_for_progress("depth", large.widest_depth)
    reconnect_nodes = large.cluster.isolate_nodes(large.choose_largest_minority())
    large.wait_for_end()
    time.sleep(5)
    reconnect_nodes()


def cut_links_until_end(large: LargeJob, kind: str) -> None:
    cluster = large.cluster
    large.wait_for_fraction(0.2)
    node_id = large.get_role_id("worker")
    if kind == "link":
        driver_id = large.get_role_id("driver")
        links = [(node_id, driver_id), (driver_id, node_id)]
    else:
        # One node cannot send, and another cannot receive.
        other_id = large.get_role_id("coordinator")
        links = cluster.get_outgoing_links([node_id])
        links += [(b, a) for a, b in cluster.get_outgoing_links([other_id]) if b != node_id]
    restore_links = cluster.cut_links(f"{kind} cut", [node_id], links)
    large.wait_for_end()
    restore_links()


def cut_many_links_until_end(large: LargeJob) -> None:
    """Each node of a largest minority loses 60% of its outgoing links, incoming links or both."""
    cluster, generator = large.cluster, large.generator
    large.wait_for_fraction(0.2)
    node_ids = generator.sample(cluster.node_ids, cluster.max_faulty_count)
    links = set()
    for node_id in node_ids:
        outgoing = cluster.get_outgoing_links([node_id])
        incoming = [(b, a) for a, b in outgoing]
        candidates = generator.choice([outgoing, incoming, outgoing + incoming])
        links.update(generator.sample(candidates, round(0.6 * len(candidates))))
    restore_links = cluster.cut_links(f"cut of {sorted(links)}", node_ids, sorted(links))
    large.require_recovery()
    restore_links()


def pause_node(large: LargeJob, role: str) -> None:
    large.wait_for_progress("depth", large.widest_depth)
    node_ids = [large.get_role_id(role)]
    large.cluster.pause_nodes(node_ids)
    time.sleep(6)
    large.cluster.resume_nodes(node_ids)


def throttle_node_until_end(large: LargeJob, role: str, pause_seconds: float) -> None:
    large.wait_for_fraction(0.2)
    end_throttling = large.cluster.throttle_nodes([large.get_role_id(role)], pause_seconds)
    large.wait_for_end()
    end_throttling()


def limit_bandwidth_until_end(large: LargeJob, role: str) -> None:
    large.wait_for_fraction(0.2)
    node_id = large.get_role_id(role)
    large.cluster.limit_bandwidth(node_id, megabits_per_second=8)
    large.wait_for_end()
    large.cluster.limit_bandwidth(node_id, None)


def cut_links_briefly(large: LargeJob) -> None:
    """Cuts one random link after another, in one or both directions, for up to 0.8 s each."""
    cluster, generator = large.cluster, large.generator
    large.wait_for_fraction(0.1)
    while not large.has_ended():
        a, b = generator.sample(cluster.node_ids, 2)
        links = [(a, b), (b, a)][: generator.randint(1, 2)]
        restore_links = cluster.cut_links("brief link cut", [a, b], links)
        time.sleep(generator.uniform(0.02, 0.8))
        restore_links()
        time.sleep(0.1)


def kill_during_lookahead(large: LargeJob) -> None:
    """Pauses one member, so that the others look ahead, and kills one of them meanwhile."""
    cluster, generator = large.cluster, large.generator
    for fraction in (0.2, 0.4, 0.6):
        large.wait_for_fraction(fraction)
        # The driver survives, because a successor does not inherit the timeline.
        member_ids = sorted({*cluster.node_ids} - {large.get_role_id("driver")})
        paused_id, killed_id = generator.sample(member_ids, 2)
        cluster.pause_nodes([paused_id])
        time.sleep(generator.uniform(0.01, 0.2))
        cluster.kill_nodes([killed_id])
        cluster.resume_nodes([paused_id])
        cluster.start_nodes([killed_id])
    large.require_recovery()
    if not any(depth["lookahead_seconds"] for depth in large.job["statistics"]["timeline"]):
        raise ScenarioError("no depth of the timeline has lookahead_seconds > 0")


def kill_during_recovery(large: LargeJob) -> None:
    """Kills a minority one by one, each within 30 ms of the start of the last kill's recovery."""
    cluster = large.cluster
    pattern = "resuming at depth|starting at depth 0"
    large.wait_for_fraction(0.3)
    node_ids = large.choose_largest_minority()
    large.generator.shuffle(node_ids)
    for node_id in node_ids[:-1]:
        count = cluster.count_log_matches(pattern)
        large.destroy_nodes([node_id])
        wait_until(lambda c=count: cluster.count_log_matches(pattern) > c, timeout=5, interval=0)
        time.sleep(large.generator.uniform(0, 0.03))
    large.destroy_nodes(node_ids[-1:])
    large.require_recovery()


def damage_spill_files(large: LargeJob) -> None:
    """Repeats the damage, because most files are logs that nobody reads."""
    node_ids = [large.get_role_id("worker")]
    for percentage in range(30, 50):
        large.wait_for_fraction(percentage / 100)
        large.cluster.damage_position_files(node_ids, large.generator)
    large.wait_for_fraction(0.6)
    large.destroy_nodes([large.get_role_id("worker")])


def damage_logs(large: LargeJob) -> None:
    """Three times, kills one node right after damaging the files of the rest of a minority."""
    cluster = large.cluster
    for fraction in (0.3, 0.5, 0.7):
        large.wait_for_fraction(fraction)
        killed_id, *damaged_ids = large.generator.sample(cluster.node_ids, cluster.max_faulty_count)
        cluster.damage_position_files(damaged_ids, large.generator)
        cluster.kill_nodes([killed_id])
        cluster.start_nodes([killed_id])
        cluster.wait_until_healthy([killed_id])
    large.require_recovery()


def fail_writes_until_end(large: LargeJob) -> None:
    large.wait_for_fraction(0.3)
    node_ids = [large.get_role_id("worker"), large.get_role_id("driver")]
    restore_writes = large.cluster.fail_writes(node_ids)
    large.wait_for_end()
    restore_writes()


def interrupt_trace(large: LargeJob, fault: str) -> None:
    """The solution is traced as soon as the first goal depth is complete."""
    goal_depth = large.expected["optimal_moves"]
    if fault == "damage":
        node_ids = large.choose_largest_minority()
        for depth in range(goal_depth - 3, goal_depth + 1):
            large.wait_for_progress("depth", depth)
            large.cluster.damage_position_files(node_ids, large.generator)
    else:
        node_ids = [large.get_role_id("worker")]
        large.wait_for_progress("depth", goal_depth)
        large.destroy_nodes(node_ids)


def interrupt_layout_change(large: LargeJob) -> None:
    node_id = large.get_role_id("worker")
    large.wait_for_progress("node_count", len(large.cluster.node_ids) // 2 + 1)
    large.destroy_nodes([node_id])


def interrupt_conversion(large: LargeJob, role: str) -> None:
    """Kills a node during the conversion to matrices. A later loss replays that conversion."""
    cluster = large.cluster
    node_ids = [large.get_role_id(role)]
    pattern = f"job {large.job['id']}: converting"
    if not wait_until(lambda: cluster.count_log_matches(pattern), timeout=60, interval=0.002):
        raise ScenarioError(f"no log line matches {pattern=} after 60 s")
    time.sleep(large.generator.uniform(0, 0.1))
    cluster.kill_nodes(node_ids)
    cluster.start_nodes(node_ids)
    large.wait_for_fraction(0.4)
    large.destroy_nodes([large.get_role_id(role)])
    large.require_recovery()


def interrupt_second_search(large: LargeJob) -> None:
    """Loses a member as the search from the goals begins, and the driver in its middle."""
    node_ids = [large.get_role_id("worker")]
    large.wait_for_fraction(1)
    large.destroy_nodes(node_ids)
    half_count = large.expected["reachable_positions"] / 2
    large.wait_for_progress("unfinished_distance_histogram", half_count)
    # The first loss needs no recovery if the search was too narrow to include that node.
    fault_index = len(large.cluster.fault_times)
    large.destroy_nodes([large.get_role_id("driver")])
    large.require_recovery(fault_index=fault_index)


def hang_disk_until_end(large: LargeJob, role: str) -> None:
    """All file operations of a node block, from shortly before the trace reads its files."""
    large.wait_for_progress("depth", large.expected["optimal_moves"] - 3)
    unblock_disk = large.cluster.block_disk(large.get_role_id(role), "all")
    large.wait_for_end()
    unblock_disk()


def lose_all_workers(large: LargeJob) -> None:
    """All workers stop as planned and return. Then they vanish together with the driver."""
    cluster = large.cluster
    large.wait_for_progress("node_count", len(cluster.node_ids) + 1)
    cluster.kill_nodes(cluster.worker_ids, signal.SIGTERM)
    cluster.start_nodes(cluster.worker_ids)
    large.wait_for_fraction(0.6)
    large.destroy_nodes([*cluster.worker_ids, large.get_role_id("driver")])
    large.require_recovery()


def restart_each_node(large: LargeJob) -> None:
    large.wait_for_fraction(0.1)
    for node_id in large.cluster.node_ids:
        large.cluster.kill_nodes([node_id], signal.SIGTERM)
        large.cluster.start_nodes([node_id])
        large.cluster.wait_until_healthy([node_id])
        large.wait_for_end(timeout=1)
    large.require_planned_departure()


def stop_minority(large: LargeJob) -> None:
    large.wait_for_fraction(0.2)
    large.cluster.kill_nodes(large.choose_largest_minority(), signal.SIGTERM)
    large.require_planned_departure()


def stop_node_during_fault(large: LargeJob, fault: str) -> None:
    """A member must stop on SIGTERM while the fault of the driver persists."""
    cluster = large.cluster
    large.wait_for_fraction(0.2)
    stopping_id, faulty_id = large.get_role_id("worker"), large.get_role_id("driver")
    if fault == "stall":
        end_fault = cluster.throttle_nodes([faulty_id], pause_seconds=0.7)
    else:
        end_fault = RandomFaults(cluster, large.generator).start_fault(fault, [faulty_id])
    cluster.kill_nodes([stopping_id], signal.SIGTERM)
    end_fault()


SCENARIOS: dict[str, Callable[[LargeJob], None]] = {
    "no-fault": lambda large: None,
    "lose-worker": functools.partial(lose_node, role="worker"),
    "lose-driver": functools.partial(lose_node, role="driver"),
    "lose-minority": lose_minority,
    "wipe-minorities": wipe_minorities_in_turn,
    "kill-periodically": kill_periodically,
    "wipe-periodically": wipe_periodically,
    "kill-in-turn": functools.partial(fail_nodes_in_turn, wipes_disk=False),
    "wipe-in-turn": functools.partial(fail_nodes_in_turn, wipes_disk=True),
    "lose-sole-member": lose_sole_member,
    "coordinator-before-commit": functools.partial(lose_node_before_commit, role="coordinator"),
    "driver-before-commit": functools.partial(lose_node_before_commit, role="driver"),
    "coordinator-during-commit": functools.partial(lose_node_during_commit, role="coordinator"),
    "driver-during-commit": functools.partial(lose_node_during_commit, role="driver"),
    "minority-after-commit": lose_nodes_after_commit,
    "kill-all": kill_all_nodes,
    "kill-all-damaged": kill_all_nodes_with_damage,
    "reboot-all": reboot_all_hosts,
    "partition": isolate_minority,
    "cut-link": functools.partial(cut_links_until_end, kind="link"),
    "cut-one-way": functools.partial(cut_links_until_end, kind="one-way"),
    "cut-many-links": cut_many_links_until_end,
    "pause-coordinator": functools.partial(pause_node, role="coordinator"),
    "pause-driver": functools.partial(pause_node, role="driver"),
    "slow-worker": functools.partial(throttle_node_until_end, role="worker", pause_seconds=0.09),
    "slow-driver": functools.partial(throttle_node_until_end, role="driver", pause_seconds=0.09),
    "stall-worker": functools.partial(throttle_node_until_end, role="worker", pause_seconds=0.7),
    "stall-driver": functools.partial(throttle_node_until_end, role="driver", pause_seconds=0.7),
    "slow-worker-link": functools.partial(limit_bandwidth_until_end, role="worker"),
    "slow-driver-link": functools.partial(limit_bandwidth_until_end, role="driver"),
    "cut-briefly": cut_links_briefly,
    "kill-lookahead": kill_during_lookahead,
    "kill-recovery": kill_during_recovery,
    "damage-spill": damage_spill_files,
    "damage-logs": damage_logs,
    "fail-writes": fail_writes_until_end,
    "damage-trace": functools.partial(interrupt_trace, fault="damage"),
    "kill-trace": functools.partial(interrupt_trace, fault="kill"),
    "layout-change": interrupt_layout_change,
    "convert-worker": functools.partial(interrupt_conversion, role="worker"),
    "convert-driver": functools.partial(interrupt_conversion, role="driver"),
    "kill-second-search": interrupt_second_search,
    "hung-worker-disk": functools.partial(hang_disk_until_end, role="worker"),
    "hung-driver-disk": functools.partial(hang_disk_until_end, role="driver"),
    "lose-all-workers": lose_all_workers,
    "rolling-restart": restart_each_node,
    "stop-minority": stop_minority,
    "stop-during-stall": functools.partial(stop_node_during_fault, fault="stall"),
    "stop-during-hang": functools.partial(stop_node_during_fault, fault="hang_disk"),
    "stop-during-pause": functools.partial(stop_node_during_fault, fault="pause"),
    "stop-during-partition": functools.partial(stop_node_during_fault, fault="partition"),
    "stop-during-outgoing-cut": functools.partial(stop_node_during_fault, fault="cut_outgoing"),
    "stop-during-incoming-cut": functools.partial(stop_node_during_fault, fault="cut_incoming"),
    "stop-during-link-cut": functools.partial(stop_node_during_fault, fault="cut_link"),
    "stop-during-failed-writes": functools.partial(stop_node_during_fault, fault="fail_writes"),
}
