"""Sequences of faults that endanger the job records. checker.py finds a lost job in the history.

No random load runs, because its reads would repair the stores.
"""

import dataclasses
import functools
import hashlib
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from load import ENDED_STATES, Load
from local_cluster import MEBIBYTE, LocalCluster, wait_until
from promises import Promise
from puzzles import load_workload
from recording_client import Submission
from scenarios import ScenarioError

SMALL_WORKLOAD = "small-tokens"
DEEP_WORKLOAD = "parking-deep"  # Its record is large.
LONG_WORKLOAD = "sliding-step-100m"
# Longer than an election and the wait of a catch-up for silent nodes.
CATCH_UP_SECONDS = 8
DAMAGE_DETECTION_SECONDS = 10
JOB_TIMEOUT_SECONDS = 60
MAX_READ_COUNT = 110
CONCURRENT_REQUEST_COUNT = 48


class RecordClient:
    """Submits jobs through chosen nodes, and reads them all back."""

    def __init__(self, cluster: LocalCluster, load: Load, generator: random.Random) -> None:
        self.cluster = cluster
        self._client = cluster.client
        self._load = load
        self._generator = generator
        self._job_ids: list[str] = []

    def list_node_ids(self) -> list[int]:
        """Returns the coordinator, and then the other nodes in random order."""
        if not wait_until(lambda: self.cluster.get_coordinator_id() is not None, timeout=30):
            raise ScenarioError("no node names a coordinator after 30 s")
        coordinator_id = self.cluster.get_coordinator_id()
        node_ids = self._generator.sample(self.cluster.node_ids, len(self.cluster.node_ids))
        return sorted(node_ids, key=lambda node_id: node_id != coordinator_id)

    def create_submissions(self, workload: str, count: int, force: bool = True) -> list[Submission]:
        puzzle = load_workload(workload)
        self._client.history.append_record("puzzle", **vars(puzzle))
        return [self._load.create_submission(puzzle, force=force) for _ in range(count)]

    def submit_jobs(self, node_id: int, workload: str, count: int = 1, force: bool = True) -> None:
        submissions = self.create_submissions(workload, count, force)
        for reply in self._client.submit_batch(node_id, submissions):
            if reply.status != 202:
                raise ScenarioError(f"node {node_id} did not accept {workload}: {reply}")
            self._job_ids.append(reply.body["id"])

    def complete_job(self, node_id: int, workload: str = SMALL_WORKLOAD) -> None:
        self.submit_jobs(node_id, workload)
        self.wait_for_jobs(node_id)

    def have_jobs_ended(self, node_id: int) -> bool:
        """Reads up to MAX_READ_COUNT random jobs from the node. The final reads cover all jobs."""
        job_ids = self._generator.sample(self._job_ids, min(len(self._job_ids), MAX_READ_COUNT))
        replies = self._client.get_batch(node_id, job_ids)
        return all(reply.body.get("state") in ENDED_STATES for reply in replies)

    def wait_for_jobs(self, node_id: int) -> None:
        if not wait_until(lambda: self.have_jobs_ended(node_id), JOB_TIMEOUT_SECONDS):
            raise ScenarioError(f"node {node_id} lacks a result after {JOB_TIMEOUT_SECONDS=}")

    def abandon_reads(self, node_id: int) -> None:
        """Requests every job with a short timeout, as a load balancer does."""
        for job_id in self._job_ids:
            self._client.send_request(node_id, "GET", f"/v1/jobs/{job_id}", timeout=0.3)

    def require_refusal(self, node_ids: list[int]) -> None:
        """Precondition: the nodes lack a job, and reach no node that has it."""
        deadline = time.monotonic() + CATCH_UP_SECONDS

        def send_requests(node_id: int) -> None:
            while time.monotonic() < deadline:
                self._client.get_batch(node_id, self._job_ids)
                self._client.export_records(node_id)
                time.sleep(0.1)
            if self._client.is_healthy(node_id):
                message = f"node {node_id} is healthy without an accepted job"
                self.cluster.report_violation(Promise.HEALTH, message)

        with ThreadPoolExecutor(len(node_ids)) as executor:
            list(executor.map(send_requests, node_ids))


def lose_holders_in_turn(client: RecordClient, stops_all_nodes: bool) -> None:
    """A job is on a bare majority. All but one holder lose their disks, and later that one does.

    In between, the last holder is cut off, or it starts late after a stop of all nodes.
    """
    cluster = client.cluster
    *other_ids, holder_id = client.list_node_ids()
    wiped_ids = other_ids[: cluster.max_faulty_count]
    lagging_ids = other_ids[cluster.max_faulty_count :]
    reconnect_lagging_nodes = cluster.isolate_nodes(lagging_ids)
    client.complete_job(wiped_ids[0])

    stopped_ids = other_ids if stops_all_nodes else wiped_ids
    cluster.power_off_nodes(stopped_ids)
    if stops_all_nodes:
        cluster.power_off_nodes([holder_id])
        restore_holder = functools.partial(cluster.start_nodes, [holder_id])
    else:
        restore_holder = cluster.isolate_nodes([holder_id])
    reconnect_lagging_nodes()
    cluster.wipe_disks(wiped_ids)
    cluster.start_nodes(stopped_ids)
    client.require_refusal(other_ids)

    restore_holder()
    cluster.wipe_when_all_healthy([holder_id])


def damage_running_stores(client: RecordClient, damage: str) -> None:
    """Overwrites the store of each node in turn while it is paused, and then restarts each node."""
    cluster = client.cluster
    client.submit_jobs(0, SMALL_WORKLOAD, count=5)
    for node_id in cluster.node_ids:
        client.wait_for_jobs(node_id)
        cluster.copy_disk(node_id)
    client.complete_job(0, DEEP_WORKLOAD)
    for _ in range(60):  # The store must outgrow SQLite's page cache.
        client.submit_jobs(0, DEEP_WORKLOAD, count=10, force=False)
    for node_id in cluster.node_ids:
        cluster.pause_nodes([node_id])
        if damage == "rollback":
            cluster.roll_back_job_store(node_id)
        else:
            cluster.zero_job_store(node_id, offset=MEBIBYTE // 4, size=MEBIBYTE)
        cluster.resume_nodes([node_id])
        if not wait_until(
            lambda i=node_id: client.have_jobs_ended(i) or not cluster.client.is_healthy(i),
            DAMAGE_DETECTION_SECONDS,
        ):
            message = f"node {node_id} cannot read its records, but stays healthy"
            cluster.report_violation(Promise.HEALTH, message)
        cluster.wait_until_healthy(cluster.node_ids)
    for node_id in reversed(cluster.node_ids):
        cluster.kill_nodes([node_id], signal.SIGTERM)
        cluster.start_nodes([node_id])
        cluster.wait_until_healthy(cluster.node_ids)


def hang_disk(client: RecordClient, role: str) -> None:
    """The syncs of one node block. Every job must end without it, and it must recover afterward."""
    cluster = client.cluster
    coordinator_id, follower_id, accepting_id, *_ = client.list_node_ids()
    hung_id = coordinator_id if role == "coordinator" else follower_id
    for _ in range(2):
        client.complete_job(accepting_id)
    if role == "driver":
        client.submit_jobs(hung_id, LONG_WORKLOAD)
    unblock_syncs = cluster.block_disk(hung_id, "sync")
    client.submit_jobs(accepting_id, SMALL_WORKLOAD)
    client.abandon_reads(hung_id)
    if role == "batch":  # A batch is spread over all nodes that appear ready.
        client.submit_jobs(accepting_id, SMALL_WORKLOAD, count=100)
    elif role == "coordinator":  # The coordinator reassigns the jobs of a dead driver.
        client.submit_jobs(follower_id, DEEP_WORKLOAD, count=15)
        cluster.kill_nodes([follower_id])
    client.wait_for_jobs(accepting_id)
    if not wait_until(lambda: not cluster.client.is_healthy(hung_id), DAMAGE_DETECTION_SECONDS):
        cluster.report_violation(Promise.HEALTH, f"node {hung_id} cannot sync, but stays healthy")
    unblock_syncs()


def resume_replaced_process(client: RecordClient) -> None:
    """A paused node is replaced. Its old process returns when the holders of a job are down."""
    cluster = client.cluster
    holder_id, replaced_id, lagging_id = client.list_node_ids()
    restore_old_process = cluster.replace_paused_node(replaced_id)
    cluster.wait_until_healthy(cluster.node_ids)
    reconnect_lagging_node = cluster.isolate_nodes([lagging_id])
    client.complete_job(holder_id)
    cluster.power_off_nodes([holder_id])
    restore_old_process()
    reconnect_lagging_node()
    cluster.resume_nodes([replaced_id])
    client.require_refusal([replaced_id, lagging_id])
    cluster.start_nodes([holder_id])


def bootstrap_cluster(cluster: LocalCluster) -> None:
    """Sends the requests of `neroli cluster bootstrap`."""

    def send_request(node_id: int) -> bool:
        body = {"without": [], "bootstrap": True}
        reply = cluster.client.send_request(node_id, "POST", "/v1/cluster/recover", body)
        return reply.status == 200

    for node_id in cluster.node_ids:
        if not wait_until(functools.partial(send_request, node_id), JOB_TIMEOUT_SECONDS):
            raise ScenarioError(f"node {node_id} did not accept the bootstrap")


def restore_backup(client: RecordClient) -> None:
    """A bare majority of a new cluster imports a backup. Then each minority loses its disks."""
    cluster = client.cluster
    client.complete_job(0)
    client.submit_jobs(0, LONG_WORKLOAD)
    records = cluster.client.export_records(0).body["records"]
    cluster.wipe_when_all_healthy(cluster.node_ids)
    bootstrap_cluster(cluster)
    cluster.wait_until_healthy(cluster.node_ids)
    node_ids, count = client.list_node_ids(), cluster.max_faulty_count
    reconnect_nodes = cluster.isolate_nodes(node_ids[-count:])
    cluster.client.import_records(node_ids[-1], records)
    if (reply := cluster.client.import_records(node_ids[1], records)).status != 200:
        raise ScenarioError(f"node {node_ids[1]} did not accept the import: {reply}")
    reconnect_nodes()
    for index in range(0, len(node_ids), count):
        cluster.wipe_when_all_healthy(node_ids[index : index + count])


def create_tombstone(exported_record: str, key: str) -> str:
    """Returns the exported tombstone of the job with `force`, `key` and that record's puzzle."""
    data = bytes.fromhex(exported_record.rpartition(":")[2])
    begin = data.index(b"neroli-puzzle")  # Its length precedes it, as a varint of two bytes.
    puzzle = data[begin : begin + (data[begin - 2] & 127) + (data[begin - 1] << 7)]
    job_id = hashlib.sha256(f"0,0,1,{len(key)}:{key}".encode() + puzzle).digest()
    tombstone = b"\x0a\x20" + job_id + b"\x10\x06"
    return f"neroli-record-1:{hashlib.sha256(tombstone).hexdigest()[:16]}:{tombstone.hex()}"


def repeat_refused_requests(client: RecordClient) -> None:
    """A node is cut off while it takes submissions, and imports of their tombstones.

    The majority then gets the unconfirmed keys, with another tag and priority.
    """
    cluster = client.cluster
    client.complete_job(0)
    (exported_record,) = cluster.client.export_records(0).body["records"]

    def send_requests(node_id: int, index: int) -> Submission:
        """Returns the submission of the first request that the node has not confirmed."""
        while True:
            (submission,) = client.create_submissions(SMALL_WORKLOAD, 1)
            if index % 2 == 0:
                status = cluster.client.submit_job(node_id, submission).status
            else:
                cluster.client.history.append_record("deleted_key", name=submission.name)
                body = {"records": [create_tombstone(exported_record, submission.key)]}
                status = cluster.client.send_request(node_id, "POST", "/v1/records", body).status
                if status == 200 and index == 1:
                    reply = cluster.client.submit_job((node_id + 1) % 3, submission)
                    if reply.status == 202:
                        raise ScenarioError(f"the tombstone has the ID of another job: {reply}")
            if status not in (200, 202):
                return submission

    for node_id in cluster.node_ids:
        with ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT) as executor:
            request_loop = functools.partial(send_requests, node_id)
            submissions = executor.map(request_loop, range(CONCURRENT_REQUEST_COUNT))
            time.sleep(0.3)
            reconnect_node = cluster.isolate_nodes([node_id])
        retries = [dataclasses.replace(item, tag="last", priority="low") for item in submissions]
        cluster.client.submit_batch((node_id + 1) % 3, retries)
        reconnect_node()
        cluster.wait_until_healthy(cluster.node_ids)


RECORD_SCENARIOS: dict[str, Callable[[RecordClient], None]] = {
    "late-holder": functools.partial(lose_holders_in_turn, stops_all_nodes=True),
    "isolated-holder": functools.partial(lose_holders_in_turn, stops_all_nodes=False),
    "rolled-back-stores": functools.partial(damage_running_stores, damage="rollback"),
    "zeroed-stores": functools.partial(damage_running_stores, damage="zero"),
    "hung-batch-driver": functools.partial(hang_disk, role="batch"),
    "hung-driver": functools.partial(hang_disk, role="driver"),
    "hung-coordinator": functools.partial(hang_disk, role="coordinator"),
    "two-processes": resume_replaced_process,
    "restore-backup": restore_backup,
    "refused-requests": repeat_refused_requests,
}
