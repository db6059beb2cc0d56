#include "tests/simulation/seed_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "tests/simulation/clients.h"
#include "tests/simulation/conflicting_results.h"
#include "tests/simulation/deletion_check.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/simulated_time_sink.h"
#include "tests/simulation/worker_faults.h"

namespace neroli::simulation {
namespace {

// Simulated time. It covers the longest connection timeout and the exclusion of a flapping node.
constexpr Duration kLivenessTimeout = 10min;
constexpr Duration kHealthTimeout = 2min;
constexpr Duration kFileRemovalTimeout = 2min;
// Ends a livelock that takes no simulated time.
constexpr std::uint64_t kMaxEventsPerNode = 3'000'000;

std::uint64_t count_stalled_attempts() { return get_probe_counts()["engine.stalled_attempt"]; }
std::uint64_t count_planned_handovers() { return get_probe_counts()["handover_on_driver_request"]; }
std::uint64_t count_rejected_steps() { return get_probe_counts()["engine.rejected_step"]; }

class SeedRun {
 public:
  SeedRun(const Scenario& scenario, bool is_logged) : scenario_(scenario), cluster_(scenario) {
    spdlog::default_logger()->sinks() = {std::make_shared<SimulatedTimeSink>(simulator_)};
    spdlog::set_level(is_logged ? spdlog::level::trace : spdlog::level::off);
  }
  SeedRun(const SeedRun&) = delete;
  SeedRun& operator=(const SeedRun&) = delete;
  ~SeedRun() { spdlog::set_level(spdlog::level::off); }

  SeedReport run_phases() {
    const std::uint64_t earlier_stall_count = count_stalled_attempts();
    const std::uint64_t earlier_rejection_count = count_rejected_steps();
    // With faults, the first start of the cluster is sometimes exposed to them too.
    if (scenario_.fault_kinds.empty() || simulator_.get_random().draw_boolean(0.9)) {
      wait_until_healthy();
    }
    Clients clients(cluster_, scenario_);
    ConflictingResults conflicts(cluster_, scenario_);
    FaultInjector injector(cluster_, scenario_);
    WorkerFaults worker_faults(cluster_, scenario_);
    for (Duration elapsed{}; elapsed < scenario_.workload_duration; elapsed += 50ms) {
      run_for(50ms);
      injector.get_budget().release_recovered_nodes();
      for (const TrackedJob& job : clients.get_jobs()) {
        check_durability(cluster_, job);
        check_erasure(cluster_, job);
      }
    }

    spdlog::info("PHASE: no new faults");
    injector.stop_injection();
    worker_faults.stop_injection();
    injector.end_faults(scenario_.keeps_minority_faults);
    clients.stop_random_requests();
    wait_until("every job ends", kLivenessTimeout, [&] {
      injector.recover_without_faulty_nodes();
      const NodeId node_id = draw_node();
      if (!injector.get_budget().has_active_fault(node_id)) clients.poll_unfinished_jobs(node_id);
      return clients.have_all_jobs_ended();
    });

    spdlog::info("PHASE: no active faults");
    injector.end_faults(false);
    worker_faults.end_faults();
    wait_until_healthy();
    wait_until("every store holds every job", kHealthTimeout, [&] {
      return std::ranges::all_of(clients.get_jobs(), [&](const TrackedJob& job) {
        return find_holders(cluster_, job).size() == cluster_.get_node_count();
      });
    });
    cluster_.stale_nodes.clear();
    check_final_reads(clients);
    check_idle_nodes(conflicts);
    for (const TrackedJob& job : clients.get_jobs()) check_erasure(cluster_, job);
    if (scenario_.fault_kinds.empty()) check_search_count(clients.get_jobs().size());
    // The recovery from a stall must not hide a deadlock of the protocol.
    cluster_.expect_true(count_stalled_attempts() == earlier_stall_count,
                         "liveness: an attempt has stalled");
    // Checksums and byte counts reveal each injected fault before a step reads its input.
    cluster_.expect_true(count_rejected_steps() == earlier_rejection_count,
                         "history: an attempt has read an input with a wrong digest");
    return {cluster_.violation,         clients.get_jobs().size(),
            injector.get_fault_count(), simulator_.get_event_count(),
            simulator_.get_time(),      simulator_.get_network().get_trace_checksum()};
  }

 private:
  NodeId draw_node() {
    return simulator_.get_random().draw_integer(0, cluster_.get_node_count() - 1);
  }

  void run_for(Duration duration) {
    const std::uint64_t max_event_count = kMaxEventsPerNode * simulator_.get_node_count();
    simulator_.run_until(
        [&] {
          cluster_.expect_true(simulator_.get_event_count() < max_event_count,
                               "liveness: the run exceeds {} events", max_event_count);
          return !cluster_.violation.empty();
        },
        duration);
  }

  // Evaluates `predicate` at growing intervals of up to 1 s.
  void wait_until(const char* description, Duration timeout,
                  const std::function<bool()>& predicate) {
    const Duration deadline = simulator_.get_time() + timeout;
    for (Duration interval = 20ms; cluster_.violation.empty() && !predicate();
         interval = std::min<Duration>(2 * interval, 1s)) {
      cluster_.expect_true(simulator_.get_time() < deadline, "liveness: timeout until {}",
                           description);
      run_for(interval);
    }
  }

  void wait_for_all_nodes(const char* description, Duration timeout,
                          const std::function<bool(NodeId)>& predicate) {
    wait_until(description, timeout, [&] {
      for (NodeId node_id = 0; node_id < cluster_.get_node_count(); ++node_id) {
        if (predicate(node_id)) continue;
        spdlog::debug("waiting for node {} until {}", node_id, description);
        return false;
      }
      return true;
    });
  }

  void wait_until_healthy() {
    wait_for_all_nodes("every node is healthy", kHealthTimeout,
                       [&](NodeId node_id) { return cluster_.get_service(node_id).is_healthy(); });
  }

  void check_final_reads(Clients& clients) {
    const auto wait_for_replies = [&] {
      wait_until("every request is answered", kHealthTimeout,
                 [&] { return !clients.has_pending_request(); });
    };
    wait_for_replies();
    wait_until("a read of all jobs succeeds on three nodes", kHealthTimeout, [&] {
      const std::size_t unavailable_count = clients.get_unavailable_count();
      for (int index = 0; index < 3; ++index) clients.read_all_jobs(draw_node());
      wait_for_replies();
      return clients.get_unavailable_count() == unavailable_count;
    });
  }

  void check_idle_nodes(const ConflictingResults& conflicts) {
    wait_for_all_nodes("no node has an unfinished job", kFileRemovalTimeout, [&](NodeId node_id) {
      const JobMetrics metrics = cluster_.get_service(node_id).get_metrics();
      cluster_.expect_true(metrics.quarantined_job_count <= conflicts.get_max_quarantine_count(),
                           "result: node {} has a quarantined job", node_id);
      return metrics.unfinished_job_count == 0 && metrics.running_search_count == 0;
    });
    wait_for_all_nodes("every node quarantines conflicting results", kHealthTimeout,
                       [&](NodeId node_id) {
                         return cluster_.get_service(node_id).get_metrics().quarantined_job_count >=
                                conflicts.get_min_quarantine_count();
                       });
    wait_until("every position file is removed", kFileRemovalTimeout, [&] {
      for (NodeId id = 0; id < simulator_.get_node_count(); ++id) {
        const Disk& disk = simulator_.get_disk(id);
        if (disk.get_used_bytes() > 0 || !disk.take_snapshot().empty()) return false;
      }
      return true;
    });
  }

  // Promise 5. A job's statistics do not show a second search that has lost.
  void check_search_count(std::size_t job_count) {
    std::size_t outcome_count = 0;
    for (NodeId node_id = 0; node_id < cluster_.get_node_count(); ++node_id) {
      const JobMetrics metrics = cluster_.get_service(node_id).get_metrics();
      outcome_count += metrics.searches_started + metrics.results_reused;
    }
    // A driver that is retired as a straggler hands its search over, which repeats no work.
    outcome_count -= count_planned_handovers() - earlier_handover_count_;
    cluster_.expect_true(outcome_count <= job_count,
                         "expansions: job_count={} has {} searches and reused results", job_count,
                         outcome_count);
  }

  const Scenario& scenario_;
  const std::uint64_t earlier_handover_count_ = count_planned_handovers();
  Cluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
};

}  // namespace

SeedReport run_scenario(const Scenario& scenario, bool is_logged) {
  spdlog::set_level(spdlog::level::off);
  return SeedRun(scenario, is_logged).run_phases();
}

}  // namespace neroli::simulation
