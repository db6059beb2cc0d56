#include "puzzle/result_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "puzzle/definition.h"
#include "puzzle/position.h"
#include "puzzle/solution.h"

namespace neroli {
namespace {

using Json = nlohmann::ordered_json;

void require_field(bool is_valid, const char* field, const char* requirement) {
  if (!is_valid) throw InputError(fmt::format("result field {} must be {}", field, requirement));
}

const Json& get_field(const Json& object, const char* field) {
  require_field(object.contains(field), field, "present");
  return object[field];
}

std::uint64_t decode_count(const Json& value, const char* field) {
  require_field(value.is_number_unsigned() || (value.is_number_integer() && value >= 0), field,
                "a non-negative integer");
  return value.get<std::uint64_t>();
}

std::vector<std::uint64_t> decode_counts(const Json& object, const char* field) {
  const Json& list = get_field(object, field);
  require_field(list.is_array(), field, "a list");
  std::vector<std::uint64_t> counts;
  for (const Json& element : list) counts.push_back(decode_count(element, field));
  return counts;
}

Json encode_moves(const std::vector<Move>& moves) {
  Json list = Json::array();
  for (const Move& move : moves) list.push_back(encode_move(move));
  return list;
}

std::vector<Move> decode_moves(const Json& list) {
  require_field(list.is_array(), "solution", "a list or null");
  std::vector<Move> moves;
  for (const Json& move : list) {
    require_field(move.contains("piece") && move["piece"].is_string() && move.contains("path") &&
                      move["path"].is_string(),
                  "solution", "a list of objects with the strings piece and path");
    moves.push_back({.piece = move["piece"], .path = move["path"]});
    if (!move.contains("with")) continue;
    require_field(move["with"].is_array() && std::ranges::all_of(move["with"], &Json::is_string),
                  "with", "a list of strings");
    move["with"].get_to(moves.back().with);
  }
  return moves;
}

}  // namespace

Json encode_result(const PuzzleResult& result) {
  const auto encode_count = [&](const auto& value) {
    return result.has_counts() ? Json(value) : Json();
  };
  return {{"reachable_positions", encode_count(result.reachable_positions)},
          {"goal_positions", encode_count(result.goal_positions)},
          {"depth_histogram", encode_count(result.depth_histogram)},
          {"solvable", result.solvable ? Json(*result.solvable) : Json()},
          {"optimal_moves", result.optimal_moves ? Json(*result.optimal_moves) : Json()},
          {"solution", result.solution ? encode_moves(*result.solution) : Json()}};
}

PuzzleResult decode_result(const Json& object) {
  PuzzleResult result;
  const auto is_null = [&](const char* field) { return get_field(object, field).is_null(); };
  if (!is_null("reachable_positions") || !is_null("goal_positions") ||
      !is_null("depth_histogram")) {
    result.reachable_positions =
        decode_count(get_field(object, "reachable_positions"), "reachable_positions");
    result.goal_positions = decode_count(get_field(object, "goal_positions"), "goal_positions");
    result.depth_histogram = decode_counts(object, "depth_histogram");
    require_field(result.has_counts(), "reachable_positions", "positive");
  }
  if (const Json& solvable = get_field(object, "solvable"); !solvable.is_null()) {
    require_field(solvable.is_boolean(), "solvable", "true, false or null");
    result.solvable = solvable.get<bool>();
  }
  if (const Json& optimal_moves = get_field(object, "optimal_moves"); !optimal_moves.is_null()) {
    result.optimal_moves = decode_count(optimal_moves, "optimal_moves");
  }
  if (const Json& solution = get_field(object, "solution"); !solution.is_null()) {
    result.solution = decode_moves(solution);
  }
  return result;
}

Json encode_hardest_start(const Puzzle& puzzle, const HardestStart& hardest) {
  const PieceAnchors anchors = assign_labels(puzzle, hardest.position);
  Json object{
      {"optimal_moves", hardest.distance_histogram.size() - 1},
      {"distance_histogram", hardest.distance_histogram},
      {"position", hardest.position},
      {"start", fmt::format("{}\n", fmt::join(format_position_rows(puzzle, anchors), "\n"))}};
  if (covers_gate(puzzle, anchors)) {
    object["allowed"] = format_allowed_masks(puzzle, anchors);
    if (const auto groups = list_class_groups(puzzle); !groups.empty())
      object["interchangeable"] = groups;
  }
  return object;
}

HardestStart decode_hardest_start(const Json& object) {
  HardestStart hardest;
  hardest.distance_histogram = decode_counts(object, "distance_histogram");
  for (const std::uint64_t anchor : decode_counts(object, "position")) {
    require_field(anchor < std::uint64_t{kMaxBoardSide} * kMaxBoardSide, "position",
                  "a list of cell indices");
    hardest.position.push_back(static_cast<CellIndex>(anchor));
  }
  return hardest;
}

Json encode_analysis(const Puzzle& puzzle, const PuzzleAnalysis& analysis) {
  const auto omit_without_goal = [&](const Json& value) {
    return puzzle.goals.empty() ? Json() : value;
  };
  Json object{{"component_id", fmt::format("{:016x}", analysis.component_id)},
              {"removable_pieces", omit_without_goal(analysis.removable_pieces)}};
  if (const std::optional<OptimalSolutions>& solutions = analysis.optimal_solutions) {
    object["optimal_solution_count"] = omit_without_goal(solutions->count);
    object["optimal_first_moves"] = omit_without_goal(encode_moves(solutions->first_moves));
    Json notation = Json::array();
    for (const Move& move : solutions->first_moves)
      notation.push_back(format_card_move(puzzle, move));
    object["first_move_notation"] = omit_without_goal(notation);
  }
  return object;
}

Json encode_estimated_count(std::optional<double> count) {
  if (!count) return nullptr;
  return *count < 0x1p63 ? Json(std::llround(*count)) : Json(*count);
}

Json encode_move(const Move& move) {
  // An initializer list would allocate a temporary array for each member.
  Json::object_t members;
  members.reserve(move.with.empty() ? 2 : 3);
  members.emplace_back("piece", move.piece);
  if (!move.with.empty()) members.emplace_back("with", move.with);
  members.emplace_back("path", move.path);
  return members;
}

}  // namespace neroli
