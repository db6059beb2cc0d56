#include <fmt/format.h>

#include "design/analysis/puzzle_edit.h"
#include "design/generation/generator.h"
#include "puzzle/position.h"

namespace neroli {
namespace {

std::string join_rows(const std::vector<std::string>& rows) {
  return fmt::format("{}\n", fmt::join(rows, "\n"));
}

// Returns "" if the terrain alone implies the class's allowed cells.
std::string format_mask(const Puzzle& puzzle, const PieceClass& piece_class, bool is_named) {
  std::string mask;
  bool is_implied = true;
  for (std::size_t cell = 0; cell < puzzle.terrain.size(); ++cell) {
    const Terrain terrain = puzzle.terrain[cell];
    const bool is_open = terrain == Terrain::kFloor || (terrain == Terrain::kGate && is_named);
    is_implied = is_implied && is_open == piece_class.is_cell_allowed[cell];
    mask += piece_class.is_cell_allowed[cell] ? '+' : '.';
    if ((cell + 1) % puzzle.column_count == 0) mask += '\n';
  }
  return is_implied ? "" : mask;
}

void define_class(const Puzzle& puzzle, std::size_t class_index, PuzzleDefinition& definition) {
  const PieceClass& piece_class = puzzle.classes[class_index];
  const bool is_named = count_goal_placements(puzzle, class_index) > 0;
  const bool is_axis_implied = puzzle.kind == PuzzleKind::kParking && piece_class.shape.size() > 1;
  const std::string mask = format_mask(puzzle, piece_class, is_named);
  std::vector<std::string> labels;
  for (const Piece& piece : piece_class.pieces) {
    labels.push_back(piece.label);
    if (!mask.empty()) definition.allowed[piece.label] = mask;
    if (is_axis_implied) continue;
    if (!piece_class.moves_vertically) definition.horizontal.push_back(piece.label);
    if (!piece_class.moves_horizontally) definition.vertical.push_back(piece.label);
  }
  // Whether other pieces are identical has no effect on a move count.
  if (is_named && labels.size() > 1) definition.interchangeable.push_back(labels);
}

}  // namespace

PuzzleDefinition define_variant(PuzzleDefinition definition, const Puzzle& variant) {
  definition.start = join_rows(format_position_rows(variant, get_start_position(variant)));
  if (definition.goals.empty()) {
    const GoalPlacement& placement = variant.goals.at(0).placements.at(0);
    definition.target = variant.classes[placement.class_index].pieces.front().label;
  } else {
    definition.goals.clear();
    for (const Goal& goal : variant.goals) {
      definition.goals.push_back(join_rows(format_goal_rows(variant, goal)));
    }
  }
  definition.horizontal.clear();
  definition.vertical.clear();
  definition.interchangeable.clear();
  definition.allowed.clear();
  for (std::size_t index = 0; index < variant.classes.size(); ++index) {
    define_class(variant, index, definition);
  }
  return definition;
}

}  // namespace neroli
