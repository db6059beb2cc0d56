#pragma once

#include <array>
#include <cstdint>

#include "search/matrices/word_graph.h"

namespace neroli {

// A line is a row or a column. Its bits are divided into panels.
inline constexpr std::uint32_t kPanelBitCount = 512;
inline constexpr std::uint32_t kPanelWordCount = kPanelBitCount / 32;
inline constexpr std::uint8_t kMaxBandShift = 24;
inline constexpr std::uint32_t kMaxBlockColumnCount = 1U << 20;

// A matrix's index is its block's first one, plus 4 * band, plus the parity bits of its sides. The
// matrices of one band exchange lines, so their records share a prefix: the index / 4.
using MatrixIndex = std::uint32_t;
inline constexpr MatrixIndex kMatricesPerBand = 4;
constexpr MatrixIndex get_parity_bit(Side side) { return side == kPrefixSide ? 2 : 1; }
constexpr std::uint32_t get_side_parity(MatrixIndex matrix, Side side) {
  return matrix / get_parity_bit(side) % 2;
}

// One position.
struct MatrixBit {
  MatrixIndex matrix = 0;
  std::uint32_t address = 0;  // The index of its row's panel * kPanelBitCount, plus its bit there.
  auto operator<=>(const MatrixBit&) const = default;
};

// The shape of the matrices of one block. The columns of a large block are divided into bands,
// whose matrices fit in the cache. A matrix is held twice, as rows and then as columns. Each side
// has the first panel of every line, then the second panel of every line, and so on.
struct MatrixLayout {
  MatrixLayout() = default;
  // Returns true if such a block can be divided into matrices of at most 2^16 panels.
  static bool can_hold(std::uint32_t row_count, std::uint32_t column_count);
  // Precondition: the counts are positive, and can_hold them.
  // A block of more than `max_panel_count` panels gets bands.
  MatrixLayout(std::uint32_t row_count, std::uint32_t column_count, std::uint32_t max_panel_count);

  [[nodiscard]] bool has_bands() const { return band_shift < kMaxBandShift; }
  [[nodiscard]] std::uint32_t get_band_size() const { return 1U << band_shift; }
  // Returns the panels of one line.
  [[nodiscard]] std::uint32_t count_panels(Side side) const {
    return (pitches[get_other_side(side)] + kPanelBitCount - 1) / kPanelBitCount;
  }
  // Returns the index of a panel of line 0.
  [[nodiscard]] std::uint32_t get_panel_index(Side side, std::uint32_t panel) const {
    return (side == kPrefixSide ? 0 : pitches[kPrefixSide] * count_panels(kPrefixSide)) +
           (panel * pitches[side]);
  }
  [[nodiscard]] std::uint32_t get_end_index(Side side) const {
    return get_panel_index(side, count_panels(side));
  }

  std::array<std::uint16_t, 2>
      pitches{};  // By side: the lines of a band, rounded up to a multiple of 8.
  std::uint8_t band_shift = kMaxBandShift;
};

}  // namespace neroli
