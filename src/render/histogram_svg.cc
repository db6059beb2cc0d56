#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "render/svg.h"
#include "render/svg_document.h"

namespace neroli {
namespace {

constexpr int kPlotLeft = 110;
constexpr int kPlotTop = 20;
constexpr int kPlotWidth = 720;
constexpr int kPlotHeight = 320;
constexpr int kPlotBottom = kPlotTop + kPlotHeight;

// Returns the smallest of 1, 2, 5, 10, 20, ... that divides [0, max_value] into at most
// `max_interval_count` intervals.
std::uint64_t choose_tick_step(std::uint64_t max_value, std::uint64_t max_interval_count) {
  for (std::uint64_t magnitude = 1;; magnitude *= 10) {
    for (const std::uint64_t factor : {1, 2, 5}) {
      if (max_value / (magnitude * factor) < max_interval_count) return magnitude * factor;
    }
  }
}

}  // namespace

std::string render_histogram_svg(const Puzzle& puzzle, const PuzzleResult& result) {
  const std::vector<std::uint64_t>& histogram = result.depth_histogram;
  if (histogram.empty()) throw InputError("depth_histogram is empty");
  const std::uint64_t max_count = std::max<std::uint64_t>(std::ranges::max(histogram), 1);
  const double bar_width = kPlotWidth / static_cast<double>(histogram.size());
  const auto get_height = [&](std::uint64_t count) {
    return kPlotHeight * static_cast<double>(count) / static_cast<double>(max_count);
  };
  const auto get_center = [&](std::uint64_t depth) {
    return kPlotLeft + (static_cast<double>(depth) + 0.5) * bar_width;
  };

  std::string content;
  const std::uint64_t count_step = choose_tick_step(max_count, 6);
  for (std::uint64_t tick = 0; tick <= max_count / count_step; ++tick) {
    content +=
        fmt::format(R"(<path d="M{0} {1:.1f}h{2}" stroke="#ddd"/>)"
                    R"(<text x="{0}" y="{1:.1f}" dx="-6" dy="4" text-anchor="end">{3}</text>)"
                    "\n",
                    kPlotLeft, kPlotBottom - get_height(tick * count_step), kPlotWidth,
                    fmt::group_digits(tick * count_step));
  }
  const std::uint64_t depth_step = choose_tick_step(histogram.size() - 1, 12);
  for (std::uint64_t depth = 0; depth < histogram.size(); depth += depth_step) {
    content += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{}</text>)"
                           "\n",
                           get_center(depth), kPlotBottom + 18, depth);
  }

  // Narrow bars touch, because gaps between them would cause moiré.
  const double drawn_width = bar_width >= 4 ? 0.85 * bar_width : bar_width;
  content += R"(<path fill="#4a82b4" d=")";
  for (std::uint64_t depth = 0; depth < histogram.size(); ++depth) {
    content +=
        fmt::format("M{0:.3f} {1}v-{2:.1f}h{3:.3f}v{2:.1f}z", get_center(depth) - drawn_width / 2,
                    kPlotBottom, get_height(histogram[depth]), drawn_width);
  }
  content += "\"/>\n";

  if (result.optimal_moves) {
    content += fmt::format(
        R"(<path d="M{0:.1f} {1}v{2}" stroke="#c0392b" stroke-dasharray="4 3"/>)"
        R"(<text x="{0:.1f}" y="{1}" dy="-6" text-anchor="middle" fill="#c0392b">optimal: {3}</text>)"
        "\n",
        get_center(*result.optimal_moves), kPlotTop, kPlotHeight, *result.optimal_moves);
  }
  content += fmt::format(R"(<text x="{}" y="{}" text-anchor="middle">Moves from the start</text>)"
                         "\n",
                         kPlotLeft + kPlotWidth / 2, kPlotBottom + 40);
  return serialize_svg_page({.title = puzzle.name,
                             .subtitle = fmt::format("Positions at each depth: {} in total",
                                                     fmt::group_digits(result.reachable_positions)),
                             .content_width = kPlotLeft + kPlotWidth + 30,
                             .content_height = kPlotBottom + 44,
                             .content = content});
}

}  // namespace neroli
