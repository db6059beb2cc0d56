#include "engine/algorithm/search_phase.h"

#include <algorithm>
#include <chrono>
#include <numeric>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "engine/algorithm/bound_planner.h"
#include "engine/algorithm/key_selection.h"
#include "engine/algorithm/search_outcome.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

// Adds the counts of `summary` to `histogram` and state.progress. Returns false, with the remaining
// counts omitted, as soon as the phase's count exceeds `max_progress`.
bool add_depth_counts(wire::SearchState& state, const wire::RoundSummary& summary,
                      SumList& histogram, std::uint64_t max_progress) {
  for (const wire::DepthCount& count : summary.depth_counts()) {
    add_sum(histogram, static_cast<int>(count.depth()), count.position_count());
    state.set_progress(state.progress() + count.position_count());
    if (count_phase_positions(state) > max_progress) return false;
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

void raise_lower_bound(wire::SearchState& state, std::uint64_t move_count) {
  state.set_lower_bound(std::max(state.lower_bound(), move_count));
}

wire::Phase create_phase(wire::PhaseKind kind) {
  wire::Phase phase;
  phase.set_kind(kind);
  return phase;
}

wire::HashedPositions choose_hashed_positions(const wire::SearchState& state,
                                              const Puzzle& puzzle) {
  const wire::HashedPositions positions = state.phase().hashed_positions();
  if (state.is_replay() || positions == wire::HASHED_POSITIONS_NONE)
    return wire::HASHED_POSITIONS_NONE;
  return puzzle.goals.empty() ? wire::HASHED_POSITIONS_ALL : positions;
}

// Returns true if expanding the goal's depth can cost many times as much as all depths before it.
bool has_steep_growth(const wire::SearchState& state) {
  constexpr std::uint64_t kMinGrowthFactor = 8;
  const SumList& histogram = state.depth_histogram();
  const int size = histogram.size();
  return size < 2 || histogram[size - 1] / kMinGrowthFactor >= histogram[size - 2];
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
            .collects_goals = state.phase().collects_goals(),
            .hashed_positions = choose_hashed_positions(state, puzzle)};
  }

  [[nodiscard]] bool retains_depths(const wire::SearchState& state,
                                    const Puzzle& puzzle) const override {
    if (state.has_removal() || state.phase().hashed_positions() == wire::HASHED_POSITIONS_ALL)
      return false;
    return !puzzle.goals.empty() && (state.goal_key().empty() || needs_goal_depth(state));
  }

  void apply_step_results(wire::SearchState& state, const wire::RoundSummary& summary,
                          const PositionSpace& space) const override {
    if (!add_depth_counts(state, summary, *state.mutable_depth_histogram(), kMaxPositionCount))
      return;
    state.set_goal_count(state.goal_count() + get_sum(summary.counters(), kGoalCounter));
    add_component_sums(*state.mutable_component_sums(), get_span(summary.component_sums()));
    if (!state.goal_key().empty()) return;
    select_goal(state, summary, space);
    raise_lower_bound(state, state.goal_key().empty() ? state.depth() + 1 : state.goal_depth());
  }

  [[nodiscard]] std::optional<std::uint64_t> count_limited_positions(
      const wire::SearchState& state, std::uint64_t /*last_depth*/) const override {
    return count_phase_positions(state);
  }

  [[nodiscard]] bool has_reached_target(const wire::SearchState& /*state*/) const override {
    return false;
  }

  void end_phase(wire::SearchState& state) const override {
    if (state.phase().hashed_positions() == wire::HASHED_POSITIONS_GOALS &&
        state.component_sums().empty()) {
      record_probe("engine.hash_unsolvable_component");
      wire::Phase phase = create_phase(wire::PHASE_KIND_ENUMERATION);
      phase.set_hashed_positions(wire::HASHED_POSITIONS_ALL);
      return begin_phase(state, phase);
    }
    if (!state.phase().collects_goals() || state.goal_count() == 0) {
      state.set_action(wire::ROUND_ACTION_COMPLETE);
      return;
    }
    begin_phase(state, create_phase(wire::PHASE_KIND_GOAL_DISTANCE));
  }

  void fill_progress(const wire::SearchState& state, SearchProgress& progress) const override {
    progress.depth_histogram = list_exhaustive_counts(state);
  }

  void fill_outcome(const wire::SearchState& state, const PositionSpace& /*space*/,
                    SearchOutcome& outcome) const override {
    fill_counts(state, outcome.result);
  }
};

// An enumeration that ends at the depth of the first goal.
class SolutionPhase : public EnumerationPhase {
 public:
  [[nodiscard]] StepOptions get_step_options(const wire::SearchState& state, const Puzzle& puzzle,
                                             const PositionSpace& space) const override {
    StepOptions options = EnumerationPhase::get_step_options(state, puzzle, space);
    options.ends_at_goal = true;
    // Any other phase can be abandoned, which would leave a pending goal behind.
    if (state.phase().kind() != wire::PHASE_KIND_SOLUTION) return options;
    options.tests_successors = has_steep_growth(state);
    options.is_last_depth = state.depth() == state.goal_depth() &&
                            !(state.goal_key().empty() && state.pending_goal_key().empty());
    return options;
  }

  // A representation can count positions of depths that the phase never reaches.
  [[nodiscard]] std::optional<std::uint64_t> count_limited_positions(
      const wire::SearchState& state, std::uint64_t last_depth) const override {
    std::uint64_t count = count_phase_positions(state);
    const SumList& histogram = state.depth_histogram();
    for (int depth = histogram.size() - 1; std::cmp_greater(depth, last_depth); --depth)
      count -= histogram[depth];
    return count;
  }

  [[nodiscard]] bool has_reached_target(const wire::SearchState& state) const override {
    return !state.goal_key().empty();
  }
};

// Has no steps. Its only round builds tables, and ends with the phase that the driver has planned.
class PlanningPhase final : public SolutionPhase {
 public:
  [[nodiscard]] wire::RoundAction get_seed_action() const override {
    return wire::ROUND_ACTION_PLAN;
  }

  [[nodiscard]] StepOptions get_step_options(const wire::SearchState& state,
                                             const Puzzle& /*puzzle*/,
                                             const PositionSpace& /*space*/) const override {
    if (!state.phase().has_tables()) return {};
    return {.bound_choice = decode_bound_choice(state.phase().tables())};
  }
};

// Searches the positions whose depth plus bound is within the phase's move limit. If that is at
// least the optimum, they include every optimal solution, and the first goal is the canonical one.
class BoundedPhase final : public SolutionPhase {
 public:
  [[nodiscard]] bool allows_conversion() const override { return false; }

  [[nodiscard]] StepOptions get_step_options(const wire::SearchState& state, const Puzzle& puzzle,
                                             const PositionSpace& space) const override {
    StepOptions options = SolutionPhase::get_step_options(state, puzzle, space);
    options.bound_choice = decode_bound_choice(state.phase().tables());
    options.move_limit = state.phase().move_limit();
    return options;
  }

  // Its counts are not those of the puzzle's depths, so they enter no histogram.
  void apply_step_results(wire::SearchState& state, const wire::RoundSummary& summary,
                          const PositionSpace& space) const override {
    if (state.depth() == 0)
      state.mutable_bound_progress()->set_start_microseconds(get_search_microseconds(state));
    for (const wire::DepthCount& count : summary.depth_counts())
      state.set_progress(state.progress() + count.position_count());
    state.set_min_pruned_length(
        merge_pruned_lengths(state.min_pruned_length(), summary.min_pruned_length()));
    select_goal(state, summary, space);
  }

  [[nodiscard]] bool has_reached_target(const wire::SearchState& state) const override {
    return !state.goal_key().empty() || get_work(state) > state.bound_progress().max_phase_work();
  }

  void end_phase(wire::SearchState& state) const override {
    if (!state.goal_key().empty()) return end_with_solution(state);
    wire::BoundProgress& progress = *state.mutable_bound_progress();
    progress.set_search_work(progress.search_work() + get_work(state));
    if (has_reached_target(state)) {
      record_probe("engine.abandon_move_limit");
      progress.set_last_work(get_work(state));
      progress.clear_previous_work();
    } else if (state.min_pruned_length() == 0) {
      // No greater limit has more positions. Only an exhaustive search may report "unsolvable".
      progress.set_is_disabled(true);
    } else {
      refute_limit(state);
    }
    begin_phase(state, create_phase(wire::PHASE_KIND_PLANNING));
  }

 private:
  static std::uint64_t get_work(const wire::SearchState& state) {
    return kBoundedPositionWork * count_phase_positions(state);
  }

  static std::uint64_t get_search_microseconds(const wire::SearchState& state) {
    return get_reported_search_time(state) / std::chrono::microseconds(1);
  }

  static void end_with_solution(wire::SearchState& state) {
    state.set_has_bounded_solution(true);
    raise_lower_bound(state, state.goal_depth());
    if (state.exhaustive_phase().kind() == wire::PHASE_KIND_SOLUTION)
      return state.set_action(wire::ROUND_ACTION_COMPLETE);
    record_probe("engine.count_after_bounded_solution");
    begin_phase(state, state.exhaustive_phase());
  }

  // Each optimal solution has a first pruned position, whose depth plus bound is at most its
  // length. Tables that depend on the limit prove nothing beyond it.
  static void refute_limit(wire::SearchState& state) {
    record_probe("engine.refute_move_limit");
    const wire::Phase& phase = state.phase();
    raise_lower_bound(state, phase.tables().has_move_limit() ? phase.move_limit() + 1
                                                             : state.min_pruned_length());
    wire::BoundProgress& progress = *state.mutable_bound_progress();
    if (progress.last_work() > 0) progress.set_work_growth(get_work(state) / progress.last_work());
    progress.set_previous_limit(progress.last_limit());
    progress.set_previous_work(progress.last_work());
    progress.set_last_limit(phase.move_limit());
    progress.set_last_work(get_work(state));
    // A recovery can lose the time that a failed member had reported.
    const std::uint64_t start_microseconds = progress.start_microseconds();
    progress.set_last_microseconds(std::max(get_search_microseconds(state), start_microseconds) -
                                   start_microseconds);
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
  static const PlanningPhase kPlanning;
  static const BoundedPhase kBounded;
  switch (state.phase().kind()) {
    case wire::PHASE_KIND_PLANNING:
      return kPlanning;
    case wire::PHASE_KIND_BOUNDED:
      return kBounded;
    case wire::PHASE_KIND_SOLUTION:
      return kSolution;
    case wire::PHASE_KIND_GOAL_DISTANCE:
      return kGoalDistance;
    default:
      return kEnumeration;
  }
}

void begin_first_phase(wire::SearchState& state, const stored::JobOptions& options) {
  wire::Phase phase =
      create_phase(options.solution_only() && !options.analyze() ? wire::PHASE_KIND_SOLUTION
                                                                 : wire::PHASE_KIND_ENUMERATION);
  phase.set_collects_goals(options.find_hardest_start());
  if (options.analyze()) phase.set_hashed_positions(wire::HASHED_POSITIONS_GOALS);
  *state.mutable_exhaustive_phase() = phase;
  const auto method =
      options.analyze() ? SearchMethod::kExhaustive : static_cast<SearchMethod>(options.method());
  if (method == SearchMethod::kExhaustive) state.mutable_bound_progress()->set_is_disabled(true);
  begin_phase(state,
              method == SearchMethod::kBounded ? create_phase(wire::PHASE_KIND_PLANNING) : phase);
}

bool needs_goal_depth(const wire::SearchState& state) {
  return state.phase().hashed_positions() == wire::HASHED_POSITIONS_GOALS &&
         !state.goal_key().empty() && state.depth() == state.goal_depth() + 1;
}

void begin_phase(wire::SearchState& state, const wire::Phase& phase) {
  *state.mutable_phase() = phase;
  state.set_action(get_search_phase(state).get_seed_action());
  state.set_phase_start_progress(state.progress());
  state.clear_phase_work();
  if (reads_input(state.action())) return;
  const std::vector<std::uint64_t> counts = list_exhaustive_counts(state);
  state.mutable_earlier_histogram()->Assign(counts.begin(), counts.end());
  state.clear_depth_histogram();
  state.clear_depth();
  state.clear_unfinished_depth_count();
  state.clear_goal_count();
  state.clear_min_pruned_length();
  state.clear_expected_digests();
  state.clear_representation_id();
  state.clear_converted_depth();
  state.clear_peak_frontier_size();
  state.clear_deferred_choice_depth();
  state.clear_table_load();
  if (!state.goal_key().empty()) return;
  state.clear_trace_layers();
  state.set_first_trace_step(state.step());
}

bool reads_input(wire::RoundAction action) {
  return action != wire::ROUND_ACTION_START && action != wire::ROUND_ACTION_PLAN;
}

std::uint64_t count_phase_positions(const wire::SearchState& state) {
  return state.progress() - state.phase_start_progress();
}

std::vector<std::uint64_t> list_exhaustive_counts(const wire::SearchState& state) {
  std::vector<std::uint64_t> counts = list_final_counts(state, state.depth_histogram());
  if (std::ssize(counts) < state.earlier_histogram_size())
    counts.assign(state.earlier_histogram().begin(), state.earlier_histogram().end());
  return counts;
}

}  // namespace neroli
