#include "tests/simulation/diverged_attempts.h"

#include <algorithm>
#include <array>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

// A search ends with an empty depth.
std::uint64_t count_first_search_depths() {
  return get_large_job_puzzle().result.depth_histogram.size() + 1;
}

class DivergedJob : public LargeJob {
 public:
  explicit DivergedJob(const Divergence& divergence)
      : LargeJob(create_scenario(divergence), get_large_job_puzzle()), divergence_(divergence) {
    for (NodeId node_id = 0; node_id < divergence.node_count; ++node_id)
      (node_id < divergence.minority_size ? minority_ids_ : majority_ids_).push_back(node_id);
  }

  // Runs the sides in turn, so that each stops at its last_depth.
  void search_on_both_sides() {
    submit_job(0, divergence_.options);
    wait_for_depth(0, divergence_.partition_depth);
    simulator_.get_network().partition_nodes(minority_ids_);
    for (const NodeId node_id : minority_ids_) simulator_.pause_node(node_id);
    run_side(majority_ids_, divergence_.majority.last_depth);
    for (const NodeId node_id : minority_ids_) simulator_.resume_node(node_id);
    run_side(minority_ids_, divergence_.minority.last_depth);
  }

  // Slow tasks keep the searches near their depths until all nodes are healthy.
  void end_partition() {
    const DurationDistribution work_duration =
        std::exchange(simulator_.get_options().work_duration, {1500ms, 2s, 0, 2s});
    simulator_.get_network().heal_links();
    for (NodeId node_id = 0; node_id < divergence_.node_count; ++node_id)
      simulator_.resume_node(node_id);
    simulator_.run_for(simulator_.get_random().draw_duration(500ms, 2s));
    simulator_.get_options().work_duration = work_duration;
  }

  void crash_majority_nodes() {
    std::vector<NodeId> node_ids = majority_ids_;
    simulator_.get_random().shuffle_elements(node_ids);
    std::ranges::stable_partition(node_ids, [this](NodeId node_id) {
      return divergence_.crashes_driver &&
             cluster.get_service(node_id).get_metrics().running_search_count > 0;
    });
    node_ids.resize(divergence_.crash_count);
    for (const NodeId node_id : node_ids) simulator_.restart_node(node_id);
  }

 private:
  static Scenario create_scenario(const Divergence& divergence) {
    Scenario scenario = create_large_job_scenario(divergence.node_count, divergence.seed);
    scenario.options.work_duration = {5ms, 10ms, 0, 10ms};
    scenario.tuning.snapshot_interval = 1s;
    for (NodeId node_id = 0; node_id < divergence.node_count; ++node_id) {
      const bool is_minority = node_id < divergence.minority_size;
      scenario.conversion_depths[node_id] =
          (is_minority ? divergence.minority : divergence.majority).conversion_depth;
    }
    return scenario;
  }

  void run_side(const std::vector<NodeId>& node_ids, std::uint64_t last_depth) {
    const std::uint64_t depth_count = count_first_search_depths();
    std::uint64_t max_depth = 0;
    const auto has_reached_depth = [&] {
      for (const NodeId node_id : node_ids) {
        const std::uint64_t depth = simulator_.get_environment(node_id).search_metrics.depth;
        const bool is_second_search = max_depth + 1 >= depth_count && depth < depth_count / 8;
        max_depth = std::max(max_depth, depth + (is_second_search ? depth_count : 0));
      }
      return max_depth >= last_depth;
    };
    if (!simulator_.run_until(has_reached_depth, 10min)) {
      throw std::runtime_error(fmt::format("the side of node {} stays at depth={}, expected {}",
                                           node_ids[0], max_depth, last_depth));
    }
    simulator_.run_for(simulator_.get_random().draw_duration({}, divergence_.max_overrun));
    for (const NodeId node_id : node_ids) simulator_.pause_node(node_id);
  }

  const Divergence& divergence_;
  Simulator& simulator_ = cluster.simulator;
  std::vector<NodeId> minority_ids_;
  std::vector<NodeId> majority_ids_;
};

// Returns an empty string if `job` shows nothing that differs from the reference.
std::string find_wrong_field(const Job& job) {
  const SolvedPuzzle& expected = get_large_job_puzzle();
  PuzzleResult result = expected.result;
  if (job.progress) {
    const auto& histogram = job.progress->depth_histogram;
    if (std::ranges::mismatch(histogram, result.depth_histogram).in1 != histogram.end())
      return "the unfinished histogram is not a prefix of the reference's";
  }
  if (job.proven_solution && job.proven_solution != result.solution)
    return "proven_solution differs";
  if (!job.outcome) return "";
  if (job.options.solution_only) result.clear_counts();
  if (job.outcome->result != result) return "result differs";
  return job.options.find_hardest_start && job.outcome->hardest_start != expected.hardest_start
             ? "hardest_start differs"
             : "";
}

}  // namespace

Divergence draw_divergence(std::uint64_t seed) {
  Random random(seed);
  Divergence divergence{.seed = seed, .node_count = 1 + 2 * random.draw_integer(1, 3)};
  divergence.minority_size = random.draw_integer(1, divergence.node_count / 2);
  divergence.crash_count = random.draw_integer(1, divergence.node_count / 2);
  divergence.options.find_hardest_start = random.draw_boolean(0.4);
  divergence.options.solution_only =
      !divergence.options.find_hardest_start && random.draw_boolean(0.3);
  divergence.crashes_driver = random.draw_boolean(0.5);
  divergence.max_overrun = random.draw_element(std::array{0ms, 10ms, 30ms});
  divergence.partition_depth = random.draw_integer(10, 60);

  const std::uint64_t conversion_depth = divergence.partition_depth + random.draw_integer(4, 10);
  const bool does_minority_convert = random.draw_boolean(0.3);
  PartitionSide& converting_side =
      does_minority_convert ? divergence.minority : divergence.majority;
  PartitionSide& other_side = does_minority_convert ? divergence.majority : divergence.minority;
  converting_side.conversion_depth = conversion_depth;
  if (random.draw_boolean(0.2))
    other_side.conversion_depth = conversion_depth + random.draw_integer(1, 3);
  // The first steps of a representation or of the second search have the fewest digests in common.
  // A conversion is a step of its own, so the other side is one depth further at the same step.
  const std::uint64_t base_depth = divergence.options.find_hardest_start
                                       ? count_first_search_depths() - 1
                                       : conversion_depth + 1;
  converting_side.last_depth = base_depth + random.draw_integer(0, 1);
  other_side.last_depth =
      converting_side.last_depth + random.draw_element(std::array{0, 1, 1, 1, 2});
  if (!divergence.options.find_hardest_start && random.draw_boolean(0.3)) {
    divergence.minority.last_depth = get_large_job_puzzle().result.optimal_moves.value() - 2;
    divergence.crash_count = 0;
  }
  return divergence;
}

RepresentationCheck check_divergence(const Divergence& divergence) {
  const auto count_rejections = [] { return get_probe_counts()["engine.rejected_step"]; };
  const std::uint64_t rejection_count = count_rejections();
  try {
    DivergedJob job(divergence);
    job.search_on_both_sides();
    job.end_partition();
    job.crash_majority_nodes();
    const Duration deadline = job.cluster.simulator.get_time() + 1min;
    const Job last_job = job.wait_for_job(0, [&](const Job& shown) {
      if (job.cluster.simulator.get_time() > deadline)
        throw std::runtime_error("the job does not end");
      return shown.has_ended() || !find_wrong_field(shown).empty();
    });
    const std::string difference = find_wrong_field(last_job);
    if (!difference.empty() || !last_job.error.empty()) return {last_job.error, difference};
  } catch (const std::runtime_error& error) {
    return {error.what(), ""};
  }
  return {"", count_rejections() == rejection_count ? "" : "an attempt has read a wrong input"};
}

}  // namespace neroli::simulation
