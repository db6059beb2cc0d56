#include "puzzle/warnings.h"

#include <fmt/format.h>

#include <algorithm>

#include "puzzle/cell_grid.h"
#include "puzzle/goal_parity.h"
#include "puzzle/position.h"
#include "puzzle/scalar_generator.h"
#include "puzzle/text.h"

namespace neroli {
namespace {

// True if the class has several numeric labels that `definition` does not declare identical.
bool has_identical_numbered_tiles(const PuzzleDefinition& definition,
                                  const PieceClass& piece_class) {
  const auto is_numbered = [](const Piece& piece) {
    return parse_integer(piece.label).has_value();
  };
  const auto contains_class = [&](const std::vector<std::string>& labels) {
    return std::ranges::find(labels, piece_class.pieces[0].label) != labels.end();
  };
  return std::ranges::count_if(piece_class.pieces, is_numbered) > 1 &&
         std::ranges::none_of(definition.interchangeable, contains_class);
}

void add_empty_cell_warnings(const Puzzle& puzzle, std::vector<Diagnostic>& warnings) {
  const std::size_t empty_count = count_empty_cells(puzzle);
  const std::size_t gate_count = std::ranges::count(puzzle.terrain, Terrain::kGate);
  if (gate_count > 1 && gate_count == empty_count) {
    warnings.push_back({.key = "start",
                        .message = "every empty cell is a gate (\"-\"), which only pieces named by "
                                   "the goal may enter; an ordinary empty cell is \".\""});
  }
  std::size_t required_count = 0;
  for (const Goal& goal : puzzle.goals) {
    required_count = std::max(required_count, goal.empty_cells.size());
  }
  if (required_count > empty_count) {
    warnings.push_back(
        {.key = "goal",
         .message = fmt::format("a goal requires {} empty cells (\"_\"), but the board has {}; "
                                "write \".\" for a cell without a condition",
                                required_count, empty_count)});
  }
}

}  // namespace

std::vector<Diagnostic> collect_warnings(const PuzzleDefinition& definition, const Puzzle& puzzle) {
  const CellGrid start{.key = "start", .column_count = puzzle.column_count};
  std::vector<Diagnostic> warnings;
  const auto add_warning = [&](const Piece& piece, std::string_view cause) {
    warnings.push_back(locate_diagnostic(start, piece.start_anchor,
                                         fmt::format("piece {} {}", piece.label, cause)));
  };
  for (const PieceClass& piece_class : puzzle.classes) {
    const bool is_class_connected = is_shape_connected(piece_class.shape);
    for (const Piece& piece : piece_class.pieces) {
      if (!is_class_connected) {
        add_warning(piece, "is disconnected; its cells move together as one rigid piece");
      }
      if (piece.label == "0" || piece.label == "o") {
        add_warning(piece, "has a label that other formats use for an empty cell, which is \".\"");
      } else if (piece.label == "x") {
        add_warning(piece, "has a label that other formats use for a wall, which is \"#\"");
      }
    }
    if (has_identical_numbered_tiles(definition, piece_class)) {
      add_warning(piece_class.pieces[0],
                  "and the other numbered tiles of its shape count as identical; set "
                  "distinct = true to distinguish them");
    }
  }
  add_empty_cell_warnings(puzzle, warnings);
  if (is_goal_excluded_by_parity(puzzle)) {
    warnings.push_back({.key = "goal",
                        .message =
                            "the parity of the tiles' permutation rules the goal out, so the "
                            "puzzle is unsolvable; exchange two tiles to change it"});
  }
  if (!ScalarGenerator(puzzle).has_move(get_start_position(puzzle))) {
    warnings.push_back({.key = "start", .message = "the start has no legal move"});
  }
  return warnings;
}

}  // namespace neroli
