#pragma once

#include <span>
#include <vector>

#include "puzzle/position.h"
#include "puzzle/puzzle.h"
#include "render/board_style.h"
#include "render/canvas.h"

namespace neroli {

inline constexpr double kCellSize = 40;
// The frame and the exits extend this far beyond the cells.
inline constexpr double kBoardMargin = 15;

// Draws the boards of one puzzle. The top left corner of the first cell is the origin.
// `canvas` and `puzzle` must outlive the object.
class BoardDrawing {
 public:
  BoardDrawing(Canvas& canvas, const Puzzle& puzzle, PieceColors piece_colors);

  void draw_position(const PieceAnchors& anchors) const;

  // Outlines the goal, if has_single_placement_goal and no exit shows it.
  void draw_target_destination() const;

  // Draws an arrow along `move`, and an outline around a group. Precondition: `move` is legal from
  // `anchors`.
  void draw_move_arrow(const PieceAnchors& anchors, const Move& move) const;

  // Draws each placement of `goal` on its first anchor with outlines on the others, and a cross on
  // each cell that must be empty.
  void draw_goal(const Goal& goal) const;

  // Fills the cells that the class may cover with its color, and crosses out the others.
  void draw_allowed_cells(std::size_t class_index) const;

  // Draws a dot on each cell where the first cell of a piece of the class can stop.
  // Precondition: the class has stops.
  void draw_stops(std::size_t class_index) const;

 private:
  [[nodiscard]] Color get_piece_color(std::size_t class_index, const std::string& label) const;
  void draw_crosses(const std::vector<CellIndex>& cells) const;
  [[nodiscard]] Point get_cell_center(CellIndex cell) const;
  void draw_terrain() const;
  void draw_thin_walls() const;
  void draw_exit(const BoardExit& exit) const;
  // Draws one piece with the labels of all `pieces`, and the color of the first.
  void draw_piece(std::size_t class_index, std::span<const Piece> pieces, CellIndex anchor) const;
  void draw_destination(const PieceClass& piece_class, CellIndex anchor) const;

  Canvas& canvas_;
  const Puzzle& puzzle_;
  std::vector<PieceView> pieces_;
  std::vector<Color> class_colors_;
  PieceColors piece_colors_;
  std::vector<BoardExit> exits_;
};

}  // namespace neroli
