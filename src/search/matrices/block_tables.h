#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>
#include "search/matrices/matrix_plan.h"

namespace neroli {

inline constexpr std::uint32_t kPanelWordCount = kPanelBitCount / 32;

// An offset into BlockTables::words. Offsets of both parities are indexed by parity.
using TableOffset = std::uint32_t;

// Where the positions go that one crossing move takes out of one matrix.
struct CrossingTarget {
  MatrixIndex matrix = 0;  // In band 0.
  std::uint32_t first_row = 0;
  std::uint32_t first_column = 0;
  BandLayout layout;
};
inline constexpr std::uint32_t kTargetWordCount = sizeof(CrossingTarget) / sizeof(std::uint32_t);

// For each 64 columns, a column map has a mask of two words, and the offset of the masked columns'
// entries. An entry is (target index << kLineBitCount) + column.
inline constexpr std::uint32_t kColumnMapPanelWordCount = kPanelWordCount + (kPanelBitCount / 64);

// The moves of one block. Immutable.
//
// A list table has an offset per line, and one more. Each line's list ends where the next starts.
struct BlockTables {
  // The rows and the columns that satisfy one goal, as bitmaps by parity.
  struct GoalMasks {
    ByParity rows{};
    ByParity columns{};
  };

  ByParity row_counts{};
  // List tables. A row's values are 2 * row * panel_count for each neighboring row, plus 1 if that
  // move commutes with all crossing moves of the neighbor.
  ByParity row_moves{};
  ByParity column_moves{};   // The neighboring columns.
  ByParity row_crossings{};  // (group << kLineBitCount) + row.
  // By matrix index modulo 4. A group is crossing moves that agree on the rows, and that no column
  // allows two of. Its two words are the offsets of its column map and of its targets.
  std::array<TableOffset, kMatricesPerBand> groups{};
  std::uint32_t max_list_size = 0;
  std::vector<GoalMasks> goals;
  // A whole panel can be read at any offset.
  std::vector<std::uint32_t> words;
};

}  // namespace neroli
