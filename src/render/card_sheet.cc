#include "render/card_sheet.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace neroli {
namespace {

constexpr double kCropMarkGap = 1 * kPointsPerMillimeter;
constexpr double kCropMarkMargin = 7 * kPointsPerMillimeter;

// Returns the distance from the grid's edge to the first cut of the column or row `index`.
double get_trim_offset(std::size_t index, double card_side, double bleed) {
  return bleed + static_cast<double>(index) * (card_side + 2 * bleed);
}

}  // namespace

Box CardSheet::get_grid_box() const {
  const double width = static_cast<double>(column_count) * (card.width + 2 * bleed);
  const double height = static_cast<double>(row_count) * (card.height + 2 * bleed);
  return {(paper.width - width) / 2, (paper.height - height) / 2, width, height};
}

Box CardSheet::get_trim_box(std::size_t index, bool is_back) const {
  const std::size_t row = index / column_count;
  const std::size_t column =
      is_back ? column_count - 1 - (index % column_count) : index % column_count;
  const Box grid = get_grid_box();
  return {grid.x + get_trim_offset(column, card.width, bleed),
          grid.y + get_trim_offset(row, card.height, bleed), card.width, card.height};
}

std::vector<Polyline> CardSheet::trace_crop_marks() const {
  const Box grid = get_grid_box();
  const double right = grid.x + grid.width;
  const double bottom = grid.y + grid.height;
  std::vector<Polyline> marks;
  for (std::size_t column = 0; column < column_count; ++column) {
    const double left = grid.x + get_trim_offset(column, card.width, bleed);
    for (const double x : {left, left + card.width}) {
      marks.push_back({{x, grid.y - kCropMarkMargin}, {x, grid.y - kCropMarkGap}});
      marks.push_back({{x, bottom + kCropMarkGap}, {x, bottom + kCropMarkMargin}});
    }
  }
  for (std::size_t row = 0; row < row_count; ++row) {
    const double top = grid.y + get_trim_offset(row, card.height, bleed);
    for (const double y : {top, top + card.height}) {
      marks.push_back({{grid.x - kCropMarkMargin, y}, {grid.x - kCropMarkGap, y}});
      marks.push_back({{right + kCropMarkGap, y}, {right + kCropMarkMargin, y}});
    }
  }
  return marks;
}

CardSheet plan_card_sheet(PaperSize paper, PaperSize card, double bleed) {
  const PaperSize max_card{paper.width - 2 * (kCropMarkMargin + bleed),
                           paper.height - 2 * (kCropMarkMargin + bleed)};
  if (card.width > max_card.width || card.height > max_card.height) {
    throw InputError(
        fmt::format("with its bleed and crop marks, a card on this paper has at most {}x{} mm",
                    static_cast<int>(max_card.width / kPointsPerMillimeter),
                    static_cast<int>(max_card.height / kPointsPerMillimeter)));
  }
  const auto count_cards = [bleed](double side, double max_side) {
    return 1 + static_cast<std::size_t>((max_side - side) / (side + 2 * bleed));
  };
  return {paper, card, bleed, count_cards(card.width, max_card.width),
          count_cards(card.height, max_card.height)};
}

}  // namespace neroli
