#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "search/matrices/matrix_plan.h"

namespace neroli {

// An offset into BlockTables::words.
using TableOffset = std::uint32_t;

// What one vector instruction of the processor reads and writes. It shapes the tables, which stay
// on their node, and changes no result.
struct VectorShape {
  std::uint32_t lane_count = 0;  // Of 32 bits.
  bool has_two_sources = false;
};

inline constexpr std::uint32_t kMaxCrossingsPerProduct = 256;

// Some of the lane_count lines from `first_line` on, which one crossing of a product moves.
struct LineWindow {
  std::uint16_t first_line = 0;
  std::uint16_t line_bits = 0;
  std::uint32_t crossing = 0;  // Its product * kMaxCrossingsPerProduct, plus its index there.
};

// Fills lane_count words of a line of another matrix, from one or two vectors of a source line. Its
// layers follow it. A layer has one word per target word, which copies one bit field:
//
//   bits 0-9    the source of the target word's bit 0, modulo the size of the sources
//   bits 16-20  the low bits of the target word that are not in the field
//   bits 24-28  the same for the high bits
struct BitShuffle {
  std::array<std::uint32_t, 2>
      source_offsets{};             // In words from the start of the matrix, for line 0.
  std::uint32_t target_offset = 0;  // The same.
  std::uint32_t layer_count = 0;
};

// A move across the cut, or between bands, maps some rows and some columns, both in order, into one
// other matrix. Its product picks the lines of one side, and shuffles their bits by the other
// side's map.
struct Product {
  MatrixIndex target_matrix = 0;  // Of the source matrix with even rows and columns.
  TableOffset shuffles = 0;       // From BlockTables::shuffles.
  std::uint32_t shuffle_count = 0;
};

// The products of one band that pick the lines of one side.
struct ProductSet {
  std::uint32_t product_count = 0;
  ByParity products{};  // By the parity of the other side.
  // By the parity of the picked side. They are ascending by crossing.
  ByParity windows{};
  ByParity window_counts{};
  ByParity target_lines{};  // 16 bits for each line of each window.
};

// The moves of one band. Immutable.
struct BlockTables {
  template <typename Value>
  [[nodiscard]] const Value* get_array(TableOffset offset) const {
    return reinterpret_cast<const Value*>(words.data() + offset);
  }

  MatrixLayout layout;
  std::array<ByParity, 2>
      line_counts{};  // By side. The lines of a record are checked against them.
  // By side and parity: an offset per line and one more, in 16-bit units, to the lines that one
  // move inside that side leads to. Moves into other bands are products instead.
  std::array<ByParity, 2> neighbors{};
  // By side and parity, a byte per line: this many of its first neighbors are direct. A direct move
  // sweeps only the cells of its two ends.
  std::array<ByParity, 2> direct_counts{};
  std::uint32_t max_neighbor_count = 0;
  TableOffset product_sets = 0;  // By side.
  // By matrix index modulo 4, if the band has a goal position: for each row, the offset of
  // the bitmap of its goal columns.
  std::array<TableOffset, kMatricesPerBand> goal_masks{};
  TableOffset shuffles = 0;  // They come last, because a visit can skip most of them.
  // A whole panel can be read at any offset.
  std::vector<std::uint32_t> words;
};

}  // namespace neroli
