#pragma once

#include <cstdint>
#include <vector>
#include "search/matrices/block_tables.h"
#include "search/matrices/line_mapper.h"

namespace neroli {

// The block that some crossing moves lead to.
struct CrossingTarget {
  BandLayout layout;
  MatrixIndex matrix = 0;  // In band 0, for the even source rows.
  ByParity first_rows{};   // By the parity of the source rows.
};

// Turns maps of columns into as few ColumnShuffles as it can.
class ShuffleBuilder {
 public:
  void add_range(RankRange range);
  // Appends the shuffles of the added ranges to tables.words, and forgets the ranges.
  void write_shuffles(const CrossingTarget& target, BlockTables& tables);

 private:
  // The part of a range inside one target word.
  struct Field {
    std::uint32_t target_word = 0;
    std::int32_t source_bit = 0;  // Of the target word's bit 0.
    std::uint32_t mask_code = 0;  // The high half of its layer word.
  };
  std::vector<Field> fields_;
};

}  // namespace neroli
