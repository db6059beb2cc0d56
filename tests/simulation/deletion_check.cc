#include "tests/simulation/deletion_check.h"

#include <algorithm>

#include "base/probe.h"
#include "jobs/job_record.h"

namespace neroli::simulation {
namespace {

BootId get_boot_id(Cluster& cluster, NodeId id) {
  return cluster.simulator.is_running(id) ? cluster.simulator.get_environment(id).boot_id : 0;
}

}  // namespace

std::vector<BootId> list_boot_ids(Cluster& cluster) {
  std::vector<BootId> boot_ids(cluster.get_node_count());
  for (NodeId id = 0; id < boot_ids.size(); ++id) boot_ids[id] = get_boot_id(cluster, id);
  return boot_ids;
}

void record_confirmations(Cluster& cluster, const Deletion& deletion,
                          const std::vector<BootId>& boot_ids, Duration request_time,
                          TrackedJob& job) {
  for (NodeId id = 0; id < cluster.get_node_count(); ++id) {
    if (!std::ranges::binary_search(deletion.unconfirmed_node_ids, id))
      job.confirmations[id] = {boot_ids[id], request_time};
  }
  for (NodeId id = cluster.get_node_count();
       deletion.unconfirmed_worker_ids.empty() && id < cluster.simulator.get_node_count(); ++id) {
    for (const auto& [name, bytes] : cluster.simulator.get_disk(id).take_snapshot()) {
      cluster.expect_true(!name.starts_with(job.id),
                          "deletion: worker {} is not named, but has a position file of {}", id,
                          job.submission.name);
    }
  }
  check_erasure(cluster, job);
}

void check_node_erasure(Cluster& cluster, const TrackedJob& job, NodeId node_id) {
  MemoryRecordStore& store = cluster.stores[node_id];
  const JobId id = parse_job_id(job.id).value();
  for (const JobId& record_id : {id, compute_solution_record_id(id)}) {
    const StoredRecord record = store.read_record(record_id).value_or(StoredRecord{});
    cluster.expect_true(record.version.state == RecordState::kDeleted &&
                            record.bytes.find(job.submission.name) == std::string::npos,
                        "deletion: node {} lacks a tombstone of {}", node_id, job.submission.name);
  }
  cluster.expect_true(!store.has_residue(), "deletion: node {} has not erased its free space",
                      node_id);
  for (const auto& [name, bytes] : cluster.simulator.get_disk(node_id).take_snapshot()) {
    cluster.expect_true(!name.starts_with(job.id), "deletion: node {} has a position file of {}",
                        node_id, job.submission.name);
  }
}

void check_erasure(Cluster& cluster, const TrackedJob& job) {
  if (job.reported_state != RecordState::kDeleted) return;
  for (NodeId id = 0; id < cluster.get_node_count(); ++id) {
    const BootId boot_id = get_boot_id(cluster, id);
    if (boot_id == 0 || cluster.stale_nodes.contains(id)) continue;
    const auto loss = cluster.record_loss_times.find(id);
    const auto confirmation = job.confirmations.find(id);
    const bool has_confirmed =
        confirmation != job.confirmations.end() && confirmation->second.boot_id == boot_id &&
        (loss == cluster.record_loss_times.end() || loss->second < confirmation->second.time);
    const bool has_restarted = job.deletion_boot_ids[id] != boot_id && cluster.is_healthy(id);
    if (has_restarted) record_probe("deletion_checked_after_restart");
    if (has_confirmed || has_restarted) check_node_erasure(cluster, job, id);
  }
}

}  // namespace neroli::simulation
