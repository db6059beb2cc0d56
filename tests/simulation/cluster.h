#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/job_service.h"
#include "cluster/worker_service.h"
#include "engine/search_service.h"
#include "testing/simulation/simulator.h"
#include "tests/cluster/memory_record_store.h"
#include "tests/simulation/scenario.h"
#include "tests/simulation/suspendable_executor.h"

namespace neroli::simulation {

// What a job's creation decides about the number of its searches.
struct SearchBudget {
  bool has_second_search = false;  // For the hardest start.
  // count_unsolved_limits() at the creation, if the job can run a bounded search.
  std::optional<std::uint64_t> earlier_limit_count;
};

// The production job service and engine on every node of a simulator.
class Cluster {
 public:
  explicit Cluster(const Scenario& scenario);

  // Precondition: simulator.is_running(node_id).
  JobService& get_service(NodeId node_id) { return simulator.get_software<JobService>(node_id); }
  // Does what SIGTERM does to a node or a worker, with the same precondition.
  void hand_over_searches(NodeId node_id, std::function<void()> completion);
  [[nodiscard]] std::size_t get_node_count() const { return stores.size(); }
  [[nodiscard]] std::size_t get_majority_size() const { return stores.size() / 2 + 1; }
  // Returns true if the node is running and not paused.
  [[nodiscard]] bool is_responsive(NodeId node_id) const;
  // Returns true if /healthz would answer 200.
  [[nodiscard]] bool is_healthy(NodeId node_id);

  // Records the first violation, which ends the run.
  template <typename... Arguments>
  void expect_true(bool condition, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
    if (condition || !violation.empty()) return;
    violation = fmt::format(format, std::forward<Arguments>(arguments)...);
  }

  std::string violation;
  std::map<std::string, SearchBudget> search_budgets;  // By job ID.
  // The nodes that have lost records and are not known to have caught up.
  std::set<NodeId> stale_nodes;
  std::map<NodeId, Duration> record_loss_times;  // The last one of each node.
  // The latest time at which all disks were full or faulty at once, and Duration::max() while they
  // are. Only a job that existed by then may fail for capacity.
  Duration total_disk_failure_time = Duration::min();
  std::function<void()> on_process_start;  // If set, it runs before a process creates its services.
  std::vector<MemoryRecordStore> stores;
  std::vector<std::unique_ptr<SuspendableExecutor>> record_executors;  // Of the current processes.
  std::map<NodeId, SearchHost*> search_hosts;                          // Valid while the node runs.
  Simulator simulator;  // Last, because its nodes use `stores` and `record_executors`.
};

}  // namespace neroli::simulation
