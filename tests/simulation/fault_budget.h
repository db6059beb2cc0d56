#pragma once

#include <set>
#include <vector>

#include "tests/simulation/cluster.h"

namespace neroli::simulation {

// What a fault does to the job records of its nodes.
enum class RecordLoss : std::uint8_t {
  kNone,
  kDetectable,  // The store is empty or corrupt.
  kRollback,    // The store is an earlier, valid copy.
};

RecordLoss get_record_loss(FaultKind kind);

// Decides which faults the fault model of docs/guarantees.md permits:
// - The nodes that have lost records and have not been healthy since are a minority. Once a job
//   exists, so are they together with the nodes that have never been healthy.
// - While a store is rolled back, all affected nodes together are a minority. A node is affected
//   from the start of a fault until it is healthy after the fault's end.
class FaultBudget {
 public:
  explicit FaultBudget(Cluster& cluster);

  [[nodiscard]] bool permits_fault(const std::vector<NodeId>& nodes, RecordLoss loss,
                                   bool may_affect_majority) const;
  // Returns true if the other nodes must make progress while `nodes` stay faulty.
  [[nodiscard]] bool permits_permanent_fault(const std::vector<NodeId>& nodes) const;
  [[nodiscard]] bool has_active_fault(NodeId node_id) const;

  void record_fault_start(const std::vector<NodeId>& nodes, RecordLoss loss);
  void record_fault_end(const std::vector<NodeId>& nodes);
  // Returns the nodes that are healthy again to the budget, and updates Cluster::stale_nodes.
  void release_recovered_nodes();

 private:
  [[nodiscard]] bool is_minority(std::set<NodeId> nodes, const std::vector<NodeId>& added_nodes,
                                 bool counts_new_nodes) const;

  Cluster& cluster_;
  std::set<NodeId> new_nodes_;  // They have never been healthy.
  std::set<NodeId> rolled_back_nodes_;
  std::set<NodeId> affected_nodes_;
  std::vector<Duration> fault_end_times_;  // By node.
  bool has_stored_job_ = false;
};

}  // namespace neroli::simulation
