#include "engine/algorithm/search_outcome.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "engine/algorithm/search_phase.h"
#include "engine/algorithm/search_state.h"
#include "engine/protocol/round_summary.h"
#include "jobs/outcome_codec.h"
#include "puzzle/labeled_moves.h"

namespace neroli {
namespace {

double convert_to_seconds(std::uint64_t microseconds) {
  return static_cast<double>(microseconds) / 1e6;
}

SearchStatistics build_statistics(const wire::SearchState& state) {
  const auto get_counter = [&](Counter counter) { return get_sum(state.counters(), counter); };
  SearchStatistics statistics;
  // Several phases, and repeated work, can exceed the limit of a count.
  statistics.positions_expanded = std::min(
      kMaxPositionCount,
      add_position_counts(get_counter(kExpandedCounter), get_counter(kLateExpansionCounter)));
  statistics.representation = get_main_representation(state);
  statistics.method =
      state.has_bounded_solution() ? SearchMethod::kBounded : SearchMethod::kExhaustive;
  statistics.records_expanded = get_counter(kExpandedRecordCounter);
  statistics.successors_generated = get_counter(kSuccessorCounter);
  statistics.successors_sent = get_counter(kSentSuccessorCounter);
  statistics.messages_sent = get_counter(kMessageCounter);
  statistics.bytes_sent = get_counter(kByteCounter);
  statistics.checkpoint_bytes_sent = get_counter(kCopiedByteCounter);
  statistics.spilled_bytes = get_counter(kSpilledByteCounter);
  statistics.recoveries = get_counter(kRecoveryCounter);
  statistics.peak_node_memory_bytes = state.peak_memory_bytes();
  if (get_counter(kSharedExpansionCounter) > 0) {
    statistics.load_imbalance = static_cast<double>(get_counter(kPaddedExpansionCounter)) /
                                static_cast<double>(get_counter(kSharedExpansionCounter));
  }
  return statistics;
}

}  // namespace

DepthTiming describe_depth(const wire::SearchState& state, const wire::RoundSummary& summary,
                           Duration elapsed) {
  const auto& busy_times = summary.busy_microseconds();
  const auto slowest = std::max_element(busy_times.begin(), busy_times.end());
  DepthTiming timing;
  timing.depth = state.depth();
  timing.node_count = busy_times.size();
  timing.elapsed_seconds = std::chrono::duration<double>(elapsed).count();
  timing.search_seconds = convert_to_seconds(
      std::accumulate(busy_times.begin(), busy_times.end(), std::uint64_t{0}) / timing.node_count);
  timing.checkpoint_seconds =
      convert_to_seconds(get_sum(summary.counters(), kSaveMicrosecondCounter) / timing.node_count);
  timing.lookahead_seconds = convert_to_seconds(
      get_sum(summary.counters(), kLookaheadMicrosecondCounter) / timing.node_count);
  timing.waiting_seconds = convert_to_seconds(*slowest) - timing.search_seconds;
  timing.exchange_seconds = std::max(0.0, timing.elapsed_seconds - convert_to_seconds(*slowest));
  timing.slowest_node_id = state.members(static_cast<int>(slowest - busy_times.begin())).node_id();
  timing.bytes_sent = get_sum(summary.counters(), kByteCounter);
  return timing;
}

Duration get_reported_search_time(const wire::SearchState& state) {
  return std::chrono::microseconds(get_sum(state.counters(), kSearchMicrosecondCounter));
}

SearchProgress describe_progress(const wire::SearchState& state) {
  SearchProgress progress;
  get_search_phase(state).fill_progress(state, progress);
  // Neither a bounded search nor the first steps of labels have a final count.
  if (progress.depth_histogram.empty() && state.step() > 0) progress.depth_histogram = {1};
  progress.lower_bound = state.lower_bound();
  if (const std::string& solution = state.bound_progress().best_known_solution(); !solution.empty())
    progress.best_known_solution = decode_solution(solution);
  progress.is_bounded = state.phase().kind() == wire::PHASE_KIND_PLANNING ||
                        state.phase().kind() == wire::PHASE_KIND_BOUNDED;
  for (const std::uint64_t count : progress.depth_histogram) progress.positions_so_far += count;
  progress.node_count = std::max(state.width(), 1U);
  progress.output_bytes = get_sum(state.counters(), kOutputByteCounter);
  progress.elapsed_seconds = std::chrono::duration<double>(get_reported_search_time(state)).count();
  return progress;
}

void add_analyzed_counts(const wire::AnalysisProgress& analysis, SearchProgress& progress) {
  const stored::Result& result = analysis.outcome().result();
  if (result.reachable_positions() == 0) return;
  progress.depth_histogram.assign(result.depth_histogram().begin(), result.depth_histogram().end());
  progress.positions_so_far = result.reachable_positions();
}

std::vector<Move> build_solution(const AttemptContext& context,
                                 std::span<const KeyWord> solution_keys) {
  const PositionSpace& space = *context.space;
  const std::size_t word_count = space.get_key_word_count();
  // All positions together can take several times the memory of the moves.
  const auto decode_position = [&](std::size_t index) {
    return space.decode_key(solution_keys.subspan(index * word_count, word_count));
  };
  return derive_solution_moves(context.puzzle,
                               std::views::iota(std::size_t{0}, solution_keys.size() / word_count) |
                                   std::views::transform(decode_position));
}

SearchOutcome build_outcome(const AttemptContext& context, const wire::SearchState& state,
                            std::span<const KeyWord> solution_keys,
                            std::vector<DepthTiming> timeline) {
  SearchOutcome outcome;
  outcome.statistics = build_statistics(state);
  outcome.statistics.timeline = std::move(timeline);

  get_search_phase(state).fill_outcome(state, *context.space, outcome);
  PuzzleResult& result = outcome.result;
  if (context.invite.options().solution_only()) result.clear_counts();
  if (context.invite.options().analyze()) {
    outcome.analysis = {
        context.prepared->get_hash_function().compute_hash(get_span(state.component_sums())),
        {},
        state.has_optimal_solutions() ? decode_optimal_solutions(state.optimal_solutions())
                                      : OptimalSolutions{}};
  }
  // A representation can count its goal positions some depths after it has selected the first.
  if (!context.puzzle.goals.empty()) result.solvable = !state.goal_key().empty();
  if (state.goal_key().empty()) return outcome;
  result.optimal_moves = state.goal_depth();
  result.solution = build_solution(context, solution_keys);
  return outcome;
}

}  // namespace neroli
