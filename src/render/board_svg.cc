#include <fmt/core.h>

#include "base/errors.h"
#include "render/panels.h"
#include "render/svg.h"
#include "render/svg_canvas.h"
#include "render/text_drawing.h"

namespace neroli {
namespace {

constexpr PanelConstraints kSheetConstraints{.width = kSvgContentWidth,
                                             .height = kSvgPageContentHeight,
                                             .min_cell_size = 10,
                                             .max_cell_size = 36};
constexpr std::size_t kMaxSheetMegabytes = 150;

std::string render_sheet(const Puzzle& puzzle, const std::string& subtitle,
                         const std::vector<Panel>& panels) {
  const PanelLayout layout = plan_panel_layout(puzzle, panels.size(), kSheetConstraints);
  SvgCanvas canvas({puzzle.name, subtitle}, layout.get_height(panels.size()));
  draw_panels(canvas, puzzle, panels, layout, {});
  return std::move(canvas).finish_document();
}

void check_sheet_size(const Puzzle& puzzle, std::size_t count, std::string_view unit) {
  const std::size_t megabytes = estimate_solution_svg_bytes(puzzle, count) / 1'000'000;
  if (megabytes <= kMaxSheetMegabytes) return;
  throw InputError(fmt::format("a sheet of {} {} would take about {} MB; the limit is {} MB", count,
                               unit, megabytes, kMaxSheetMegabytes));
}

}  // namespace

std::string render_start_svg(const Puzzle& puzzle) {
  check_sheet_size(puzzle, count_start_panels(puzzle) - 1, "goals and masks");
  return render_sheet(puzzle, fmt::format("{} × {} cells", puzzle.row_count, puzzle.column_count),
                      list_start_panels(puzzle, /*includes_goals=*/true));
}

std::size_t estimate_solution_svg_bytes(const Puzzle& puzzle, std::size_t move_count) {
  SvgCanvas canvas({}, 0);
  const std::size_t heading_bytes = canvas.get_byte_count();
  const Panel start{"Start", get_start_position(puzzle)};
  draw_panels(canvas, puzzle, {&start, 1}, {}, {});
  constexpr std::size_t kArrowBytes = 200;
  constexpr std::size_t kGroupOutlineBytesPerCell = 35;
  const bool has_groups = puzzle.can_carry || puzzle.metric == Metric::kPush;
  const std::size_t move_bytes =
      kArrowBytes + (has_groups ? kGroupOutlineBytesPerCell * puzzle.terrain.size() : 0);
  return heading_bytes + (move_count + 1) * (canvas.get_byte_count() - heading_bytes + move_bytes);
}

std::string render_solution_svg(const Puzzle& puzzle, const std::vector<Move>& solution) {
  check_sheet_size(puzzle, solution.size(), "moves");
  return render_sheet(puzzle,
                      fmt::format("Solution in {}. Each arrow shows the move to make.",
                                  format_move_quantity(solution.size())),
                      list_solution_panels(puzzle, solution));
}

}  // namespace neroli
