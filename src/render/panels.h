#pragma once

#include <span>
#include <string>
#include <variant>
#include <vector>

#include "puzzle/position.h"
#include "puzzle/puzzle.h"
#include "render/board_style.h"
#include "render/canvas.h"

// Captioned boards, arranged in rows.
namespace neroli {

// The cells that the pieces of a class may cover.
struct AllowedCells {
  std::size_t class_index = 0;
};

// The cells on which the first cell of a piece of a class may stop.
struct StopCells {
  std::size_t class_index = 0;
};

struct Panel {
  std::string caption;
  std::variant<PieceAnchors, Goal, AllowedCells, StopCells> board;
  std::optional<Move> next_move{};  // Only with PieceAnchors.
};

// Returns the start, either every goal or none, and each distinct mask of `allowed` and `stops`.
[[nodiscard]] std::vector<Panel> list_start_panels(const Puzzle& puzzle, bool includes_goals);
// With the goals.
[[nodiscard]] std::size_t count_start_panels(const Puzzle& puzzle);

// Returns each move with the position before it, and then the last position.
// Throws InputError if a move is illegal.
[[nodiscard]] std::vector<Panel> list_solution_panels(const Puzzle& puzzle,
                                                      std::span<const Move> solution);

// Lengths are in the units of the canvas.
struct PanelLayout {
  double scale = 1;
  double panel_width = 0;
  double panel_height = 0;
  std::size_t column_count = 1;
  bool has_captions = true;

  [[nodiscard]] double get_width() const;
  [[nodiscard]] double get_height(std::size_t panel_count) const;
};

struct PanelConstraints {
  double width = 0;   // Never exceeded.
  double height = 0;  // Exceeded only to keep min_cell_size.
  double min_cell_size = 0;
  double max_cell_size = 0;
  bool has_captions = true;
};

// Returns the layout with the largest cells that meets `constraints`. Precondition: panel_count >
// 0.
[[nodiscard]] PanelLayout plan_panel_layout(const Puzzle& puzzle, std::size_t panel_count,
                                            const PanelConstraints& constraints);

// `origin` is the top left corner of the first panel.
void draw_panels(Canvas& canvas, const Puzzle& puzzle, std::span<const Panel> panels,
                 const PanelLayout& layout, Point origin, const PieceColors& piece_colors = {});

}  // namespace neroli
