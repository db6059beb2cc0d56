#pragma once

#include <functional>
#include <string>

#include "base/probe.h"
#include "tests/simulation/cluster.h"
#include "tests/simulation/puzzle_pool.h"

namespace neroli::simulation {

// Returns a scenario with the production timeouts, in which a small puzzle uses many nodes.
Scenario create_large_job_scenario(std::size_t node_count, std::uint64_t seed);

// The same, but the job takes over a minute.
Scenario create_long_job_scenario(std::size_t node_count, std::uint64_t seed);

// Returns a puzzle that uses many nodes for about a hundred depths in that scenario.
const SolvedPuzzle& get_large_job_puzzle();

struct LargeJobTimeouts {
  Duration health_timeout = 5s;  // From the start of the cluster.
  Duration wait_timeout = 10min;
};

// One job on a simulated cluster, for tests that inject a particular fault. A method that waits
// throws std::runtime_error at its timeout.
class LargeJob {
 public:
  // Returns once every node is healthy.
  LargeJob(const Scenario& scenario, const SolvedPuzzle& puzzle, LargeJobTimeouts timeouts = {});
  LargeJob(const LargeJob&) = delete;
  LargeJob& operator=(const LargeJob&) = delete;
  ~LargeJob();

  // Returns once the job is accepted. `node_id` becomes its driver.
  // The other methods read the job that was last submitted or selected.
  std::string submit_job(NodeId node_id, const JobOptions& options = {},
                         JobPriority priority = JobPriority::kNormal);
  void select_job(const std::string& job_id) { job_id_ = job_id; }
  // Reads the job from `node_id` every 10 ms until it satisfies `predicate`.
  Job wait_for_job(NodeId node_id, const std::function<bool(const Job&)>& predicate);
  Job wait_for_depth(NodeId node_id, std::size_t depth);
  Job wait_for_end(NodeId node_id);
  NodeId get_coordinator_id();

  Cluster cluster;

 private:
  const SolvedPuzzle& puzzle_;
  Duration wait_timeout_;
  std::string job_id_;
};

inline constexpr std::size_t kFaultDepth = 30;

// A job of get_large_job_puzzle() that node 0 drives, and that has reached `depth`.
class RunningJob : public LargeJob {
 public:
  explicit RunningJob(const Scenario& scenario, std::size_t depth = kFaultDepth);

  // Waits for the job's end on `node_id`. Throws std::runtime_error if its result is wrong.
  SearchStatistics verify_result(NodeId node_id);

  // Returns how often the probe `name` has been recorded since the job reached `depth`.
  [[nodiscard]] std::uint64_t count_probes(const std::string& name);

  Simulator& simulator = cluster.simulator;
  SimulatedNetwork& network = simulator.get_network();

 private:
  decltype(get_probe_counts()) earlier_probe_counts_;
};

}  // namespace neroli::simulation
