#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "search/matrices/word_graph.h"

namespace neroli {

// A line is a row or a column. Its bits are divided into panels.
inline constexpr std::uint32_t kPanelBitCount = 512;
inline constexpr std::uint32_t kPanelWordCount = kPanelBitCount / 32;

// A matrix's rows times its columns are at most this. Most plans use half of it.
inline constexpr std::uint32_t kMaxMatrixArea = 1 << 23;
// With that area, these lines per side keep a matrix below 2^16 panels.
inline constexpr std::uint32_t kMaxMatrixLineCount = 28 << 10;

// A matrix's index is 4 * band, plus the parity bits of its sides. The matrices of one band
// exchange lines, so their records share a prefix: the band.
using BandIndex = std::uint32_t;
using MatrixIndex = std::uint32_t;
inline constexpr MatrixIndex kMatricesPerBand = 4;
constexpr MatrixIndex get_parity_bit(Side side) { return side == kPrefixSide ? 2 : 1; }
constexpr std::uint32_t get_side_parity(MatrixIndex matrix, Side side) {
  return matrix / get_parity_bit(side) % 2;
}

// Added to the MatrixIndex of a record whose positions exclusive moves have reached.
inline constexpr MatrixIndex kArrivalFlag = 1U << 31;

// One position.
struct MatrixBit {
  MatrixIndex matrix = 0;
  std::uint32_t address = 0;  // The index of its stored panel * kPanelBitCount, plus its bit there.
  auto operator<=>(const MatrixBit&) const = default;
};

// Panel indices from `first` up to `end`.
struct PanelRange {
  std::uint32_t first = 0;
  std::uint32_t end = 1 << 16;
};

// The shape of the matrices of one band. A matrix is held twice, as rows and then as columns. Each
// side has the first panel of every line, then the second panel of every line, and so on.
struct MatrixLayout {
  // Returns the pitch of a side that has `line_counts`.
  static std::uint16_t compute_pitch(const ByParity& line_counts) {
    return (std::max(line_counts[0], line_counts[1]) + 7) & ~7U;
  }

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
  [[nodiscard]] PanelRange get_range(Side side) const {
    return {get_panel_index(side, 0), get_end_index(side)};
  }
  // Returns the line of a panel of the stored side, and the other side's line of its first bit.
  [[nodiscard]] std::array<std::uint32_t, 2> locate_stored_panel(std::uint32_t index) const {
    index -= get_panel_index(stored_side, 0);
    return {index % pitches[stored_side], index / pitches[stored_side] * kPanelBitCount};
  }

  // By side: the lines of the larger parity, rounded up to a multiple of 8.
  std::array<std::uint16_t, 2> pitches{};
  Side stored_side = kPrefixSide;  // The records of a complete depth have its lines.
};

}  // namespace neroli
