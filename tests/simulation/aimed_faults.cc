#include "tests/simulation/aimed_faults.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <stdexcept>
#include <vector>

#include "base/errors.h"
#include "puzzle/position.h"
#include "puzzle/result_json.h"
#include "search/matrices/matrix_choice.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "tests/simulation/analysis_check.h"
#include "tests/simulation/large_job.h"
#include "tests/support/workloads.h"

namespace neroli::simulation {
namespace {

Puzzle generate_matrix_puzzle(std::uint64_t seed) {
  constexpr std::size_t kMinDepthCount = 8;
  for (;; seed += std::uint64_t{1} << 32) {
    Puzzle puzzle =
        seed % 4 == 0 ? generate_random_rule_puzzle(seed) : generate_random_puzzle(seed);
    try {
      choose_matrix_plan(puzzle, {.node_count = 30'000, .move_count = 30'000});
    } catch (const RepresentationError&) {
      continue;
    }
    if (solve_puzzle("aimed", puzzle).result.depth_histogram.size() >= kMinDepthCount)
      return puzzle;
  }
}

class AimedFaults {
 public:
  AimedFaults(LargeJob& job, Random& random) : job_(job), random_(random) {}

  // Returns after a few events more than the next probe of a drawn name, or at a timeout.
  void wait_for_trigger(bool follows_fault) {
    constexpr std::array kStepProbes = {"engine.cut_step",         "engine.cut_step",
                                        "engine.sealed_lookahead", "engine.migrate_runs",
                                        "engine.seed_snapshot",    "engine.checkpoint_confirmed"};
    constexpr std::array kReplayProbes = {"engine.resume_from_seeds", "engine.replay_seed",
                                          "engine.read_partial_run", "engine.recovery",
                                          "engine.cache_adopts_seeds"};
    const std::string name = follows_fault && random_.draw_boolean(0.4)
                                 ? random_.draw_element(kReplayProbes)
                                 : random_.draw_element(kStepProbes);
    const auto count_probes = [](const std::string& probe) { return get_probe_counts()[probe]; };
    const std::uint64_t end_count = count_probes(name) + draw_log_uniform(random_, 1, 8);
    const std::uint64_t end_cut_count = count_probes(kStepProbes[0]) + (4 * node_count_);
    simulator_.run_until(
        [&] {
          auto counts = get_probe_counts();
          return counts[name] >= end_count || counts[kStepProbes[0]] >= end_cut_count;
        },
        follows_fault ? 6s : 1s);
    const std::uint64_t event_count =
        simulator_.get_event_count() + draw_log_uniform(random_, 1, 256) - 1;
    simulator_.run_until([&] { return simulator_.get_event_count() >= event_count; }, 1s);
  }

  void inject_fault() {
    const NodeId node_id = random_.draw_integer(0, node_count_ - 1);
    const std::uint64_t kind = random_.draw_integer(0, 9);
    const Duration duration = draw_log_uniform(random_, 1ms, 8s);
    spdlog::info("FAULT: kind={} node_id={} for {} ms", kind, node_id, duration / 1ms);
    if (!simulator_.is_running(node_id) || simulator_.is_paused(node_id)) return;
    switch (kind) {
      case 0:
        for (NodeId id = 0; id < node_count_; ++id) simulator_.power_off_node(id);
        break;
      case 1:
        simulator_.get_network().partition_nodes(draw_side());
        break;
      case 2:
        // A process stops only once.
        if (node_id >= job_.cluster.get_node_count() || !stopped_ids_.insert(node_id).second)
          return;
        job_.cluster.get_service(node_id).hand_over_searches([&simulator = simulator_, node_id] {
          simulator.schedule_action({}, [&simulator, node_id] { simulator.restart_node(node_id); });
        });
        return;
      case 3:
        simulator_.get_disk(node_id).set_capacity(simulator_.get_disk(node_id).get_used_bytes());
        break;
      case 4:
        simulator_.power_off_node(node_id);
        break;
      case 5:
        simulator_.slow_down_node(node_id, 10);
        return;
      case 6:
        // The others finish their tasks, and so cut the step and look ahead.
        simulator_.pause_node(node_id);
        simulator_.run_for(duration / 8);
        [[fallthrough]];
      default:
        simulator_.crash_node(node_id);
        // A wipe of the position files leaves the job records.
        if (kind < 9) simulator_.get_disk(node_id).restore_snapshot({});
    }
    simulator_.schedule_action(duration, [this] { end_faults(); });
  }

  void end_faults() {
    simulator_.get_network().heal_links();
    for (NodeId id = 0; id < node_count_; ++id) {
      simulator_.get_disk(id).set_capacity(Disk::kUnlimitedCapacity);
      simulator_.start_node(id);
    }
  }

 private:
  std::vector<NodeId> draw_side() {
    std::vector<NodeId> side;
    for (NodeId id = 0; id < node_count_; ++id) {
      if (random_.draw_boolean(0.5)) side.push_back(id);
    }
    return side;
  }

  LargeJob& job_;
  Random& random_;
  std::set<NodeId> stopped_ids_;
  Simulator& simulator_ = job_.cluster.simulator;
  std::size_t node_count_ = simulator_.get_node_count();
};

}  // namespace

// Consecutive seeds share a puzzle, because solving it costs more than a simulation.
const AimedPuzzle& get_aimed_puzzle(std::uint64_t seed) {
  constexpr std::array kNames = {"small-huarong-dao-step", "small-huarong-dao-slide",
                                 "small-huarong-dao-piece"};
  static std::map<std::uint64_t, AimedPuzzle> puzzles;
  const std::uint64_t index =
      seed % 16 == 0 ? seed / 16 % kNames.size() : kNames.size() + seed / 16;
  const auto [entry, is_new] = puzzles.try_emplace(index);
  AimedPuzzle& aimed = entry->second;
  if (!is_new) return aimed;
  aimed.puzzle =
      index < kNames.size() ? read_workload(kNames.at(index)) : generate_matrix_puzzle(index);
  aimed.solved = solve_puzzle("aimed", aimed.puzzle);
  if (index >= kNames.size() && list_pieces(aimed.puzzle).size() > 1)
    aimed.analysis = compute_reference_analysis(aimed.puzzle, 30'000);
  return aimed;
}

Scenario draw_aimed_scenario(Random& random, const PuzzleResult& result) {
  const std::size_t node_count = random.draw_element(std::array{2, 3, 3, 4, 5, 7, 9, 11});
  Scenario scenario = create_large_job_scenario(node_count, random.draw_bits());
  scenario.options.worker_count = random.draw_boolean(0.25) ? (node_count - 1) / 2 : 0;
  const double loopback_probability = random.draw_element(std::array{0.0, 0.5, 1.0});
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    if (random.draw_boolean(loopback_probability)) scenario.loopback_ids.insert(node_id);
  }
  scenario.options.max_thread_count = random.draw_integer(1, 3);
  scenario.options.nodes_per_machine = random.draw_integer(1, 2);
  scenario.options.work_duration = {1ms, draw_log_uniform(random, 2ms, 40ms), 0.05, 100ms};
  SearchTuning& tuning = scenario.tuning = draw_scenario(random.draw_bits(), node_count).tuning;
  tuning.bounded_search_depth.reset();
  tuning.min_probe_work = UINT32_MAX;
  // With more positions per thread, thin depths narrow the search.
  tuning.positions_per_thread = random.draw_element(std::array{1, 1, 8, 64});
  tuning.min_task_key_count = draw_log_uniform(random, 1, 16);
  tuning.max_task_key_count = tuning.min_task_key_count * draw_log_uniform(random, 1, 8);
  tuning.min_lookahead_key_count = 1;
  tuning.min_cut_key_count = 1;
  tuning.has_small_bands = true;
  tuning.max_mesh_size = random.draw_element(std::array{4, 64});
  tuning.conversion_depth = random.draw_integer(0, result.depth_histogram.size() / 2);
  return scenario;
}

JobOptions draw_aimed_options(Random& random, const AimedPuzzle& aimed) {
  JobOptions options;
  if (random.draw_boolean(0.3)) options.representation = RepresentationKind::kMatrices;
  if (random.draw_boolean(0.3)) options.max_positions = aimed.solved.result.reachable_positions;
  const std::uint64_t kind = random.draw_integer(0, 5);
  options.find_hardest_start = kind < 2;
  options.solution_only = kind == 2 && !aimed.puzzle.goals.empty();
  options.analyze = kind == 3 && aimed.analysis && options.max_positions == 0;
  return options;
}

std::string compare_aimed_outcome(const SearchOutcome& outcome, const AimedPuzzle& aimed,
                                  const JobOptions& options) {
  PuzzleResult expected = aimed.solved.result;
  if (options.solution_only) expected.clear_counts();
  if (outcome.result != expected) {
    return fmt::format("result={}, expected {}", encode_result(outcome.result).dump(),
                       encode_result(expected).dump());
  }
  if (options.find_hardest_start && outcome.hardest_start != aimed.solved.hardest_start)
    return "hardest_start differs";
  if (options.analyze && encode_analysis(aimed.puzzle, outcome.analysis.value()) !=
                             encode_analysis(aimed.puzzle, aimed.analysis.value()))
    return "analysis differs";
  return "";
}

RepresentationCheck check_aimed_faults(std::uint64_t seed) {
  return check_puzzle_with_aimed_faults(get_aimed_puzzle(seed), seed);
}

RepresentationCheck check_puzzle_with_aimed_faults(const AimedPuzzle& aimed, std::uint64_t seed) {
  const PuzzleResult& result = aimed.solved.result;
  Random random(seed);
  const Scenario scenario = draw_aimed_scenario(random, result);
  const JobOptions options = draw_aimed_options(random, aimed);
  const std::uint64_t depth_count = result.depth_histogram.size();
  const std::uint64_t aimed_depth = random.draw_element(std::array<std::uint64_t, 4>{
      *scenario.tuning.conversion_depth + 2, result.optimal_moves.value_or(depth_count / 2) + 1,
      depth_count, random.draw_integer(0, depth_count)});
  const std::uint64_t mismatch_count = get_probe_counts()["engine.digest_mismatch"];
  try {
    LargeJob job(scenario, aimed.solved, {.health_timeout = 30s, .wait_timeout = 1h});
    AimedFaults faults(job, random);
    job.submit_job(0, options);
    job.wait_for_job(0, [&, lead = random.draw_integer(1, 4)](const Job& running) {
      return running.has_ended() ||
             (running.progress && running.progress->depth_histogram.size() + lead > aimed_depth);
    });
    const std::uint64_t fault_count = random.draw_integer(1, 5);
    for (std::uint64_t index = 0; index < fault_count; ++index) {
      faults.wait_for_trigger(index > 0);
      faults.inject_fault();
    }
    job.cluster.simulator.run_for(70s);  // The longest fault is a handover.
    const Job ended = job.wait_for_end(0);
    if (!ended.outcome) return {ended.error, ""};
    if (get_probe_counts()["engine.digest_mismatch"] != mismatch_count)
      return {"", "a digest differs; " + compare_aimed_outcome(*ended.outcome, aimed, options)};
    return {"", compare_aimed_outcome(*ended.outcome, aimed, options)};
  } catch (const std::runtime_error& error) {
    return {error.what(), ""};
  }
}

}  // namespace neroli::simulation
