#include "render/board_drawing.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "render/svg_document.h"

namespace neroli {
namespace {

constexpr int kPieceInset = 7;
constexpr std::string_view kGoalPieceColor = "#f0836f";
constexpr std::array<std::string_view, 8> kClassColors = {
    "#a9cbe8", "#f3d58b", "#b4d9ae", "#cfbfe6", "#9fd8d3", "#d9c7b0", "#d6dd9a", "#c3c9d4"};

std::string_view get_class_color(const Puzzle& puzzle, std::size_t class_index) {
  // If the goal names every class, as in a tile puzzle, one color would distinguish nothing.
  const bool is_goal_class = std::ranges::any_of(puzzle.goals, [&](const Goal& goal) {
    return 2 * goal.placements.size() <= puzzle.classes.size() &&
           std::ranges::count(goal.placements, class_index, &GoalPlacement::class_index) > 0;
  });
  return is_goal_class ? kGoalPieceColor : kClassColors[class_index % kClassColors.size()];
}

// Returns path data that covers `shape`: an inset rectangle for each 1x1, 1x2, 2x1 and 2x2 block.
std::string trace_shape(const std::vector<CellOffset>& shape) {
  const auto contains_cell = [&](int row, int column) {
    return std::ranges::binary_search(shape, CellOffset{row, column});
  };
  std::string path;
  for (const auto& [row, column] : shape) {
    for (const int height : {1, 2}) {
      for (const int width : {1, 2}) {
        const int last_row = row + height - 1;
        const int last_column = column + width - 1;
        if (!contains_cell(row, last_column) || !contains_cell(last_row, column) ||
            !contains_cell(last_row, last_column)) {
          continue;
        }
        path += fmt::format("M{0} {1}h{2}v{3}h-{2}z", column * kCellSize + kPieceInset,
                            row * kCellSize + kPieceInset, width * kCellSize - 2 * kPieceInset,
                            height * kCellSize - 2 * kPieceInset);
      }
    }
  }
  return path;
}

std::string draw_terrain(const Puzzle& puzzle) {
  std::string markup = R"(<g id="terrain" stroke="#ddd">)";
  for (int cell = 0; cell < puzzle.row_count * puzzle.column_count; ++cell) {
    const Terrain terrain = puzzle.terrain[cell];
    markup += fmt::format(R"(<rect x="{0}" y="{1}" width="{2}" height="{2}" fill="{3}"/>)",
                          cell % puzzle.column_count * kCellSize,
                          cell / puzzle.column_count * kCellSize, kCellSize,
                          terrain == Terrain::kWall   ? "#444"
                          : terrain == Terrain::kGate ? "url(#gate)"
                                                      : "#fafafa");
  }
  return markup +
         fmt::format(
             R"(<rect width="{}" height="{}" fill="none" stroke="#444" stroke-width="2"/></g>)",
             puzzle.column_count * kCellSize, puzzle.row_count * kCellSize);
}

// Returns arrowheads for a class that is restricted to an axis that its shape does not imply.
std::string draw_axis_marks(const Puzzle& puzzle, const PieceClass& piece_class) {
  const bool is_implied = puzzle.kind == PuzzleKind::kParking && piece_class.shape.size() > 1;
  if (is_implied || piece_class.moves_horizontally == piece_class.moves_vertically) return "";
  return fmt::format(R"svg(<path d="M-12 -3l-3 3l3 3M12 -3l3 3l-3 3" fill="none" stroke="#222" )svg"
                     R"svg(transform="translate({0} {0}) rotate({1})"/>)svg",
                     kCellSize / 2, piece_class.moves_horizontally ? 0 : 90);
}

struct DrawnPiece {
  std::string_view label;
  std::size_t class_index = 0;
  CellIndex anchor = 0;
  bool is_highlighted = false;
};

std::string draw_piece(const Puzzle& puzzle, const DrawnPiece& piece) {
  const int x = piece.anchor % puzzle.column_count * kCellSize;
  const int y = piece.anchor / puzzle.column_count * kCellSize;
  // The outline is the same shape with a wider stroke, under the body.
  return fmt::format(
      R"(<use href="#shape{0}" x="{1}" y="{2}" stroke="{3}" stroke-width="{4}"/>)"
      R"(<use href="#body{0}" x="{1}" y="{2}"/>)"
      R"(<text x="{5}" y="{6}" text-anchor="middle" font-size="{7}" font-weight="{8}">{9}</text>)",
      piece.class_index, x, y, piece.is_highlighted ? "#000" : "#777",
      piece.is_highlighted ? 14 : 9, x + kCellSize / 2, y + kCellSize / 2 + 5,
      piece.label.size() <= 2 ? 16 : 11, piece.is_highlighted ? "bold" : "normal",
      escape_xml(piece.label));
}

}  // namespace

std::string draw_definitions(const Puzzle& puzzle) {
  std::string markup =
      R"(<defs><pattern id="gate" width="8" height="8" patternUnits="userSpaceOnUse">)"
      R"(<path d="M0 8L8 0" stroke="#999"/></pattern>)" +
      draw_terrain(puzzle);
  for (std::size_t class_index = 0; class_index < puzzle.classes.size(); ++class_index) {
    markup += fmt::format(
        R"(<path id="shape{0}" d="{1}" stroke-linejoin="round"/>)"
        R"(<g id="body{0}"><use href="#shape{0}" fill="{2}" stroke="{2}" stroke-width="7"/>{3}</g>)",
        class_index, trace_shape(puzzle.classes[class_index].shape),
        get_class_color(puzzle, class_index), draw_axis_marks(puzzle, puzzle.classes[class_index]));
  }
  return markup + "</defs>\n";
}

std::string draw_position(const Puzzle& puzzle, const PieceAnchors& anchors,
                          std::string_view highlighted_label) {
  std::string markup = R"(<use href="#terrain"/>)";
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    const std::string& label = pieces[index].piece->label;
    markup += draw_piece(puzzle, {.label = label,
                                  .class_index = pieces[index].class_index,
                                  .anchor = anchors[index],
                                  .is_highlighted = label == highlighted_label});
  }
  return markup;
}

std::string draw_goal(const Puzzle& puzzle, const Goal& goal) {
  std::string markup = R"(<use href="#terrain"/>)";
  for (const GoalPlacement& placement : goal.placements) {
    if (placement.anchors.empty()) continue;
    // Any member of a class satisfies its placements, so only a sole member is named.
    const std::vector<Piece>& members = puzzle.classes[placement.class_index].pieces;
    const std::string label = members.size() == 1 ? members.front().label : "";
    markup += draw_piece(puzzle, {.label = label,
                                  .class_index = placement.class_index,
                                  .anchor = placement.anchors.front()});
  }
  for (const CellIndex cell : goal.empty_cells) {
    markup += fmt::format(R"(<path d="M{} {}m-7 -7l14 14m0 -14l-14 14" stroke="#777"/>)",
                          cell % puzzle.column_count * kCellSize + kCellSize / 2,
                          cell / puzzle.column_count * kCellSize + kCellSize / 2);
  }
  return markup;
}

}  // namespace neroli
