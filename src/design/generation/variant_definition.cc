#include <fmt/format.h>

#include "design/analysis/puzzle_edit.h"
#include "design/generation/generator.h"
#include "puzzle/position.h"
#include "puzzle/rule_keys.h"

namespace neroli {
namespace {

std::string join_rows(const std::vector<std::string>& rows) {
  return fmt::format("{}\n", fmt::join(rows, "\n"));
}

// True if the class is one only if `interchangeable` lists it.
bool needs_group(const Puzzle& variant, std::size_t class_index, bool is_distinct) {
  const PieceClass& piece_class = variant.classes[class_index];
  if (is_distinct || count_goal_placements(variant, class_index) > 0) {
    return piece_class.pieces.size() > 1;
  }
  for (std::size_t index = 0; index < variant.classes.size(); ++index) {
    if (index != class_index && count_goal_placements(variant, index) == 0 &&
        are_rules_equal(variant.classes[index], piece_class)) {
      return true;
    }
  }
  return false;
}

void define_class(const Puzzle& variant, std::size_t class_index, PuzzleDefinition& definition) {
  const PieceClass& piece_class = variant.classes[class_index];
  const bool is_axis_implied = variant.kind == PuzzleKind::kParking && piece_class.shape.size() > 1;
  std::vector<std::string> labels;
  for (const Piece& piece : piece_class.pieces) {
    labels.push_back(piece.label);
    if (is_axis_implied) continue;
    if (!piece_class.moves_vertically) definition.horizontal.push_back(piece.label);
    if (!piece_class.moves_horizontally) definition.vertical.push_back(piece.label);
  }
  if (needs_group(variant, class_index, definition.distinct)) {
    definition.interchangeable.push_back(labels);
  }
}

}  // namespace

PuzzleDefinition define_variant(PuzzleDefinition definition, const Puzzle& variant) {
  definition.start = join_rows(format_position_rows(variant, get_start_position(variant)));
  if (definition.goals.empty()) {
    const GoalPlacement& placement = variant.goals.at(0).placements.at(0);
    definition.target = variant.classes[placement.class_index].pieces.front().label;
  } else if (join_rows(definition.goals).find('0') != std::string::npos) {
    // Whether 0 is a label depends on the other cells of `start`.
    definition.goals.clear();
    for (const Goal& goal : variant.goals) {
      definition.goals.push_back(join_rows(format_goal_rows(variant, goal)));
    }
  }
  definition.horizontal.clear();
  definition.vertical.clear();
  definition.interchangeable.clear();
  definition.allowed = format_allowed_masks(variant, get_start_position(variant));
  definition.stops = format_stop_masks(variant);
  for (std::size_t index = 0; index < variant.classes.size(); ++index) {
    define_class(variant, index, definition);
  }
  return definition;
}

}  // namespace neroli
