#include "search/matrices/table_writer.h"
#include <algorithm>
#include <utility>

namespace neroli {

ByParity ListCollector::write_lists(const ByParity& line_counts, BlockTables& tables) {
  ByParity table_offsets{};
  for (const std::uint32_t parity : {0, 1}) {
    std::vector<Entry>& entries = entries_[parity];
    const TableOffset table_offset = table_offsets[parity] =
        allocate_words(tables, line_counts[parity] + 1 + entries.size());
    const std::span<std::uint32_t> words = tables.words;
    const auto ends = words.subspan(table_offset + 1, line_counts[parity]);
    for (const Entry& entry : entries) ++ends[entry.rank];
    TableOffset offset = words[table_offset] = table_offset + 1 + ends.size();
    std::uint32_t max_list_size = tables.max_list_size;
    for (std::uint32_t& end : ends) {
      max_list_size = std::max(max_list_size, end);
      offset += std::exchange(end, offset);
    }
    tables.max_list_size = max_list_size;
    for (const Entry& entry : entries) words[ends[entry.rank]++] = entry.value;
    entries.clear();
  }
  return table_offsets;
}

TableOffset allocate_words(BlockTables& tables, std::size_t word_count) {
  tables.words.resize(tables.words.size() + word_count);
  return tables.words.size() - word_count;
}

std::uint32_t count_line_panels(const LineSet& lines) {
  return (std::ranges::max(lines.get_line_counts()) + kPanelBitCount - 1) / kPanelBitCount;
}

}  // namespace neroli
