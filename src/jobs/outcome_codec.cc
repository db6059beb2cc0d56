#include "jobs/outcome_codec.h"

#include <utility>

namespace neroli {
namespace {

// The scalar fields, listed once for both directions.
#define NEROLI_STATISTICS_FIELDS(APPLY) \
  APPLY(positions_expanded);            \
  APPLY(records_expanded);              \
  APPLY(successors_generated);          \
  APPLY(successors_sent);               \
  APPLY(messages_sent);                 \
  APPLY(bytes_sent);                    \
  APPLY(checkpoint_bytes_sent);         \
  APPLY(spilled_bytes);                 \
  APPLY(recoveries);                    \
  APPLY(peak_node_memory_bytes);        \
  APPLY(load_imbalance)
#define NEROLI_TIMING_FIELDS(APPLY) \
  APPLY(depth);                     \
  APPLY(node_count);                \
  APPLY(elapsed_seconds);           \
  APPLY(search_seconds);            \
  APPLY(checkpoint_seconds);        \
  APPLY(lookahead_seconds);         \
  APPLY(exchange_seconds);          \
  APPLY(waiting_seconds);           \
  APPLY(slowest_node_id);           \
  APPLY(bytes_sent)
#define NEROLI_ENCODE_FIELD(field) encoded.set_##field(value.field)
#define NEROLI_DECODE_FIELD(field) value.field = encoded.field()

void encode_timing(const DepthTiming& value, stored::DepthTiming& encoded) {
  NEROLI_TIMING_FIELDS(NEROLI_ENCODE_FIELD);
}

DepthTiming decode_timing(const stored::DepthTiming& encoded) {
  DepthTiming value;
  NEROLI_TIMING_FIELDS(NEROLI_DECODE_FIELD);
  return value;
}

void encode_statistics(const SearchStatistics& value, stored::Statistics& encoded) {
  NEROLI_STATISTICS_FIELDS(NEROLI_ENCODE_FIELD);
  encoded.set_representation(static_cast<std::uint32_t>(value.representation));
  for (const DepthTiming& timing : value.timeline) encode_timing(timing, *encoded.add_timeline());
}

SearchStatistics decode_statistics(const stored::Statistics& encoded) {
  SearchStatistics value;
  NEROLI_STATISTICS_FIELDS(NEROLI_DECODE_FIELD);
  if (encoded.has_representation()) {
    value.representation = static_cast<RepresentationKind>(encoded.representation());
  } else {
    value.records_expanded = value.positions_expanded;
  }
  for (const auto& timing : encoded.timeline()) value.timeline.push_back(decode_timing(timing));
  return value;
}

}  // namespace

void encode_result(const PuzzleResult& result, stored::Result& encoded) {
  encoded.set_reachable_positions(result.reachable_positions);
  encoded.set_goal_positions(result.goal_positions);
  encoded.mutable_depth_histogram()->Add(result.depth_histogram.begin(),
                                         result.depth_histogram.end());
  if (result.solvable) encoded.set_solvable(*result.solvable);
  if (result.optimal_moves) encoded.set_optimal_moves(*result.optimal_moves);
  if (!result.solution) return;
  stored::Solution& solution = *encoded.mutable_solution();
  for (const Move& move : *result.solution) {
    stored::Move& encoded_move = *solution.add_moves();
    encoded_move.set_piece(move.piece);
    encoded_move.set_path(move.path);
  }
}

const std::string& get_move_piece(const stored::Solution& solution, const stored::Move& move) {
  const std::uint32_t number = move.piece_source();
  return number == 0 || std::cmp_greater(number, solution.moves_size())
             ? move.piece()
             : solution.moves(static_cast<int>(number - 1)).piece();
}

PuzzleResult decode_result(const stored::Result& encoded) {
  PuzzleResult result;
  result.reachable_positions = encoded.reachable_positions();
  result.goal_positions = encoded.goal_positions();
  result.depth_histogram.assign(encoded.depth_histogram().begin(), encoded.depth_histogram().end());
  if (encoded.has_solvable()) result.solvable = encoded.solvable();
  if (encoded.has_optimal_moves()) result.optimal_moves = encoded.optimal_moves();
  if (encoded.has_solution()) result.solution.emplace();
  if (result.solution) result.solution->reserve(encoded.solution().moves_size());
  for (const stored::Move& move : encoded.solution().moves()) {
    result.solution->push_back({get_move_piece(encoded.solution(), move), move.path()});
  }
  return result;
}

SearchOutcome decode_outcome(const stored::Outcome& encoded) {
  SearchOutcome outcome{decode_result(encoded.result()), std::nullopt,
                        decode_statistics(encoded.statistics())};
  if (encoded.has_hardest_start()) {
    const auto& histogram = encoded.hardest_start().distance_histogram();
    const auto& position = encoded.hardest_start().position();
    outcome.hardest_start = {{histogram.begin(), histogram.end()},
                             {position.begin(), position.end()}};
  }
  if (encoded.has_analysis()) {
    const auto& labels = encoded.analysis().removable_pieces();
    outcome.analysis = {encoded.analysis().component_id(), {labels.begin(), labels.end()}};
  }
  return outcome;
}

void encode_progress(const SearchProgress& progress, stored::Progress& encoded) {
  encoded.mutable_depth_histogram()->Add(progress.depth_histogram.begin(),
                                         progress.depth_histogram.end());
  encoded.set_positions_so_far(progress.positions_so_far);
  encoded.set_node_count(progress.node_count);
  encoded.set_waiting_reason(progress.waiting_reason);
  encoded.mutable_distance_histogram()->Add(progress.distance_histogram.begin(),
                                            progress.distance_histogram.end());
  encoded.set_elapsed_seconds(progress.elapsed_seconds);
  if (progress.estimated_positions) encoded.set_estimated_positions(*progress.estimated_positions);
  if (progress.estimated_remaining_seconds) {
    encoded.set_estimated_remaining_seconds(*progress.estimated_remaining_seconds);
  }
}

SearchProgress decode_progress(const stored::Progress& encoded) {
  SearchProgress progress{
      .depth_histogram = {encoded.depth_histogram().begin(), encoded.depth_histogram().end()},
      .positions_so_far = encoded.positions_so_far(),
      .node_count = encoded.node_count(),
      .waiting_reason = encoded.waiting_reason(),
      .distance_histogram = {encoded.distance_histogram().begin(),
                             encoded.distance_histogram().end()},
      .elapsed_seconds = encoded.elapsed_seconds()};
  if (encoded.has_estimated_positions())
    progress.estimated_positions = encoded.estimated_positions();
  if (encoded.has_estimated_remaining_seconds()) {
    progress.estimated_remaining_seconds = encoded.estimated_remaining_seconds();
  }
  return progress;
}

void set_last_progress(const SearchProgress& progress, stored::JobRecord& fields) {
  if (progress.depth_histogram.empty()) return;
  stored::Progress& encoded = *fields.mutable_last_progress();
  encode_progress(progress, encoded);
  encoded.clear_waiting_reason();
  encoded.clear_estimated_remaining_seconds();
}

stored::Outcome encode_outcome(const SearchOutcome& outcome) {
  stored::Outcome encoded;
  encode_result(outcome.result, *encoded.mutable_result());
  encode_statistics(outcome.statistics, *encoded.mutable_statistics());
  if (const auto& start = outcome.hardest_start) {
    stored::HardestStart& encoded_start = *encoded.mutable_hardest_start();
    encoded_start.mutable_distance_histogram()->Add(start->distance_histogram.begin(),
                                                    start->distance_histogram.end());
    encoded_start.mutable_position()->Add(start->position.begin(), start->position.end());
  }
  if (const auto& analysis = outcome.analysis) {
    encoded.mutable_analysis()->set_component_id(analysis->component_id);
    encoded.mutable_analysis()->mutable_removable_pieces()->Add(analysis->removable_pieces.begin(),
                                                                analysis->removable_pieces.end());
  }
  return encoded;
}

}  // namespace neroli
