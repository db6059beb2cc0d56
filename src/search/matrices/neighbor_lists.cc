#include "search/matrices/neighbor_lists.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "search/matrices/matrix_layout.h"

namespace neroli {

static_assert(NeighborLists::kMaxListSize >= (kMaxItemCellCount / 2) * (kMaxItemCellCount / 2));

std::uint32_t NeighborWriter::count_neighbors(std::size_t line_count) {
  offsets_.assign(line_count + 1, 0);
  for (const auto& moves : moves_) {
    for (const auto& [source, target] : moves) ++offsets_[source];
  }
  return std::ranges::max(offsets_);
}

NeighborWriter::Result NeighborWriter::write_lists(std::size_t line_count) {
  // Only on an open board do many paths lead to the same neighbor.
  constexpr std::uint32_t kMaxUnsortedSize = 256;
  static_assert(kMaxUnsortedSize <= NeighborLists::kMaxListSize);
  auto& [indirect_moves, direct_moves] = moves_;
  std::uint32_t max_list_size = count_neighbors(line_count);
  if (max_list_size > kMaxUnsortedSize) {
    std::ranges::sort(indirect_moves);
    indirect_moves.erase(std::ranges::unique(indirect_moves).begin(), indirect_moves.end());
    max_list_size = count_neighbors(line_count);
  }
  const std::size_t offsets_start = NeighborLists::count_groups(line_count);
  const std::size_t counts_start = offsets_start + NeighborLists::count_offset_words(line_count);
  const std::uint32_t lists_start =
      counts_start + (indirect_moves.empty() ? 0 : (line_count / 4) + 1);
  words_.assign(lists_start + (count_moves() / 2) + 1 + kPanelWordCount, 0);
  auto* const bytes = reinterpret_cast<std::uint8_t*>(words_.data());
  const auto store_half_word = [bytes](std::size_t index, std::uint16_t value) {
    std::memcpy(bytes + (2 * index), &value, sizeof(value));
  };
  if (!indirect_moves.empty()) {
    // A count that wraps around only prunes less.
    for (const auto& [source, target] : direct_moves) ++bytes[(4 * counts_start) + source];
  }
  // Each line's offset starts at the end of its list, and moves to the start.
  std::inclusive_scan(offsets_.begin(), offsets_.end(), offsets_.begin(), std::plus(),
                      2 * lists_start);
  std::uint32_t* const offsets = offsets_.data();
  for (const auto& moves : moves_) {
    for (const auto& [source, target] : moves) store_half_word(--offsets[source], target);
  }
  for (std::size_t line = 0; line <= line_count; ++line)
    store_half_word((2 * offsets_start) + line, offsets[line]);
  for (std::size_t group = 0; group < offsets_start; ++group)
    words_[group] = offsets[group * NeighborLists::kGroupSize];
  return {words_, max_list_size};
}

}  // namespace neroli
