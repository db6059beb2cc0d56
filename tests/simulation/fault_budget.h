#pragma once

#include <set>
#include <vector>

#include "tests/simulation/cluster.h"

namespace neroli::simulation {

// True if a fault leaves its nodes with an empty, corrupt or earlier job store.
bool loses_records(FaultKind kind);

// Decides which faults the fault model of docs/guarantees.md permits:
// - The nodes that have lost records and have not been healthy since are a minority. Once a job
//   exists, so are they together with the nodes that have never been healthy.
// - Unless a fault may affect a majority, so are all affected nodes. A node is affected from the
//   start of a fault until it is healthy after the fault's end.
class FaultBudget {
 public:
  explicit FaultBudget(Cluster& cluster);

  [[nodiscard]] bool permits_fault(const std::vector<NodeId>& nodes, bool has_record_loss,
                                   bool may_affect_majority) const;
  // Returns true if the other nodes must make progress while `nodes` stay faulty.
  [[nodiscard]] bool permits_permanent_fault(const std::vector<NodeId>& nodes) const;
  // Returns true if that progress needs `cluster recover`, because too many nodes have rebooted.
  [[nodiscard]] bool needs_operator(const std::vector<NodeId>& nodes) const;
  [[nodiscard]] bool has_active_fault(NodeId node_id) const;

  void record_fault_start(const std::vector<NodeId>& nodes, bool has_record_loss);
  void record_reboot(NodeId node_id) { rebooted_nodes_.insert(node_id); }
  void record_fault_end(const std::vector<NodeId>& nodes);
  // Returns the nodes that are healthy again to the budget, and updates Cluster::stale_nodes.
  void release_recovered_nodes();

 private:
  [[nodiscard]] bool is_minority(std::set<NodeId> nodes, const std::vector<NodeId>& added_nodes,
                                 bool counts_new_nodes) const;

  Cluster& cluster_;
  std::set<NodeId> new_nodes_;       // They have never been healthy.
  std::set<NodeId> rebooted_nodes_;  // They have not been healthy since.
  std::set<NodeId> affected_nodes_;
  std::vector<Duration> fault_end_times_;  // By node.
  bool has_stored_job_ = false;
};

}  // namespace neroli::simulation
