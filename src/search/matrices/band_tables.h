#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "search/matrices/matrix_plan.h"
#include "search/matrices/neighbor_lists.h"
#include "search/matrices/word_pool.h"

namespace neroli {

// An offset into BandTables::words.
using TableOffset = std::uint32_t;

// What one vector instruction of the processor reads and writes. It shapes the tables, which stay
// on their node, and changes no result.
struct VectorShape {
  std::uint32_t lane_count = 0;  // Of 32 bits.
  bool has_two_sources = false;
};

// Maps some of the lane_count lines from `first_line` on, in order, to some of those from
// `first_target` on. A crossing has at least one window, which can be empty.
struct LineWindow {
  std::uint16_t first_line : 15 = 0;
  std::uint16_t starts_crossing : 1 = 0;
  std::uint16_t line_bits = 0;
  std::uint16_t first_target : 15 = 0;
  std::uint16_t starts_product : 1 = 0;
  std::uint16_t target_bits = 0;
};
static_assert(sizeof(LineWindow) == 8 && kMaxMatrixLineCount <= 1 << 15);
// The distance at which a loop over windows prefetches.
inline constexpr std::uint32_t kPrefetchedWindowCount = 96;

// Fills lane_count words of a line of another matrix, from one or two vectors of a source line. Its
// layers follow it. A layer copies at most one bit field into each target word. It is a word with a
// bit for each of those, and a word per field that is XORed with kEmptyField:
//
//   bits 0-9    the source of the target word's bit 0, modulo the size of the sources
//   bits 16-20  the low bits of the target word that are not in the field
//   bits 24-28  the same for the high bits
struct BitShuffle {
  // In words from the start of the matrix, for line 0.
  std::array<std::uint32_t, 2> source_offsets{};
  std::uint16_t target_word = 0;  // In its line.
  std::uint16_t layer_count = 0;
};
inline constexpr std::uint32_t kEmptyField = (16 << 16) + (16 << 24);
// A target word has at most one field per bit.
inline constexpr std::size_t kMaxLayerCount = 32;

// A crossing, which is a move across the cut or between bands, maps some rows and some columns,
// both in order, into one other matrix. A product picks the lines of one side for some crossings,
// and shuffles their bits by the map of the other side, which those crossings have in common.
struct Product {
  MatrixIndex target_matrix = 0;  // Of the source matrix with even rows and columns.
  TableOffset shuffles = 0;       // From BandTables::shuffles.
  std::uint32_t shuffle_count = 0;
  // Of the picked side, in the layout of the target.
  std::uint16_t first_target_index = 0;
  std::uint16_t target_pitch = 0;
};

// The products of one band that pick the lines of one side.
struct ProductSet {
  std::uint32_t product_count = 0;
  ByParity products{};  // By the parity of the other side.
  // By the parity of the picked side. Both have the same crossings, and then start one more.
  ByParity windows{};
  ByParity window_counts{};
};

// A bit for each of the first moves of a line in its NeighborLists.
using MoveMask = std::uint8_t;
inline constexpr std::size_t kMaskedMoveCount = 8;

// The moves of one band. Immutable.
struct BandTables {
  template <typename Value>
  [[nodiscard]] const Value* get_array(TableOffset offset) const {
    return reinterpret_cast<const Value*>(words.data() + offset);
  }

  [[nodiscard]] bool has_neighbors(Side side, std::uint32_t parity) const {
    return neighbors[side][parity].size > 0;
  }
  // Precondition: has_neighbors.
  [[nodiscard]] NeighborLists get_neighbors(Side side, std::uint32_t parity) const {
    return {neighbors[side][parity].data.get(), line_counts[side][parity]};
  }

  MatrixLayout layout;
  std::array<ByParity, 2> line_counts{};  // By side.
  // By side and parity: the NeighborLists, which all bands with an equal strip share.
  std::array<std::array<SharedWords, 2>, 2> neighbors{};
  std::uint32_t max_neighbor_count = 0;
  // By side and parity: 0, or the offset of a MoveMask per line. It has the direct moves to a line
  // whose crossings all apply to the source line too, and therefore commute with the move.
  std::array<ByParity, 2> commuting_moves{};
  // By side. If the plan has exclusive moves, these are only their products, and all others are in
  // `other_products`, which pick the stored side.
  std::array<ProductSet, 2> product_sets{};
  ProductSet other_products{};
  // By matrix index modulo 4, if the band has a goal position: for each line of the stored side,
  // the offset of the bitmap of its goal positions.
  std::array<TableOffset, kMatricesPerBand> goal_masks{};
  TableOffset shuffles = 0;             // They come last, because a visit can skip most of them.
  std::vector<BandIndex> target_bands;  // Of the products, ascending.
  // A whole panel can be read at any offset.
  std::vector<std::uint32_t> words;
};

}  // namespace neroli
