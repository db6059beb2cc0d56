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
  explicit ShuffleBuilder(ShuffleShape shape) : shape_(shape) {}

  void add_range(RankRange range);
  // Appends the shuffles of the added ranges to tables.words, and forgets the ranges.
  void write_shuffles(const CrossingTarget& target, BlockTables& tables);

 private:
  void write_shuffle(std::span<const RankRange> fields, const CrossingTarget& target,
                     BlockTables& tables) const;

  ShuffleShape shape_;
  std::vector<RankRange> fields_;  // Each is inside one target word.
};

}  // namespace neroli
