#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>
#include "search/matrices/matrix_plan.h"

namespace neroli {

inline constexpr std::uint32_t kPanelWordCount = kPanelBitCount / 32;

inline double g_stat[16];
#define STAT(i, n) g_stat[i] += (n)
// An offset into BlockTables::words.
using TableOffset = std::uint32_t;

// A panel's header is its index in its matrix times this, plus a bit per nonzero word.
inline constexpr std::uint32_t kHeaderUnit = 1U << kPanelWordCount;

// What one shuffle instruction of the processor reads and writes. It changes no result.
struct ShuffleShape {
  std::uint32_t source_word_count = 0;
  std::uint32_t target_word_count = 0;
};

// Fills consecutive words of a panel of another matrix from consecutive words of a row. It is
// followed by a mask of the bits that it reads, if those are few, and by its layers. A layer has
// one word per target word, which copies one bit field:
//
//   bits 0-9    the source of the target word's bit 0, modulo the size of the source
//   bits 16-20  the low bits of the target word that are not in the field
//   bits 24-28  the same for the high bits
struct ColumnShuffle {
  MatrixIndex target_matrix = 0;                 // Of the even source rows.
  std::uint16_t source_offset = 0;               // In words from the start of the row.
  std::array<std::uint16_t, 2> target_panels{};  // Of row 0, by the parity of the source rows.
  std::uint16_t target_panel_count = 0;          // Per row.
  std::uint16_t layer_count = 0;
  std::uint8_t target_offset = 0;  // In words from the start of the panel.
  bool has_mask = false;
};
inline constexpr std::uint32_t kShuffleWordCount = sizeof(ColumnShuffle) / sizeof(std::uint32_t);

// Column moves work on tiles of 32 rows of one panel. A transposed tile has a word per column.
inline constexpr std::uint32_t kTileRowCount = 32;
constexpr std::uint32_t get_transposed_index(std::uint32_t column) {
  return (column & -kPanelBitCount) + (column % 32 * kPanelWordCount) +
         (column % kPanelBitCount / 32);
}

// The moves of one block. Immutable.
//
// A list table has an offset per line, and one more. Each line's list ends where the next starts.
struct BlockTables {
  ByParity row_counts{};
  std::uint32_t panel_count = 0;  // Of a row of all bands.
  // List tables. A row's values are 4 * row * panel_count for each neighboring row, plus 1 if that
  // move commutes with all crossing moves of the neighbor.
  ByParity row_moves{};
  ByParity column_moves{};   // The transposed indices of the neighboring columns.
  ByParity row_crossings{};  // product * kMaxPanelCount + target row.
  // A product is the crossing moves that map the columns of some rows in one way. This list table
  // has the shuffles of each band and product, by the parity of the columns.
  ByParity product_shuffles{};
  // Where each product starts in a list of all row_crossings by product, and the list's size.
  TableOffset product_offsets = 0;
  std::uint32_t product_count = 0;
  std::uint32_t max_list_size = 0;
  // By matrix index modulo 4, if the block has a goal position: for each row, 0 or the offset of
  // the bitmap of its goal columns.
  std::array<TableOffset, kMatricesPerBand> goal_masks{};
  // A whole panel can be read at any offset.
  std::vector<std::uint32_t> words;
};

}  // namespace neroli
