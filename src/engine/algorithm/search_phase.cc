#include "engine/algorithm/search_phase.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "engine/algorithm/key_selection.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

// Adds the counts of `summary` to `histogram` and state.progress. Returns false, with the remaining
// counts omitted, as soon as state.progress exceeds `max_progress`.
bool add_depth_counts(wire::SearchState& state, const wire::RoundSummary& summary,
                      SumList& histogram, std::uint64_t max_progress) {
  for (const wire::DepthCount& count : summary.depth_counts()) {
    add_sum(histogram, static_cast<int>(count.depth()), count.position_count());
    state.set_progress(state.progress() + count.position_count());
    if (state.progress() > max_progress) return false;
  }
  state.set_unfinished_depth_count(summary.unfinished_depth_count());
  return true;
}

// `histogram` is that of the current phase.
std::vector<std::uint64_t> list_final_counts(const wire::SearchState& state,
                                             const SumList& histogram) {
  const std::uint64_t depth_count = std::min<std::uint64_t>(
      histogram.size(), state.depth() - std::min(state.depth(), state.unfinished_depth_count()));
  return {histogram.begin(), histogram.begin() + static_cast<int>(depth_count)};
}

void fill_counts(const wire::SearchState& state, PuzzleResult& result) {
  result.depth_histogram.assign(state.depth_histogram().begin(), state.depth_histogram().end());
  result.reachable_positions =
      std::reduce(result.depth_histogram.begin(), result.depth_histogram.end());
  result.goal_positions = state.goal_count();
}

// Counts all positions that are reachable from the start, and selects the first goal.
class EnumerationPhase : public SearchPhase {
 public:
  [[nodiscard]] wire::RoundAction get_seed_action() const override {
    return wire::ROUND_ACTION_START;
  }

  [[nodiscard]] bool allows_conversion() const override { return true; }

  [[nodiscard]] StepOptions get_step_options(const wire::SearchState& state, const Puzzle& puzzle,
                                             const PositionSpace& space) const override {
    const bool has_goal = !state.goal_key().empty();
    const bool is_past_goal = has_goal && state.depth() > state.goal_depth();
    return {.has_parity = space.is_bipartite(),
            .finds_smallest_goal = !has_goal && !state.is_replay(),
            .is_depth_queried = !puzzle.goals.empty() && !is_past_goal,
            .collects_goals = state.phase().collects_goals()};
  }

  [[nodiscard]] bool retains_depths(const wire::SearchState& state,
                                    const Puzzle& puzzle) const override {
    return !puzzle.goals.empty() && state.goal_key().empty();
  }

  void apply_step_results(wire::SearchState& state, const wire::RoundSummary& summary,
                          const PositionSpace& space) const override {
    if (!add_depth_counts(state, summary, *state.mutable_depth_histogram(), kMaxPositionCount))
      return;
    state.set_goal_count(state.goal_count() + get_sum(summary.counters(), kGoalCounter));
    if (state.goal_key().empty()) select_goal(state, summary, space);
  }

  [[nodiscard]] std::optional<std::uint64_t> count_limited_positions(
      const wire::SearchState& state, std::uint64_t /*last_depth*/) const override {
    return state.progress();
  }

  [[nodiscard]] bool has_reached_target(const wire::SearchState& /*state*/) const override {
    return false;
  }

  void end_phase(wire::SearchState& state) const override {
    if (!state.phase().collects_goals() || state.goal_count() == 0) {
      state.set_action(wire::ROUND_ACTION_COMPLETE);
      return;
    }
    wire::Phase next_phase;
    next_phase.set_kind(wire::PHASE_KIND_GOAL_DISTANCE);
    begin_phase(state, next_phase);
  }

  void fill_progress(const wire::SearchState& state, SearchProgress& progress) const override {
    progress.depth_histogram = list_final_counts(state, state.depth_histogram());
  }

  void fill_outcome(const wire::SearchState& state, const PositionSpace& /*space*/,
                    SearchOutcome& outcome) const override {
    fill_counts(state, outcome.result);
  }
};

// An enumeration that ends at the depth of the first goal, and therefore reports no counts.
class SolutionPhase final : public EnumerationPhase {
 public:
  [[nodiscard]] StepOptions get_step_options(const wire::SearchState& state, const Puzzle& puzzle,
                                             const PositionSpace& space) const override {
    StepOptions options = EnumerationPhase::get_step_options(state, puzzle, space);
    options.ends_at_goal = true;
    return options;
  }

  // A representation can count positions of depths that the phase never reaches.
  [[nodiscard]] std::optional<std::uint64_t> count_limited_positions(
      const wire::SearchState& state, std::uint64_t last_depth) const override {
    std::uint64_t count = state.progress();
    const SumList& histogram = state.depth_histogram();
    for (int depth = histogram.size() - 1; std::cmp_greater(depth, last_depth); --depth)
      count -= histogram[depth];
    return count;
  }

  [[nodiscard]] bool has_reached_target(const wire::SearchState& state) const override {
    return !state.goal_key().empty();
  }

  void fill_outcome(const wire::SearchState& /*state*/, const PositionSpace& /*space*/,
                    SearchOutcome& outcome) const override {
    outcome.result.clear_counts();
  }
};

// Counts the positions by their distance from the goals that an enumeration has collected, and
// selects the hardest start.
class GoalDistancePhase final : public SearchPhase {
 public:
  [[nodiscard]] wire::RoundAction get_seed_action() const override {
    return wire::ROUND_ACTION_START_AT_GOALS;
  }

  [[nodiscard]] bool allows_conversion() const override { return false; }

  // The seeds can differ in parity, even in a bipartite space. Any depth can be the last, which
  // ROUND_ACTION_SELECT_HARDEST queries.
  [[nodiscard]] StepOptions get_step_options(const wire::SearchState& /*state*/,
                                             const Puzzle& /*puzzle*/,
                                             const PositionSpace& /*space*/) const override {
    return {.has_parity = false, .is_depth_queried = true};
  }

  [[nodiscard]] bool retains_depths(const wire::SearchState& /*state*/,
                                    const Puzzle& /*puzzle*/) const override {
    return false;
  }

  void apply_step_results(wire::SearchState& state, const wire::RoundSummary& summary,
                          const PositionSpace& /*space*/) const override {
    add_depth_counts(state, summary, *state.mutable_distance_histogram(), UINT64_MAX);
  }

  // The enumeration has counted the same positions.
  [[nodiscard]] std::optional<std::uint64_t> count_limited_positions(
      const wire::SearchState& /*state*/, std::uint64_t /*last_depth*/) const override {
    return std::nullopt;
  }

  [[nodiscard]] bool has_reached_target(const wire::SearchState& /*state*/) const override {
    return false;
  }

  void end_phase(wire::SearchState& state) const override {
    state.set_action(wire::ROUND_ACTION_SELECT_HARDEST);
  }

  void fill_progress(const wire::SearchState& state, SearchProgress& progress) const override {
    progress.depth_histogram.assign(state.depth_histogram().begin(), state.depth_histogram().end());
    progress.distance_histogram = list_final_counts(state, state.distance_histogram());
  }

  void fill_outcome(const wire::SearchState& state, const PositionSpace& space,
                    SearchOutcome& outcome) const override {
    fill_counts(state, outcome.result);
    outcome.hardest_start =
        HardestStart{{state.distance_histogram().begin(), state.distance_histogram().end()},
                     space.decode_key(Key(state.hardest_key().begin(), state.hardest_key().end()))};
  }
};

}  // namespace

const SearchPhase& get_search_phase(const wire::SearchState& state) {
  static const EnumerationPhase kEnumeration;
  static const SolutionPhase kSolution;
  static const GoalDistancePhase kGoalDistance;
  switch (state.phase().kind()) {
    case wire::PHASE_KIND_SOLUTION:
      return kSolution;
    case wire::PHASE_KIND_GOAL_DISTANCE:
      return kGoalDistance;
    default:
      return kEnumeration;
  }
}

wire::Phase choose_first_phase(const stored::JobOptions& options) {
  wire::Phase phase;
  phase.set_kind(options.solution_only() ? wire::PHASE_KIND_SOLUTION
                                         : wire::PHASE_KIND_ENUMERATION);
  phase.set_collects_goals(options.find_hardest_start());
  return phase;
}

void begin_phase(wire::SearchState& state, const wire::Phase& phase) {
  *state.mutable_phase() = phase;
  state.set_action(get_search_phase(state).get_seed_action());
}

}  // namespace neroli
