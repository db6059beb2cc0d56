#include "render/panels.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <map>

#include "puzzle/labeled_moves.h"
#include "puzzle/solution.h"
#include "render/board_drawing.h"
#include "render/text_drawing.h"

namespace neroli {
namespace {

constexpr double kMaxScaledCaptionSize = 12;
// Lengths before scaling.
constexpr double kCaptionSize = 23;
constexpr double kCaptionHeight = 24;
constexpr int kMinPanelColumnCount = 3;  // Leaves room for the caption.

double get_caption_width(const Puzzle& puzzle) {
  return std::max(puzzle.column_count, kMinPanelColumnCount) * kCellSize;
}

void draw_panel_board(const BoardDrawing& drawing, const Panel& panel) {
  if (const auto* anchors = std::get_if<PieceAnchors>(&panel.board)) {
    drawing.draw_position(*anchors);
    if (panel.next_move) {
      drawing.draw_move_arrow(*anchors, *panel.next_move);
    } else {
      drawing.draw_target_destination();
    }
  } else if (const auto* goal = std::get_if<Goal>(&panel.board)) {
    drawing.draw_goal(*goal);
  } else if (const auto* stops = std::get_if<StopCells>(&panel.board)) {
    drawing.draw_stops(stops->class_index);
  } else {
    drawing.draw_allowed_cells(std::get<AllowedCells>(panel.board).class_index);
  }
}

// Appends a Board for each distinct `mask` of the classes, captioned with all labels that have it.
template <typename Board>
void append_mask_panels(const Puzzle& puzzle, const std::vector<std::size_t>& class_indices,
                        std::vector<bool> PieceClass::* mask, std::string_view title,
                        std::vector<Panel>& panels) {
  std::map<std::vector<bool>, std::size_t> panel_indices;
  for (const std::size_t class_index : class_indices) {
    const PieceClass& piece_class = puzzle.classes[class_index];
    const auto [entry, is_new] = panel_indices.try_emplace(piece_class.*mask, panels.size());
    if (is_new) panels.push_back({std::string(title), Board{class_index}});
    std::string& caption = panels[entry->second].caption;
    for (const Piece& piece : piece_class.pieces)
      caption += (caption == title ? " " : ", ") + piece.label;
  }
}

std::vector<Panel> list_rule_panels(const Puzzle& puzzle) {
  std::vector<Panel> panels;
  append_mask_panels<AllowedCells>(puzzle, list_masked_classes(puzzle),
                                   &PieceClass::is_cell_allowed, "Open to", panels);
  append_mask_panels<StopCells>(puzzle, list_classes_with_stops(puzzle), &PieceClass::is_stop,
                                "Stops of", panels);
  return panels;
}

}  // namespace

std::vector<Panel> list_start_panels(const Puzzle& puzzle, bool includes_goals) {
  std::vector<Panel> panels = {{"Start", get_start_position(puzzle)}};
  const std::size_t goal_count = includes_goals ? puzzle.goals.size() : 0;
  for (std::size_t index = 0; index < goal_count; ++index) {
    panels.push_back(
        {goal_count == 1 ? "Goal" : fmt::format("Goal {} of {}", index + 1, goal_count),
         puzzle.goals[index]});
  }
  std::ranges::move(list_rule_panels(puzzle), std::back_inserter(panels));
  return panels;
}

std::size_t count_start_panels(const Puzzle& puzzle) {
  return 1 + puzzle.goals.size() + list_rule_panels(puzzle).size();
}

std::vector<Panel> list_solution_panels(const Puzzle& puzzle, std::span<const Move> solution) {
  std::vector<PieceAnchors> positions = replay_moves(puzzle, solution);
  std::vector<Panel> panels;
  panels.reserve(positions.size());
  for (std::size_t index = 0; index < solution.size(); ++index) {
    panels.push_back({fmt::format("{}. {}", index + 1, format_card_move(puzzle, solution[index])),
                      std::move(positions[index]), solution[index]});
  }
  panels.push_back({"Solved", std::move(positions.back())});
  return panels;
}

double PanelLayout::get_width() const { return static_cast<double>(column_count) * panel_width; }

double PanelLayout::get_height(std::size_t panel_count) const {
  const std::size_t row_count = (panel_count + column_count - 1) / column_count;
  return static_cast<double>(row_count) * panel_height;
}

PanelLayout plan_panel_layout(const Puzzle& puzzle, std::size_t panel_count,
                              const PanelConstraints& constraints) {
  const double width = get_caption_width(puzzle) + 2 * kBoardMargin;
  const double caption_height = constraints.has_captions ? kCaptionHeight : 0;
  const double height = puzzle.row_count * kCellSize + caption_height + 2 * kBoardMargin;
  const double min_scale = constraints.min_cell_size / kCellSize;
  PanelLayout best{.scale = 0};
  for (std::size_t column_count = 1; column_count <= panel_count; ++column_count) {
    const double width_scale = constraints.width / (static_cast<double>(column_count) * width);
    const PanelLayout unscaled{.panel_height = height, .column_count = column_count};
    const double height_scale = constraints.height / unscaled.get_height(panel_count);
    const double scale = std::min(
        {width_scale, std::max(height_scale, min_scale), constraints.max_cell_size / kCellSize});
    if (scale >= best.scale) best = {scale, scale * width, scale * height, column_count};
  }
  best.has_captions = constraints.has_captions;
  return best;
}

void draw_panels(Canvas& canvas, const Puzzle& puzzle, std::span<const Panel> panels,
                 const PanelLayout& layout, Point origin, const PieceColors& piece_colors) {
  const BoardDrawing drawing(canvas, puzzle, piece_colors);
  const double caption_height = layout.has_captions ? kCaptionHeight : 0;
  const Point first_board{origin.x + layout.scale * kBoardMargin,
                          origin.y + layout.scale * (caption_height + kBoardMargin)};
  for (std::size_t index = 0; index < panels.size(); ++index) {
    const std::size_t row = index / layout.column_count;
    const std::size_t column = index % layout.column_count;
    canvas.push_transform({first_board.x + static_cast<double>(column) * layout.panel_width,
                           first_board.y + static_cast<double>(row) * layout.panel_height},
                          layout.scale);
    if (layout.has_captions) {
      draw_scaled_text(canvas, {0, -kBoardMargin}, panels[index].caption,
                       {.size = std::min(kCaptionSize, kMaxScaledCaptionSize / layout.scale)},
                       get_caption_width(puzzle));
    }
    draw_panel_board(drawing, panels[index]);
    canvas.pop_transform();
  }
}

}  // namespace neroli
