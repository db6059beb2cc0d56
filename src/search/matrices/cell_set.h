#pragma once

#include <bit>
#include <cstdint>

namespace neroli {

// Bit i is the i-th cell that any piece can cover, in the reading order of an orientation.
__extension__ using CellSet = unsigned __int128;
inline constexpr int kMaxItemCellCount = 128;

constexpr int count_cells(CellSet cells) {
  return std::popcount(static_cast<std::uint64_t>(cells)) +
         std::popcount(static_cast<std::uint64_t>(cells >> 64));
}

// Returns the index of the lowest cell, or kMaxItemCellCount.
constexpr int find_first_cell(CellSet cells) {
  const auto low_cells = static_cast<std::uint64_t>(cells);
  return low_cells != 0 ? std::countr_zero(low_cells)
                        : 64 + std::countr_zero(static_cast<std::uint64_t>(cells >> 64));
}

}  // namespace neroli
