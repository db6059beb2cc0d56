#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "render/svg.h"
#include "render/svg_canvas.h"
#include "render/text_drawing.h"

namespace neroli {
namespace {

constexpr Box kPlot{.x = 120, .y = 20, .width = kSvgContentWidth - 160, .height = 320};
constexpr double kPlotBottom = kPlot.y + kPlot.height;

// Returns the smallest of 1, 2, 5, 10, 20, ... that divides [0, max_value] into at most
// `max_interval_count` intervals.
std::uint64_t choose_tick_step(std::uint64_t max_value, std::uint64_t max_interval_count) {
  for (std::uint64_t magnitude = 1;; magnitude *= 10) {
    for (const std::uint64_t factor : {1, 2, 5}) {
      if (max_value / (magnitude * factor) < max_interval_count) return magnitude * factor;
    }
  }
}

// Maps depths and counts to the plot's coordinates.
struct PlotScale {
  std::uint64_t depth_count = 0;
  std::uint64_t max_count = 0;

  [[nodiscard]] double get_bar_pitch() const {
    return kPlot.width / static_cast<double>(depth_count);
  }
  [[nodiscard]] double get_center(std::uint64_t depth) const {
    return kPlot.x + (static_cast<double>(depth) + 0.5) * get_bar_pitch();
  }
  [[nodiscard]] double get_height(std::uint64_t count) const {
    return kPlot.height * static_cast<double>(count) / static_cast<double>(max_count);
  }
};

void draw_axes(Canvas& canvas, const PlotScale& scale) {
  const std::uint64_t count_step = choose_tick_step(scale.max_count, 6);
  for (std::uint64_t tick = 0; tick <= scale.max_count / count_step; ++tick) {
    const double y = kPlotBottom - scale.get_height(tick * count_step);
    canvas.draw_path({{{kPlot.x, y}, {kPlot.x + kPlot.width, y}}}, {.stroke = 0xdddddd});
    draw_scaled_text(canvas, {kPlot.x - 6, y + 4},
                     fmt::format("{}", fmt::group_digits(tick * count_step)),
                     {.anchor = TextAnchor::kEnd}, kPlot.x);
  }
  const std::uint64_t depth_step = choose_tick_step(scale.depth_count - 1, 10);
  for (std::uint64_t depth = 0; depth < scale.depth_count; depth += depth_step) {
    canvas.draw_text({scale.get_center(depth), kPlotBottom + 18}, std::to_string(depth),
                     {.anchor = TextAnchor::kMiddle});
  }
  canvas.draw_text({kPlot.x + kPlot.width / 2, kPlotBottom + 40}, "Moves from the start",
                   {.anchor = TextAnchor::kMiddle});
}

void draw_bars(Canvas& canvas, const PlotScale& scale, const std::vector<std::uint64_t>& counts) {
  // Narrow bars touch, because gaps between them would cause moiré.
  const double width = scale.get_bar_pitch() * (scale.get_bar_pitch() >= 4 ? 0.85 : 1);
  std::vector<Polyline> bars;
  for (std::uint64_t depth = 0; depth < counts.size(); ++depth) {
    const double height = scale.get_height(counts[depth]);
    bars.push_back(
        trace_box({scale.get_center(depth) - width / 2, kPlotBottom - height, width, height}));
  }
  canvas.draw_path(bars, {.fill = 0x4a82b4});
}

void mark_optimal_depth(Canvas& canvas, const PlotScale& scale, std::uint64_t depth) {
  constexpr Color kMarkColor = 0xc0392b;
  const double x = scale.get_center(depth);
  canvas.draw_path({{{x, kPlot.y}, {x, kPlotBottom}}}, {.stroke = kMarkColor, .dash_length = 4});
  canvas.draw_text({x, kPlot.y - 6}, fmt::format("optimal: {}", depth),
                   {.color = kMarkColor, .anchor = TextAnchor::kMiddle});
}

}  // namespace

std::string render_histogram_svg(const Puzzle& puzzle, const PuzzleResult& result) {
  const std::vector<std::uint64_t>& counts = result.depth_histogram;
  if (counts.empty()) throw InputError("depth_histogram is empty");
  const PlotScale scale{counts.size(), std::max<std::uint64_t>(std::ranges::max(counts), 1)};
  const std::string subtitle = fmt::format("Positions at each depth: {} in total",
                                           fmt::group_digits(result.reachable_positions));
  SvgCanvas canvas({puzzle.name, subtitle}, kPlotBottom + 44);
  draw_axes(canvas, scale);
  draw_bars(canvas, scale, counts);
  if (result.optimal_moves) mark_optimal_depth(canvas, scale, *result.optimal_moves);
  return std::move(canvas).finish_document();
}

}  // namespace neroli
