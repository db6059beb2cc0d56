#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "puzzle/position.h"
#include "puzzle/solution.h"
#include "render/board_drawing.h"
#include "render/svg.h"
#include "render/svg_document.h"

namespace neroli {
namespace {

constexpr int kCaptionHeight = 24;
constexpr int kPanelGap = 24;
constexpr int kMaxSheetWidth = 1300;
// Bounds a document to about 100 MB.
constexpr std::size_t kMaxDrawnPieceCount = 500'000;

struct Panel {
  std::string caption;  // Plain text.
  std::string board;    // Markup.
};

// Arranges `panels` in rows.
std::string render_sheet(const Puzzle& puzzle, const std::string& subtitle,
                         const std::vector<Panel>& panels) {
  const int panel_width = std::max(puzzle.column_count, 3) * kCellSize + kPanelGap;
  const int panel_height = puzzle.row_count * kCellSize + kCaptionHeight + kPanelGap;
  const int panel_count = static_cast<int>(panels.size());
  const int column_count = std::clamp(kMaxSheetWidth / panel_width, 1, panel_count);
  const int row_count = (panel_count + column_count - 1) / column_count;

  SvgPage page{.title = puzzle.name,
               .subtitle = subtitle,
               .content_width = column_count * panel_width - kPanelGap,
               .content_height = row_count * panel_height - kPanelGap,
               .content = draw_definitions(puzzle)};
  for (int index = 0; index < panel_count; ++index) {
    page.content += fmt::format(
        R"svg(<g transform="translate({} {})"><text y="-8" font-size="15">{}</text>{}</g>)svg"
        "\n",
        index % column_count * panel_width, index / column_count * panel_height + kCaptionHeight,
        escape_xml(panels[index].caption), panels[index].board);
  }
  return serialize_svg_page(page);
}

}  // namespace

std::string render_start_svg(const Puzzle& puzzle) {
  std::vector<Panel> panels = {{"Start", draw_position(puzzle, get_start_position(puzzle))}};
  if (!puzzle.goals.empty()) {
    panels.push_back(
        {puzzle.goals.size() == 1 ? "Goal" : fmt::format("Goal 1 of {}", puzzle.goals.size()),
         draw_goal(puzzle, puzzle.goals.front())});
  }
  return render_sheet(puzzle, fmt::format("{} × {} cells", puzzle.row_count, puzzle.column_count),
                      panels);
}

std::string render_solution_svg(const Puzzle& puzzle, const std::vector<Move>& solution) {
  const std::size_t piece_count = list_pieces(puzzle).size();
  if (solution.size() * piece_count > kMaxDrawnPieceCount) {
    throw InputError(
        fmt::format("a sheet of {} moves with {} pieces exceeds the limit of {} drawn pieces",
                    solution.size(), piece_count, kMaxDrawnPieceCount));
  }
  const std::vector<PieceAnchors> positions = replay_moves(puzzle, solution);
  std::vector<Panel> panels = {{"Start", draw_position(puzzle, positions.front())}};
  for (std::size_t move_number = 1; move_number <= solution.size(); ++move_number) {
    const Move& move = solution[move_number - 1];
    panels.push_back({fmt::format("{}. {}", move_number, format_card_move(move)),
                      draw_position(puzzle, positions[move_number], move.piece)});
  }
  return render_sheet(
      puzzle,
      fmt::format("Solution in {} move{}. The piece that has just moved is outlined.",
                  solution.size(), solution.size() == 1 ? "" : "s"),
      panels);
}

}  // namespace neroli
