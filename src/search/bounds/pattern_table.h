#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "search/bounds/arrangement_ranker.h"
#include "search/bounds/distance_array.h"
#include "search/bounds/pattern_graph.h"

namespace neroli {

// The goal distances of a pattern: one row per node of its graph, with one byte per arrangement.
class PatternTable {
 public:
  // A logged step. Precondition: `graph` was built for a pattern with the same kinds and piece
  // counts.
  static std::shared_ptr<const PatternTable> build_table(const AbstractBoard& board,
                                                         const Pattern& pattern,
                                                         const PatternGraph& graph,
                                                         const ParallelContext& context);

  [[nodiscard]] std::uint64_t get_byte_count() const { return distances_.get_bytes().size(); }

  [[nodiscard]] const std::uint8_t* get_row(std::uint32_t node) const {
    return &distances_.get_bytes()[node * row_size_];
  }

  // Finds and prefetches the entries of the first `row_count` rows. `slots` has one column per
  // piece of the pattern. `empty_cells` is used only if the pattern tracks the region.
  void find_entries(std::span<const BatchColumn<Slot>> slots,
                    const BatchColumn<CellIndex>& empty_cells, std::size_t row_count,
                    BatchColumn<const std::uint8_t*>& entries) const;

 private:
  PatternTable(const Pattern& pattern, const PatternGraph& graph);

  std::shared_ptr<const NodeIndex> index_;
  ArrangementRanker arrangement_ranker_;
  std::size_t row_size_;
  DistanceArray distances_;
};

// The cost of a pattern's graph and table. Those of its graph and construction are temporary.
struct PatternCost {
  std::uint64_t node_count = 0;  // The estimate that the others assume.
  std::uint64_t index_byte_count = 0;
  std::uint64_t table_byte_count = 0;
  std::uint64_t temporary_byte_count = 0;
  std::uint64_t graph_work = 0;  // These two are like BoundCost::work.
  std::uint64_t table_work = 0;
};

PatternCost estimate_pattern_cost(const AbstractBoard& board, const Pattern& pattern,
                                  const GraphSize& size);

}  // namespace neroli
