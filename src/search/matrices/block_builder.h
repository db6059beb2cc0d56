#pragma once

#include <array>
#include <span>
#include "search/matrices/table_writer.h"

namespace neroli {

// Derives the tables of any block from the plan alone, so that a node pays only for the blocks that
// it visits. Owns scratch memory, so only one thread may use it at a time.
class BlockBuilder {
 public:
  // `plan` must outlive the builder.
  explicit BlockBuilder(const MatrixPlan& plan);

  // The result is valid until the next call. Throws RepresentationError.
  const BlockTables& build_tables(const MatrixBlock& block);

 private:
  // `encode_neighbor(line, swept_cells)` returns the list value of a move to that line.
  ByParity write_inner_moves(const LineSet& lines, const auto& encode_neighbor);

  const MatrixPlan& plan_;
  std::array<LineSet, 2> lines_;  // By side.
  std::array<LineSet::Bitmap, 2> bitmaps_;
  ListCollector lists_;
  BlockTables tables_;
};

}  // namespace neroli
