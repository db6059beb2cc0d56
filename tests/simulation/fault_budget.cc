#include "tests/simulation/fault_budget.h"

namespace neroli::simulation {
namespace {

// The messages that a fault has delayed are still in flight for this long after its end.
constexpr Duration kRecoveryDelay = 1s;

}  // namespace

bool loses_records(FaultKind kind) {
  return kind == FaultKind::kEmptyDisk || kind == FaultKind::kRecordDamage ||
         kind == FaultKind::kCorruptRecordStore || kind == FaultKind::kOldDisk ||
         kind == FaultKind::kRecordStoreRollback;
}

FaultBudget::FaultBudget(Cluster& cluster)
    : cluster_(cluster), fault_end_times_(cluster.get_node_count()) {
  for (NodeId node_id = 0; node_id < cluster.get_node_count(); ++node_id) {
    new_nodes_.insert(node_id);
  }
}

bool FaultBudget::permits_fault(const std::vector<NodeId>& nodes, bool has_record_loss,
                                bool may_affect_majority) const {
  if (!may_affect_majority) return is_minority(affected_nodes_, nodes, has_stored_job_);
  return !has_record_loss || is_minority(cluster_.stale_nodes, nodes, has_stored_job_);
}

bool FaultBudget::permits_permanent_fault(const std::vector<NodeId>& nodes) const {
  return is_minority(cluster_.stale_nodes, nodes, /*counts_new_nodes=*/true);
}

bool FaultBudget::needs_operator(const std::vector<NodeId>& nodes) const {
  std::set<NodeId> unmarked_nodes = rebooted_nodes_;
  unmarked_nodes.insert(cluster_.stale_nodes.begin(), cluster_.stale_nodes.end());
  return !nodes.empty() && !is_minority(unmarked_nodes, nodes, /*counts_new_nodes=*/true);
}

bool FaultBudget::has_active_fault(NodeId node_id) const {
  return fault_end_times_[node_id] == Duration::max();
}

void FaultBudget::record_fault_start(const std::vector<NodeId>& nodes, bool has_record_loss) {
  for (const NodeId node_id : nodes) {
    fault_end_times_[node_id] = Duration::max();
    affected_nodes_.insert(node_id);
    if (!has_record_loss) continue;
    cluster_.stale_nodes.insert(node_id);
    cluster_.record_loss_times[node_id] = cluster_.simulator.get_time();
  }
}

void FaultBudget::record_fault_end(const std::vector<NodeId>& nodes) {
  for (const NodeId node_id : nodes) fault_end_times_[node_id] = cluster_.simulator.get_time();
}

void FaultBudget::release_recovered_nodes() {
  for (NodeId node_id = 0; !has_stored_job_ && node_id < cluster_.get_node_count(); ++node_id) {
    has_stored_job_ = cluster_.simulator.is_running(node_id) &&
                      cluster_.get_service(node_id).get_metrics().record_count > 0;
  }
  const auto has_recovered = [this](NodeId node_id) {
    return !has_active_fault(node_id) && cluster_.is_healthy(node_id);
  };
  for (std::set<NodeId>* nodes : {&new_nodes_, &cluster_.stale_nodes, &rebooted_nodes_}) {
    std::erase_if(*nodes, has_recovered);
  }
  std::erase_if(affected_nodes_, [&](NodeId node_id) {
    return fault_end_times_[node_id] <= cluster_.simulator.get_time() - kRecoveryDelay &&
           has_recovered(node_id);
  });
}

bool FaultBudget::is_minority(std::set<NodeId> nodes, const std::vector<NodeId>& added_nodes,
                              bool counts_new_nodes) const {
  nodes.insert(added_nodes.begin(), added_nodes.end());
  if (counts_new_nodes) nodes.insert(new_nodes_.begin(), new_nodes_.end());
  return nodes.size() + cluster_.get_majority_size() <= cluster_.get_node_count();
}

}  // namespace neroli::simulation
