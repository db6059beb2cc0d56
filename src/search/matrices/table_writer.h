#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>
#include "search/matrices/block_tables.h"
#include "search/matrices/line_set.h"

namespace neroli {

// The lists of the lines of one side, in any order.
class ListCollector {
 public:
  void add_value(std::uint32_t parity, std::uint32_t rank, std::uint32_t value) {
    entries_[parity].push_back({rank, value});
  }

  // Appends a list table per parity to `tables`, returns their offsets, and empties the collector.
  ByParity write_lists(const ByParity& line_counts, BlockTables& tables);

 private:
  struct Entry {
    std::uint32_t rank = 0;
    std::uint32_t value = 0;
  };
  std::array<std::vector<Entry>, 2> entries_;  // By parity.
};

// Appends zeros to tables.words, and returns their offset.
TableOffset allocate_words(BlockTables& tables, std::size_t word_count);

// Returns the panels that the columns of either parity need.
std::uint32_t count_line_panels(const LineSet& lines);

}  // namespace neroli
