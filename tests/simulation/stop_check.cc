#include "tests/simulation/stop_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "tests/simulation/aimed_faults.h"
#include "tests/simulation/large_job.h"
#include "tests/simulation/progress_check.h"
#include "tests/simulation/search_kind.h"

namespace neroli::simulation {
namespace {

class StopSequence {
 public:
  StopSequence(LargeJob& job, Random& random, bool has_crashes)
      : job_(job), random_(random), has_crashes_(has_crashes) {}

  // Throws std::runtime_error if the machine has not stopped after 60 s.
  void stop_machine() {
    // A stop waits for a replay only if it comes soon after a crash.
    if (has_crashes_ && random_.draw_boolean(0.3)) {
      crash_machine(std::nullopt);
      wait_for_probe("engine.start_replay");
    }
    const NodeId node_id = draw_node_id();
    spdlog::info("SIGTERM: node_id={}", node_id);
    const auto has_stopped = std::make_shared<bool>(false);
    const Duration deadline = simulator_.get_time() + 60s;
    job_.cluster.hand_over_searches(node_id, [&simulator = simulator_, has_stopped, node_id] {
      simulator.schedule_action({}, [&simulator, has_stopped, node_id] {
        simulator.crash_node(node_id);
        *has_stopped = true;
      });
    });
    if (has_crashes_ && random_.draw_boolean(0.6)) {
      wait_for_probe(
          random_.draw_element(std::array{"engine.interrupt_step", "engine.continue_step",
                                          "engine.finish_continuation", "engine.evacuate_entry"}));
      crash_machine(node_id);
    }
    if (!simulator_.run_until([&] { return *has_stopped; }, deadline - simulator_.get_time()))
      throw std::runtime_error(fmt::format("node {} has not stopped after 60 s", node_id));
    if (simulator_.get_node_count() > 2 && random_.draw_boolean(0.5))
      simulator_.get_disk(node_id).restore_snapshot({});
    simulator_.start_node(node_id);
    if (node_id < job_.cluster.get_node_count())
      simulator_.run_until([&] { return job_.cluster.is_healthy(node_id); }, 60s);
    run_events(4096);
  }

 private:
  NodeId draw_node_id() { return random_.draw_integer(0, simulator_.get_node_count() - 1); }

  void run_events(std::uint64_t max_count) {
    const std::uint64_t end_count =
        simulator_.get_event_count() + draw_log_uniform(random_, 1, max_count) - 1;
    simulator_.run_until([&] { return simulator_.get_event_count() >= end_count; }, 2s);
  }

  void wait_for_probe(const std::string& name) {
    const std::uint64_t end_count = get_probe_counts()[name] + draw_log_uniform(random_, 1, 4);
    simulator_.run_until([&] { return get_probe_counts()[name] >= end_count; }, 3s);
    run_events(256);
  }

  void crash_machine(std::optional<NodeId> stopping_id) {
    const NodeId node_id = draw_node_id();
    if (node_id == stopping_id) return;
    spdlog::info("CRASH: node_id={}", node_id);
    simulator_.crash_node(node_id);
    if (random_.draw_boolean(0.7)) simulator_.get_disk(node_id).restore_snapshot({});
    simulator_.start_node(node_id);
  }

  LargeJob& job_;
  Random& random_;
  bool has_crashes_;
  Simulator& simulator_ = job_.cluster.simulator;
};

bool is_plain_enumeration(const JobOptions& options) {
  return !options.solution_only && !options.find_hardest_start && !options.analyze;
}

}  // namespace

std::string find_repeated_expansions(const SearchStatistics& statistics, const PuzzleResult& result,
                                     const JobOptions& options) {
  if (statistics.recoveries > 0 || !is_plain_enumeration(options) ||
      statistics.positions_expanded == result.reachable_positions)
    return "";
  return fmt::format("positions_expanded={} without a recovery, expected {}",
                     statistics.positions_expanded, result.reachable_positions);
}

std::string find_repeated_stop_work(const SearchStatistics& statistics, const PuzzleResult& result,
                                    const JobOptions& options, std::uint64_t timeout_count) {
  const std::uint64_t max_expanded_count =
      result.reachable_positions + (2 * timeout_count * std::ranges::max(result.depth_histogram));
  if (statistics.recoveries <= std::min<std::uint64_t>(timeout_count, 1) &&
      (!is_plain_enumeration(options) || statistics.positions_expanded <= max_expanded_count))
    return "";
  return fmt::format("stops with timeout_count={} have recoveries={}, positions_expanded={} of {}",
                     timeout_count, statistics.recoveries, statistics.positions_expanded,
                     result.reachable_positions);
}

RepresentationCheck check_planned_stops(std::uint64_t seed) {
  const AimedPuzzle& aimed = get_search_kind_puzzle(seed);
  const PuzzleResult& result = aimed.solved.result;
  const bool has_crashes = seed % 2 == 1;
  Random random(~seed);
  Scenario scenario = draw_aimed_scenario(random, result);
  JobOptions options = draw_aimed_options(random, aimed);
  apply_search_kind(seed, random, scenario.tuning, options);
  scenario.tuning.interruption_delay = draw_log_uniform(random, 1ms, 100ms);
  if (random.draw_boolean(has_crashes ? 0.7 : 0.3))
    scenario.tuning.handover_timeout = draw_log_uniform(random, 10ms, 300ms);
  // A third of the seeds only hand over, and in a third, a handover can end a drain.
  if (seed % 3 < 2) scenario.tuning.drain_timeout = seed % 3 * 1600ms;
  if (has_crashes && seed % 4 == 1) scenario.tuning.max_continuation_bytes = 0;
  const std::uint64_t mismatch_count = get_probe_counts()["engine.digest_mismatch"];
  const std::uint64_t abandoned_count = get_probe_counts()["engine.abandon_small_search"];
  const std::uint64_t timeout_count = get_probe_counts()["engine.handover_timeout"];
  try {
    LargeJob job(scenario, aimed.solved, {.health_timeout = 30s, .wait_timeout = 1h});
    job.submit_job(0, options);
    wait_for_checked_depth(job, aimed.solved,
                           random.draw_integer(0, result.depth_histogram.size()));
    StopSequence stops(job, random, has_crashes);
    for (std::uint64_t count = random.draw_integer(1, 8); count > 0; --count) stops.stop_machine();
    const Job ended = wait_for_checked_depth(job, aimed.solved, UINT64_MAX);
    if (!ended.outcome)
      return {ended.error.starts_with("representation=labels allows") ? "" : ended.error, ""};
    std::string difference = compare_aimed_outcome(*ended.outcome, aimed, options);
    if (get_probe_counts()["engine.digest_mismatch"] != mismatch_count)
      difference += "a digest differs";
    const SearchStatistics& statistics = ended.outcome->statistics;
    // Without a majority, a driver can forget the workers.
    const bool may_repeat_work =
        has_crashes || job.cluster.get_node_count() == 2 ||
        get_probe_counts()["engine.abandon_small_search"] > abandoned_count;
    if (!may_repeat_work) {
      difference +=
          find_repeated_stop_work(statistics, result, options,
                                  get_probe_counts()["engine.handover_timeout"] - timeout_count);
    }
    difference += find_repeated_expansions(statistics, result, options);
    return {"", difference};
  } catch (const std::runtime_error& error) {
    return {error.what(), ""};
  }
}

}  // namespace neroli::simulation
