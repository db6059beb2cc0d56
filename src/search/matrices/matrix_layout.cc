#include "search/matrices/matrix_layout.h"

#include <algorithm>
#include <bit>

namespace neroli {

bool MatrixLayout::can_hold(std::uint32_t row_count, std::uint32_t column_count) {
  const std::uint64_t column_panel_count =
      std::uint64_t{std::min(column_count + 7, kPanelBitCount)} *
      (((row_count + 7) / kPanelBitCount) + 1);
  return column_count < kMaxBlockColumnCount && column_panel_count + row_count + 8 < 1U << 16;
}

MatrixLayout::MatrixLayout(std::uint32_t row_count, std::uint32_t column_count,
                           std::uint32_t max_panel_count) {
  const auto round_up = [](std::uint32_t line_count) {
    return static_cast<std::uint16_t>((line_count + 7) & ~7U);
  };
  pitches = {round_up(row_count), round_up(std::min(column_count, 1U << 15))};
  if (column_count <= kPanelBitCount || get_end_index(kSuffixSide) <= max_panel_count) return;
  const std::uint32_t panel_count =
      std::max(max_panel_count / 4 / std::max(row_count, kPanelBitCount), 1U);
  band_shift = std::bit_width(panel_count * kPanelBitCount) - 1;
  pitches[kSuffixSide] = get_band_size();
}

}  // namespace neroli
