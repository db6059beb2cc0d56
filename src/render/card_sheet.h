#pragma once

#include <cstddef>
#include <vector>

#include "render/booklet_options.h"
#include "render/canvas.h"

namespace neroli {

// A grid of cards, centered on the paper. Lengths are in points.
struct CardSheet {
  PaperSize paper;
  PaperSize card;  // After cutting.
  double bleed = 0;
  std::size_t column_count = 1;
  std::size_t row_count = 1;

  [[nodiscard]] std::size_t get_card_count() const { return column_count * row_count; }
  // Returns the area of all cards, with their bleed.
  [[nodiscard]] Box get_grid_box() const;
  // Returns the edges of a card after cutting. A back is where its front is after a flip of the
  // sheet on its long edge. Precondition: index < get_card_count().
  [[nodiscard]] Box get_trim_box(std::size_t index, bool is_back) const;
  // Returns the ends of each cut, outside get_grid_box().
  [[nodiscard]] std::vector<Polyline> trace_crop_marks() const;
};

// Returns the sheet with the most cards that leaves room for crop marks. Throws InputError if no
// card fits.
[[nodiscard]] CardSheet plan_card_sheet(PaperSize paper, PaperSize card, double bleed);

}  // namespace neroli
