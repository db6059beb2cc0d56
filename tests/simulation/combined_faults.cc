#include "tests/simulation/combined_faults.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <stdexcept>
#include <utility>
#include <vector>

#include "tests/simulation/progress_check.h"
#include "tests/simulation/resize_operator.h"
#include "tests/simulation/routed_run_loss.h"
#include "tests/simulation/search_kind.h"
#include "tests/simulation/stop_check.h"

namespace neroli::simulation {
namespace {

// The first two are graceful.
enum class CombinedFault : std::uint8_t {
  kStop,
  kStraggler,
  kCrash,
  kWipe,
  kWorkerLoss,
  kShortDisk,
  kPause,
  kPartition,
  kLinkCut,
  kPowerLoss,
  kFileDamage,
  kHungDisk,
  kVanishedRun  // As only a bug or faulty memory does.
};

// A job fails after eight mismatches without progress.
constexpr int kMaxVanishedRunCount = 4;

constexpr std::array kTriggerProbes = {"engine.interrupt_step",
                                       "engine.continue_step",
                                       "engine.finish_continuation",
                                       "engine.evacuate_entry",
                                       "engine.start_replay",
                                       "engine.replay_continuation",
                                       "engine.replay_interrupted_step",
                                       "engine.collect_later_batch",
                                       "engine.compact_candidates",
                                       "engine.direct_frame",
                                       "engine.retire_member",
                                       "engine.reuse_cached_tasks",
                                       "engine.cut_step",
                                       "engine.sealed_lookahead",
                                       "engine.checkpoint_confirmed",
                                       "engine.postpone_checkpoint",
                                       "engine.convert_representation",
                                       "engine.recovery"};

Scenario draw_combined_scenario(Random& random, const PuzzleResult& result) {
  Scenario scenario = draw_aimed_scenario(random, result);
  SimulatorOptions& options = scenario.options;
  options.node_count = std::max<std::size_t>(options.node_count, 3);
  if (random.draw_boolean(0.04)) options.node_count = random.draw_integer(33, 40);
  options.worker_count =
      random.draw_boolean(0.4) ? random.draw_integer(0, options.node_count - 3) : 0;
  options.message_latency.outlier_probability = random.draw_element(std::array{0.01, 0.1});
  if (random.draw_boolean(0.3)) options.link_time_per_byte = draw_log_uniform(random, 10ns, 1us);
  if (random.draw_boolean(0.3)) options.disk_time_per_byte = draw_log_uniform(random, 10ns, 10us);
  SearchTuning& tuning = scenario.tuning;
  tuning.max_mesh_size = random.draw_element(std::array{4, 32});
  if (random.draw_boolean(0.5)) tuning.run_memory_bytes = draw_log_uniform(random, 100, 20'000);
  if (random.draw_boolean(0.7)) tuning.min_monitored_position_count = 1;
  tuning.driver_straggler_timeout = tuning.straggler_timeout * 2;
  tuning.interruption_delay = draw_log_uniform(random, 100us, 100ms);
  if (random.draw_boolean(0.4)) tuning.handover_timeout = draw_log_uniform(random, 10ms, 300ms);
  return scenario;
}

class CombinedFaults {
 public:
  CombinedFaults(LargeJob& job, Random& random) : cluster_(job.cluster), random_(random) {
    for (NodeId id = 0; id < machine_count_; ++id) {
      if (!simulator_.is_running(id)) spare_ids_.insert(id);
    }
  }

  // Adds the spare nodes, and removes some others. Nodes 0 and 1 stay, because clients use them.
  void start_resize() {
    std::vector<NodeId> target_ids;
    for (NodeId id = 0; id < cluster_.get_node_count(); ++id) {
      if (id < 2 || spare_ids_.contains(id) || random_.draw_boolean(0.5)) target_ids.push_back(id);
    }
    has_overlapping_stops_ |= !stop_deadlines_.empty();  // The leaving nodes stop too.
    spdlog::info("RESIZE: target_ids={}", target_ids);
    resize_.emplace(simulator_, first_configuration_, std::move(target_ids));
    resize_->set_step_hook([this](const Configuration& configuration) {
      std::erase_if(spare_ids_, [&](NodeId id) { return configuration.contains(id); });
      return true;
    });
  }

  [[nodiscard]] bool is_resizing() const { return resize_ && !resize_->is_finished(); }

  // Returns a few events after one of three drawn probes, or at a timeout.
  void wait_for_trigger() {
    const std::array names = {random_.draw_element(kTriggerProbes),
                              random_.draw_element(kTriggerProbes),
                              random_.draw_element(kTriggerProbes)};
    const auto count_probes = [&] {
      auto counts = get_probe_counts();
      return counts[names[0]] + counts[names[1]] + counts[names[2]];
    };
    constexpr std::uint64_t kEventsPerTest = 8;
    const std::uint64_t end_count = count_probes() + draw_log_uniform(random_, 1, 4);
    simulator_.run_until(
        [&] {
          return simulator_.get_event_count() % kEventsPerTest == 0 && count_probes() >= end_count;
        },
        draw_log_uniform(random_, 50ms, 4s));
    const std::uint64_t event_count =
        simulator_.get_event_count() + draw_log_uniform(random_, 1, 256) - 1;
    simulator_.run_until([&] { return simulator_.get_event_count() >= event_count; }, 1s);
  }

  void inject_fault(CombinedFault fault) {
    const NodeId node_id = draw_node_id();
    const Duration duration = draw_log_uniform(random_, 1ms, 16s);
    if (!cluster_.is_responsive(node_id)) return;
    spdlog::info("FAULT: kind={} node_id={} for {} ms", static_cast<int>(fault), node_id,
                 duration / 1ms);
    switch (fault) {
      case CombinedFault::kStop:
        return stop_machine(node_id);
      case CombinedFault::kStraggler:
        simulator_.slow_down_compute(node_id, draw_log_uniform(random_, 4, 64));
        return simulator_.schedule_action(
            duration, [this, node_id] { simulator_.slow_down_compute(node_id, 1); });
      case CombinedFault::kHungDisk:
        return simulator_.block_executor(node_id, ExecutorKind::kFile, 2 * duration);
      case CombinedFault::kFileDamage:
        if (node_id != 0) simulator_.get_disk(node_id).damage_random_file(random_);
        return;
      case CombinedFault::kVanishedRun:
        if (++vanished_run_count_ > kMaxVanishedRunCount) return;
        return divert_next_run();
      case CombinedFault::kShortDisk:
        return limit_disk(node_id, duration);
      case CombinedFault::kPause:
        simulator_.pause_node(node_id);
        return simulator_.schedule_action(duration / 4,
                                          [this, node_id] { simulator_.resume_node(node_id); });
      case CombinedFault::kPartition:
        simulator_.get_network().partition_nodes(draw_side(node_id));
        break;
      case CombinedFault::kLinkCut:
        if (const NodeId peer_id = draw_node_id(); peer_id != node_id)
          simulator_.get_network().set_link_state(node_id, peer_id, LinkState::kSilent);
        break;
      case CombinedFault::kWorkerLoss:
        for (NodeId id = cluster_.get_node_count(); id < machine_count_; ++id) wipe_machine(id);
        break;
      case CombinedFault::kPowerLoss:
        for (NodeId id = 0; id < machine_count_; ++id) simulator_.power_off_node(id);
        stop_deadlines_.clear();
        break;
      case CombinedFault::kWipe:
        wipe_machine(node_id);
        break;
      case CombinedFault::kCrash:
        simulator_.crash_node(node_id);
        stop_deadlines_.erase(node_id);
    }
    simulator_.schedule_action(duration, [this] {
      simulator_.get_network().heal_links();
      for (NodeId id = 0; id < machine_count_; ++id) {
        if (!spare_ids_.contains(id)) simulator_.start_node(id);
      }
    });
  }

  // Throws std::runtime_error if a stop exceeds its deadline.
  void wait_for_stops() {
    const auto is_late = [&](const auto& entry) { return simulator_.get_time() > entry.second; };
    simulator_.run_until(
        [&] {
          // Such a node exits without completing its stop.
          std::erase_if(stop_deadlines_,
                        [&](const auto& entry) { return is_removed(entry.first); });
          return stop_deadlines_.empty() || std::ranges::any_of(stop_deadlines_, is_late);
        },
        1h);
    if (!stop_deadlines_.empty())
      throw std::runtime_error(
          fmt::format("node {} has not stopped", stop_deadlines_.begin()->first));
  }

  [[nodiscard]] bool has_overlapping_stops() const { return has_overlapping_stops_; }

 private:
  NodeId draw_node_id() { return random_.draw_integer(0, machine_count_ - 1); }

  [[nodiscard]] bool is_removed(NodeId node_id) const {
    return resize_ && node_id < cluster_.get_node_count() &&
           !resize_->get_configuration()->contains(node_id);
  }

  // Half of the time, a machine crashes before the step that lacks the run can end.
  void divert_next_run() {
    simulator_.get_network().set_message_hook([this, is_done = false](Message& message) mutable {
      if (is_done || message.channel != Channel::kSearchData || !divert_routed_run(message.payload))
        return MessageAction{};
      is_done = true;
      if (random_.draw_boolean(0.5)) {
        simulator_.schedule_action(draw_log_uniform(random_, 100us, 1s),
                                   [this] { inject_fault(CombinedFault::kCrash); });
      }
      return MessageAction{};
    });
  }

  std::vector<NodeId> draw_side(NodeId node_id) {
    const double probability = random_.draw_element(std::array{0.0, 0.4});
    std::vector<NodeId> side;
    for (NodeId id = 0; id < machine_count_; ++id) {
      if (id == node_id || random_.draw_boolean(probability)) side.push_back(id);
    }
    return side;
  }

  void wipe_machine(NodeId node_id) {
    simulator_.crash_node(node_id);
    simulator_.get_disk(node_id).restore_snapshot({});
    stop_deadlines_.erase(node_id);
  }

  // Node 0 keeps its disk, so the job may not fail for capacity.
  void limit_disk(NodeId node_id, Duration duration) {
    if (node_id == 0) return;
    Disk& disk = simulator_.get_disk(node_id);
    disk.set_capacity(disk.get_used_bytes() + draw_log_uniform(random_, 1, 200'000));
    simulator_.schedule_action(duration, [&disk] { disk.set_capacity(Disk::kUnlimitedCapacity); });
  }

  void stop_machine(NodeId node_id) {
    constexpr Duration kMaxStopTime = 65s;
    if (!stop_deadlines_.emplace(node_id, simulator_.get_time() + kMaxStopTime).second) return;
    has_overlapping_stops_ |= stop_deadlines_.size() > 1 || is_resizing();
    cluster_.hand_over_searches(node_id, [this, node_id, is_wiped = random_.draw_boolean(0.4)] {
      simulator_.schedule_action({}, [this, node_id, is_wiped] {
        stop_deadlines_.erase(node_id);
        if (is_wiped && stop_deadlines_.empty()) wipe_machine(node_id);
        simulator_.restart_node(node_id);
      });
    });
  }

  Cluster& cluster_;
  Random& random_;
  Simulator& simulator_ = cluster_.simulator;
  std::size_t machine_count_ = simulator_.get_node_count();
  ConfigurationPointer first_configuration_ = simulator_.get_environment(0).configuration;
  std::set<NodeId> spare_ids_;  // No configuration has listed them yet, so they stay stopped.
  std::optional<ResizeOperator> resize_;
  std::map<NodeId, Duration> stop_deadlines_;
  bool has_overlapping_stops_ = false;
  int vanished_run_count_ = 0;
};

// What a seed decides before its run starts.
struct CombinedRun {
  Scenario scenario;
  JobOptions options;
  std::vector<CombinedFault> faults{CombinedFault::kStop, CombinedFault::kStraggler};
  bool is_graceful = false;
  bool loses_runs = false;
  bool is_dense = false;  // Slow tasks leave time for a fault in almost every step.
};

CombinedRun draw_combined_run(std::uint64_t seed, const AimedPuzzle& aimed, Random& random) {
  using enum CombinedFault;
  const PuzzleResult& result = aimed.solved.result;
  CombinedRun run{.scenario = draw_combined_scenario(random, result),
                  .options = draw_aimed_options(random, aimed),
                  .is_graceful = seed % 8 == 0,
                  .loses_runs = seed % 8 == 4};
  Scenario& scenario = run.scenario;
  apply_search_kind(seed, random, scenario.tuning, run.options);
  run.is_dense = seed % 3 == 0 && scenario.options.node_count < 10;
  if (run.is_dense) scenario.options.work_duration = {50ms, 300ms, 0, 300ms};
  if (run.is_graceful) return run;
  run.faults.insert(run.faults.end(), {kStop, kWipe});
  if (run.loses_runs) run.faults.insert(run.faults.end(), 2, kVanishedRun);
  // Each driver then has another history.
  for (NodeId node_id = 1; scenario.tuning.conversion_depth && node_id < 3; ++node_id)
    scenario.conversion_depths[node_id] = random.draw_integer(0, result.depth_histogram.size());
  for (std::uint64_t count = random.draw_integer(1, 4); count > 0; --count) {
    run.faults.push_back(
        static_cast<CombinedFault>(random.draw_integer(0, static_cast<std::uint64_t>(kHungDisk))));
  }
  return run;
}

void inject_faults(const CombinedRun& run, Random& random, Cluster& cluster,
                   CombinedFaults& faults) {
  const std::uint64_t fault_count = run.is_dense ? 100 : random.draw_integer(2, 20);
  for (std::uint64_t index = 0; index < fault_count; ++index) {
    if (index == 1 && run.scenario.options.spare_node_count > 0) faults.start_resize();
    if (faults.is_resizing()) record_probe("fault.during_resize");
    faults.inject_fault(random.draw_element(run.faults));
    faults.wait_for_trigger();
    if (run.is_dense && random.draw_boolean(0.8)) faults.wait_for_stops();
  }
  if (run.is_dense) cluster.simulator.get_options().work_duration = {1ms, 10ms, 0, 10ms};
  faults.wait_for_stops();
  if (!cluster.simulator.run_until([&] { return !faults.is_resizing(); }, 10min))
    throw std::runtime_error("the resize has not finished");
  cluster.simulator.run_until([&] { return cluster.is_responsive(0); }, 1min);
}

std::uint64_t draw_first_fault_depth(const PuzzleResult& result, Random& random) {
  constexpr std::uint64_t kGoalLead = 3;
  return random.draw_boolean(0.3)
             ? std::max<std::uint64_t>(result.optimal_moves.value_or(0), kGoalLead) - kGoalLead
             : random.draw_integer(0, result.depth_histogram.size() / 2);
}

RepresentationCheck check_combined_run(const CombinedRun& run, const AimedPuzzle& aimed,
                                       Random& random) {
  const PuzzleResult& result = aimed.solved.result;
  auto earlier_counts = get_probe_counts();
  const auto count_probes = [&](const std::string& probe) {
    return get_probe_counts()[probe] - earlier_counts[probe];
  };
  const auto has_reached = [&](const std::string& probe) { return count_probes(probe) > 0; };
  try {
    LargeJob job(run.scenario, aimed.solved, {.health_timeout = 30s, .wait_timeout = 1h});
    CombinedFaults faults(job, random);
    if (!run.is_graceful && run.scenario.tuning.run_memory_bytes && random.draw_boolean(0.5))
      job.cluster.simulator.get_disk(2).set_capacity(draw_log_uniform(random, 2000, 100'000));
    std::vector<std::pair<std::string, JobOptions>> jobs{
        {job.submit_job(0, run.options), run.options}};
    wait_for_checked_depth(job, aimed.solved, draw_first_fault_depth(result, random));
    const bool is_distributed = has_reached("engine.add_members");
    // A second job takes machines away from the first.
    if (random.draw_boolean(0.25)) {
      const JobOptions options{.find_hardest_start = true, .force = true};
      const auto priority = random.draw_boolean(0.5) ? JobPriority::kHigh : JobPriority::kNormal;
      jobs.emplace_back(job.submit_job(1, options, priority), options);
    }
    inject_faults(run, random, job.cluster, faults);

    std::string difference;
    for (const auto& [job_id, options] : jobs) {
      job.select_job(job_id);
      const Job ended = wait_for_checked_depth(job, aimed.solved, UINT64_MAX);
      if (ended.error.starts_with("representation=labels allows")) continue;
      if (!ended.outcome) return {ended.error, difference};
      difference += compare_aimed_outcome(*ended.outcome, aimed, options);
      if (!run.is_graceful) continue;
      difference += find_repeated_expansions(ended.outcome->statistics, result, options);
      if (is_distributed && jobs.size() == 1 && !faults.has_overlapping_stops() &&
          !has_reached("engine.abandon_small_search")) {
        difference += find_repeated_stop_work(ended.outcome->statistics, result, options,
                                              count_probes("engine.handover_timeout"));
      }
    }
    if (!run.loses_runs && has_reached("engine.digest_mismatch")) difference += "a digest differs";
    if (has_reached("engine.stop_timeout")) difference += "a stop has timed out";
    if (has_reached("engine.stalled_attempt")) difference += "an attempt has stalled";
    return {"", difference};
  } catch (const std::runtime_error& error) {
    return {error.what(), ""};
  }
}

}  // namespace

RepresentationCheck check_combined_faults(std::uint64_t seed) {
  const AimedPuzzle& aimed = get_search_kind_puzzle(seed);
  Random random(seed * 3);
  return check_combined_run(draw_combined_run(seed, aimed, random), aimed, random);
}

RepresentationCheck check_resize_with_faults(std::uint64_t seed) {
  const AimedPuzzle& aimed = get_search_kind_puzzle(seed);
  Random random((seed * 3) + 1);
  CombinedRun run = draw_combined_run(seed, aimed, random);
  SimulatorOptions& options = run.scenario.options;
  options.spare_node_count = random.draw_integer(1, 3);
  options.node_count += options.spare_node_count;
  return check_combined_run(run, aimed, random);
}

}  // namespace neroli::simulation
