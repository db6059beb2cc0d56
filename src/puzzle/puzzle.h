#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "puzzle/anchor_list.h"

namespace neroli {

enum class PuzzleKind : std::uint8_t { kSliding, kParking };
enum class Metric : std::uint8_t { kStep, kSlide, kPiece, kPush };

// A cell relative to a piece's anchor, which is its first cell in row-major order.
// `row` is never negative; `column` can be.
struct CellOffset {
  int row = 0;
  int column = 0;
  auto operator<=>(const CellOffset&) const = default;
};

struct Piece {
  std::string label;
  CellIndex start_anchor = 0;
  bool operator==(const Piece&) const = default;
};

// Pieces that are identical: swapping two of them gives the same position.
struct PieceClass {
  std::vector<CellOffset> shape;  // Ascending; the first element is {0, 0}.
  bool moves_horizontally = true;
  bool moves_vertically = true;
  // Indexed by CellIndex. False for walls, for gates that are closed to this class, and for cells
  // outside its `allowed` mask.
  std::vector<bool> is_cell_allowed;
  std::vector<Piece> pieces;  // Ascending by start_anchor.
  // Indexed by CellIndex: whether a move may end with the anchor there. False for walls. Empty if
  // the class stops on every other cell.
  std::vector<bool> is_stop{};
  bool operator==(const PieceClass&) const = default;
};

// Holds if some piece of the class has its anchor on any one of `anchors`.
struct GoalPlacement {
  std::size_t class_index = 0;
  AnchorList anchors;
  bool operator==(const GoalPlacement&) const = default;
};

// Holds if every placement holds and no piece covers any of `empty_cells`.
struct Goal {
  std::vector<GoalPlacement> placements;
  std::vector<CellIndex> empty_cells;
  bool operator==(const Goal&) const = default;
};

enum class Terrain : std::uint8_t { kFloor, kWall, kGate };

// The thin walls on the edges of one cell.
using ThinWallSet = std::uint8_t;
inline constexpr ThinWallSet kRightThinWall = 1;
inline constexpr ThinWallSet kBottomThinWall = 2;

// A validated puzzle with every default resolved.
struct Puzzle {
  std::string name;
  PuzzleKind kind = PuzzleKind::kSliding;
  Metric metric = Metric::kPiece;
  int row_count = 0;
  int column_count = 0;
  std::vector<Terrain> terrain;     // Indexed by CellIndex.
  std::vector<PieceClass> classes;  // Ascending by the start_anchor of their first piece.
  std::vector<Goal> goals;          // Any one suffices. Empty: enumeration only.
  // Indexed by CellIndex, without those on the board's border. Empty if there are no others.
  std::vector<ThinWallSet> thin_walls{};
  bool can_carry = false;
  bool operator==(const Puzzle&) const = default;
};

// The anchors of all pieces, class by class, ascending within a class. The vector's lexicographic
// order is the order that defines the canonical solution.
using Position = std::vector<CellIndex>;

}  // namespace neroli
