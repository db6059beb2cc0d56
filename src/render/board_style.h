#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "puzzle/definition.h"
#include "puzzle/puzzle.h"
#include "render/canvas.h"

// The decisions about a board's appearance that images, booklets and the page share.
namespace neroli {

// The bounding box of a shape, in cells.
struct ShapeExtent {
  int row_count = 0;
  int column_count = 0;
  int uncovered_cell_count = 0;  // 0 for a rectangle.
};

[[nodiscard]] ShapeExtent measure_shape_extent(const std::vector<CellOffset>& shape);

// By label. A piece without an entry has the color of its class.
using PieceColors = std::map<std::string, Color>;

// Returns the indices of the classes that the goals name.
[[nodiscard]] std::set<std::size_t> collect_named_classes(const Puzzle& puzzle);

// Returns the index of the only class that the goals name, if there is exactly one.
[[nodiscard]] std::optional<std::size_t> find_target_class(const Puzzle& puzzle);

// Returns the indices of the classes whose `allowed` mask closes a cell that would be open to them.
[[nodiscard]] std::vector<std::size_t> list_masked_classes(const Puzzle& puzzle);

[[nodiscard]] std::vector<std::size_t> list_classes_with_stops(const Puzzle& puzzle);

// Returns the color of each class. That of find_target_class is red. The others are
// colored by shape, so that a kind of piece has the same color in every puzzle of a pack.
[[nodiscard]] std::vector<Color> choose_class_colors(const Puzzle& puzzle);

// True if the puzzle's one goal is to bring one piece to its destination.
[[nodiscard]] bool has_single_placement_goal(const Puzzle& puzzle);

// An opening in the frame, at the side `edge` of `cell`.
struct BoardExit {
  CellIndex cell = 0;
  Edge edge = Edge::kRight;
  bool operator==(const BoardExit&) const = default;
};

// Returns where the target of a parking puzzle touches the frame with its front in the goal.
// A target that fills its lane has no exit: both edges give the same canonical puzzle.
[[nodiscard]] std::vector<BoardExit> find_board_exits(const Puzzle& puzzle);

}  // namespace neroli
