#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "tests/simulation/fault_budget.h"

namespace neroli::simulation {

// Injects the scenario's faults at its FaultTrigger, as far as a FaultBudget permits them. Both
// ends of a cut link count as affected.
class FaultInjector {
 public:
  // Starts injecting.
  FaultInjector(Cluster& cluster, const Scenario& scenario);

  void stop_injection();
  // Ends the active faults. If keeps_minority_faults, it keeps as many as affect only a minority.
  void end_faults(bool keeps_minority_faults);
  // Runs `cluster recover` if the faults that end_faults has kept make the other nodes wait.
  void recover_without_faulty_nodes();
  FaultBudget& get_budget() { return budget_; }
  [[nodiscard]] std::size_t get_fault_count() const { return fault_count_; }

 private:
  struct ActiveFault {
    std::vector<NodeId> nodes;
    std::function<void()> end_fault;
  };
  struct Backup {
    DiskSnapshot files;
    MemoryRecordStore records;
  };

  void schedule_timed_fault();
  void schedule_health_poll();
  void inject_fault_on_random_node();
  void draw_next_trigger();
  MessageAction intercept_message(Message& message);
  void count_message(const Message& message);
  void inject_fault(NodeId node_id, NodeId peer_id);
  // These return the action that ends the fault.
  std::function<void()> start_fault(FaultKind kind, const std::vector<NodeId>& nodes);
  std::function<void()> start_store_fault(FaultKind kind, NodeId node_id);
  std::function<void()> start_node_fault(FaultKind kind, NodeId node_id);
  std::function<void()> cut_links(const std::vector<NodeId>& side,
                                  const std::vector<NodeId>& other_side);
  std::function<void()> cut_all_power(const std::vector<NodeId>& nodes);
  void zero_log_files(NodeId node_id);
  void stop_node(NodeId node_id, bool is_rebooted);
  void prepare_upgrade();
  void save_backup(NodeId node_id);
  void replace_disk(NodeId node_id, const Backup& backup);
  void schedule_detection_check(std::uint64_t fault_id);
  void schedule_fault_end(std::uint64_t fault_id, Duration delay);
  void end_fault(std::uint64_t fault_id);
  std::vector<NodeId> draw_targets(FaultKind kind, NodeId node_id, NodeId peer_id);
  std::vector<NodeId> list_nodes_by_record_count();
  Duration draw_fault_duration(FaultKind kind);

  Cluster& cluster_;
  const Scenario& scenario_;
  Simulator& simulator_;
  Random& random_;
  FaultBudget budget_;
  bool is_injecting_ = true;
  std::size_t fault_count_ = 0;
  std::uint64_t next_fault_id_ = 0;
  std::uint64_t messages_until_fault_ = 0;
  std::map<std::uint64_t, ActiveFault> active_faults_;
  std::size_t failed_disk_count_ = 0;
  std::vector<Duration> slow_write_delays_;  // By receiver.
  std::vector<Duration> link_delays_;        // By node.
  std::optional<std::size_t> next_frame_copy_count_;
  bool is_routed_run_loss_due_ = false;
  std::map<NodeId, Backup> backups_;
  std::vector<NodeId> omitted_nodes_;  // The operator names them in `cluster recover`.
};

}  // namespace neroli::simulation
