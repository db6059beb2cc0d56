#include "tests/simulation/fault_budget.h"

namespace neroli::simulation {
namespace {

// The messages that a fault has delayed are still in flight for this long after its end.
constexpr Duration kRecoveryDelay = 1s;

}  // namespace

RecordLoss get_record_loss(FaultKind kind) {
  switch (kind) {
    case FaultKind::kEmptyDisk:
    case FaultKind::kRecordDamage:
    case FaultKind::kCorruptRecordStore:
      return RecordLoss::kDetectable;
    case FaultKind::kOldDisk:
    case FaultKind::kRecordStoreRollback:
      return RecordLoss::kRollback;
    default:
      return RecordLoss::kNone;
  }
}

FaultBudget::FaultBudget(Cluster& cluster)
    : cluster_(cluster), fault_end_times_(cluster.get_node_count()) {
  for (NodeId node_id = 0; node_id < cluster.get_node_count(); ++node_id) {
    new_nodes_.insert(node_id);
  }
}

bool FaultBudget::permits_fault(const std::vector<NodeId>& nodes, RecordLoss loss,
                                bool may_affect_majority) const {
  if (!may_affect_majority || loss == RecordLoss::kRollback || !rolled_back_nodes_.empty()) {
    return is_minority(affected_nodes_, nodes, has_stored_job_);
  }
  return loss == RecordLoss::kNone || is_minority(cluster_.stale_nodes, nodes, has_stored_job_);
}

bool FaultBudget::permits_permanent_fault(const std::vector<NodeId>& nodes) const {
  return is_minority(cluster_.stale_nodes, nodes, /*counts_new_nodes=*/true);
}

bool FaultBudget::has_active_fault(NodeId node_id) const {
  return fault_end_times_[node_id] == Duration::max();
}

void FaultBudget::record_fault_start(const std::vector<NodeId>& nodes, RecordLoss loss) {
  for (const NodeId node_id : nodes) {
    fault_end_times_[node_id] = Duration::max();
    affected_nodes_.insert(node_id);
    if (loss == RecordLoss::kNone) continue;
    cluster_.stale_nodes.insert(node_id);
    cluster_.record_loss_times[node_id] = cluster_.simulator.get_time();
    if (loss == RecordLoss::kRollback) rolled_back_nodes_.insert(node_id);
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
  for (std::set<NodeId>* nodes : {&new_nodes_, &cluster_.stale_nodes, &rolled_back_nodes_}) {
    std::erase_if(*nodes, has_recovered);
  }
  // A catch-up takes time, and every node that is absent during a part of it counts.
  if (!rolled_back_nodes_.empty()) return;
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
