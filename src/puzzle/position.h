#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"

namespace neroli {

// The anchor of each piece, in the order of list_pieces. Unlike a Position it need not be ascending
// within a class, so it tracks labels. Every Position is a valid PieceAnchors.
using PieceAnchors = std::vector<CellIndex>;

// A view of one piece, valid as long as its Puzzle.
struct PieceView {
  const Piece* piece = nullptr;
  const PieceClass* piece_class = nullptr;
  std::size_t class_index = 0;
};

// Returns all pieces, class by class.
std::vector<PieceView> list_pieces(const Puzzle& puzzle);

Position get_start_position(const Puzzle& puzzle);

// A Position lists identical pieces row by row. Vertical pieces change that order as they move, so
// this matches them to their labels column by column.
PieceAnchors assign_labels(const Puzzle& puzzle, Position position);

// Returns the ascending cells that a piece covers from `anchor`, or nullopt if one is off the
// board.
std::optional<std::vector<CellIndex>> find_covered_cells(const Puzzle& puzzle,
                                                         const PieceClass& piece_class,
                                                         CellIndex anchor);

// Like find_covered_cells. Precondition: the piece is on the board.
std::vector<CellIndex> get_covered_cells(const Puzzle& puzzle, const PieceClass& piece_class,
                                         CellIndex anchor);

// Returns the number of cells that are neither walls nor covered, in any position.
std::size_t count_empty_cells(const Puzzle& puzzle);

// True if any of the puzzle's goals holds.
bool is_goal_position(const Puzzle& puzzle, const PieceAnchors& anchors);

// Returns the rows of a `start` grid that has the pieces on `anchors`. A piece hides a gate.
std::vector<std::string> format_position_rows(const Puzzle& puzzle, const PieceAnchors& anchors);

// True if a piece on `anchors` covers a gate, which a `start` grid cannot show.
bool covers_gate(const Puzzle& puzzle, const PieceAnchors& anchors);

// Returns the key `allowed` for the grid of format_position_rows: a mask for each piece whose cells
// that grid does not imply.
std::map<std::string, std::string> format_allowed_masks(const Puzzle& puzzle,
                                                        const PieceAnchors& anchors);

// True if the classes have the same shape, axes, allowed cells and stops.
bool are_rules_equal(const PieceClass& left, const PieceClass& right);

// Returns the key `interchangeable` that goes with format_allowed_masks: one list for each class.
// It is empty unless two classes have equal rules, which those masks would make identical.
std::vector<std::vector<std::string>> list_class_groups(const Puzzle& puzzle);

// Returns the rows of a `goal` grid. A placement with several anchors is drawn on the first.
std::vector<std::string> format_goal_rows(const Puzzle& puzzle, const Goal& goal);

// Returns the symbol of an empty cell: '.', '#' or '-'.
char get_terrain_symbol(Terrain terrain);

// The inverse of get_terrain_symbol; any other symbol is floor.
Terrain parse_terrain_symbol(char symbol);

}  // namespace neroli
