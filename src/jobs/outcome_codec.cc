#include "jobs/outcome_codec.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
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
  if (value.method != SearchMethod::kAuto)
    encoded.set_is_bounded(value.method == SearchMethod::kBounded);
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
  if (encoded.is_bounded()) value.method = SearchMethod::kBounded;
  if (!encoded.has_is_bounded()) value.method = SearchMethod::kAuto;
  for (const auto& timing : encoded.timeline()) value.timeline.push_back(decode_timing(timing));
  return value;
}

// Returns the serialized moves of `solution`, or std::nullopt if it is malformed.
std::optional<std::vector<std::string_view>> split_moves(std::string_view solution) {
  using WireFormat = google::protobuf::internal::WireFormatLite;
  constexpr std::uint32_t kMoveTag = WireFormat::MakeTag(stored::Solution::kMovesFieldNumber,
                                                         WireFormat::WIRETYPE_LENGTH_DELIMITED);
  google::protobuf::io::ArrayInputStream stream(solution.data(), static_cast<int>(solution.size()));
  google::protobuf::io::CodedInputStream input(&stream);
  std::vector<std::string_view> moves;
  while (std::cmp_less(input.CurrentPosition(), solution.size())) {
    if (const std::uint32_t tag = input.ReadTag(); tag != kMoveTag) {
      if (!WireFormat::SkipField(&input, tag)) return std::nullopt;
      continue;
    }
    int size = 0;
    if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) return std::nullopt;
    moves.push_back(solution.substr(input.CurrentPosition() - size, size));
  }
  return moves;
}

bool parse_move(std::string_view bytes, stored::Move& move) {
  return move.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace

void append_move(const stored::Move& move, std::string& solution) {
  // Concatenated messages are equal to one message with all their elements.
  stored::Solution part;
  *part.add_moves() = move;
  part.AppendToString(&solution);
}

bool visit_moves(std::string_view solution, const std::function<void(stored::Move&)>& on_move) {
  const std::optional<std::vector<std::string_view>> moves = split_moves(solution);
  if (!moves) return false;
  stored::Move move;
  stored::Move source;
  for (const std::string_view bytes : *moves) {
    if (!parse_move(bytes, move)) return false;
    if (move.piece_source() != 0 && move.piece_source() <= moves->size()) {
      if (!parse_move((*moves)[move.piece_source() - 1], source)) return false;
      move.mutable_piece()->swap(*source.mutable_piece());
    }
    on_move(move);
  }
  return true;
}

std::string encode_solution(const std::vector<Move>& moves) {
  std::string solution;
  stored::Move encoded_move;
  for (const Move& move : moves) {
    encoded_move.set_piece(move.piece);
    encoded_move.set_path(move.path);
    encoded_move.mutable_with()->Assign(move.with.begin(), move.with.end());
    append_move(encoded_move, solution);
  }
  return solution;
}

std::vector<Move> decode_solution(std::string_view solution, std::size_t expected_move_count) {
  std::vector<Move> moves;
  moves.reserve(std::min(expected_move_count, solution.size()));
  visit_moves(solution, [&](const stored::Move& move) {
    moves.push_back({move.piece(), move.path(), {move.with().begin(), move.with().end()}});
  });
  return moves;
}

stored::OptimalSolutions encode_optimal_solutions(const OptimalSolutions& solutions) {
  stored::OptimalSolutions encoded;
  encoded.set_count(solutions.count);
  encoded.set_first_moves(encode_solution(solutions.first_moves));
  return encoded;
}

OptimalSolutions decode_optimal_solutions(const stored::OptimalSolutions& encoded) {
  return {encoded.count(), decode_solution(encoded.first_moves())};
}

void encode_result(const PuzzleResult& result, stored::Result& encoded) {
  encoded.set_reachable_positions(result.reachable_positions);
  encoded.set_goal_positions(result.goal_positions);
  encoded.mutable_depth_histogram()->Add(result.depth_histogram.begin(),
                                         result.depth_histogram.end());
  if (result.solvable) encoded.set_solvable(*result.solvable);
  if (result.optimal_moves) encoded.set_optimal_moves(*result.optimal_moves);
  if (result.solution) encoded.set_solution(encode_solution(*result.solution));
}

PuzzleResult decode_result(const stored::Result& encoded) {
  PuzzleResult result;
  result.reachable_positions = encoded.reachable_positions();
  result.goal_positions = encoded.goal_positions();
  result.depth_histogram.assign(encoded.depth_histogram().begin(), encoded.depth_histogram().end());
  if (encoded.has_solvable()) result.solvable = encoded.solvable();
  if (encoded.has_optimal_moves()) result.optimal_moves = encoded.optimal_moves();
  if (encoded.has_solution())
    result.solution = decode_solution(encoded.solution(), encoded.optimal_moves());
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
    if (encoded.analysis().has_optimal_solutions())
      outcome.analysis->optimal_solutions =
          decode_optimal_solutions(encoded.analysis().optimal_solutions());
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
  if (progress.lower_bound) encoded.set_lower_bound(*progress.lower_bound);
  if (progress.best_known_solution)
    encoded.set_best_known_solution(encode_solution(*progress.best_known_solution));
  if (progress.estimated_positions) encoded.set_estimated_positions(*progress.estimated_positions);
  if (progress.estimated_remaining_seconds) {
    encoded.set_estimated_remaining_seconds(*progress.estimated_remaining_seconds);
  }
  if (progress.estimated_peak) {
    encoded.set_estimated_memory_bytes(progress.estimated_peak->memory_bytes);
    encoded.set_estimated_disk_bytes(progress.estimated_peak->disk_bytes);
  }
  encoded.set_capacity_warning(progress.capacity_warning);
  if (progress.replayed_depth) encoded.set_replayed_depth(*progress.replayed_depth);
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
  if (encoded.has_lower_bound()) progress.lower_bound = encoded.lower_bound();
  if (encoded.has_best_known_solution())
    progress.best_known_solution = decode_solution(encoded.best_known_solution());
  if (encoded.has_estimated_positions())
    progress.estimated_positions = encoded.estimated_positions();
  if (encoded.has_estimated_remaining_seconds()) {
    progress.estimated_remaining_seconds = encoded.estimated_remaining_seconds();
  }
  if (encoded.has_estimated_memory_bytes())
    progress.estimated_peak = {encoded.estimated_memory_bytes(), encoded.estimated_disk_bytes()};
  progress.capacity_warning = encoded.capacity_warning();
  if (encoded.has_replayed_depth()) progress.replayed_depth = encoded.replayed_depth();
  return progress;
}

void set_last_progress(const SearchProgress& progress, stored::JobRecord& fields) {
  if (progress.depth_histogram.empty()) return;
  fields.clear_last_progress();
  stored::Progress& encoded = *fields.mutable_last_progress();
  encode_progress(progress, encoded);
  encoded.clear_waiting_reason();
  encoded.clear_replayed_depth();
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
    if (analysis->optimal_solutions) {
      *encoded.mutable_analysis()->mutable_optimal_solutions() =
          encode_optimal_solutions(*analysis->optimal_solutions);
    }
  }
  return encoded;
}

}  // namespace neroli
