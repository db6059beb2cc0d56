#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/bounds/anonymous_plan.h"
#include "search/bounds/lower_bound.h"

namespace neroli {

// The moves between the rows of an AnonymousPlan. A row is a set of empty tracked cells, and says
// nothing of the kept pieces, so each edge holds only for some columns.
struct EmptySetGraph {
  // A piece on an anchor.
  struct Mover {
    std::size_t kind_index = 0;
    Slot slot = 0;
    std::size_t section_index = kAnonymous;  // In the plan's kept_pattern.
  };
  static constexpr std::size_t kAnonymous = SIZE_MAX;

  struct Edge {
    std::uint32_t neighbor = 0;  // The row count, if a kept piece moves to a slot that is outside.
    std::uint16_t mover_index = 0;
    Slot destination = 0;
  };
  // Consecutive rows, which one thread handles.
  struct Part {
    std::uint32_t first_row = 0;
    std::vector<std::uint32_t> edge_ends;  // By row of the part.
    std::vector<Edge> edges;
  };

  [[nodiscard]] std::span<const Edge> get_edges(std::uint32_t row) const {
    const Part& part = parts[row / parts.front().edge_ends.size()];
    const std::uint32_t index = row - part.first_row;
    return std::span(part.edges)
        .first(part.edge_ends[index])
        .subspan(index == 0 ? 0 : part.edge_ends[index - 1]);
  }

  PlacementRanker row_ranker;  // Its slots are the indices of the tracked cells.
  std::vector<Mover> movers;   // The anonymous ones first.
  std::vector<Part> parts;
};

// Returns an estimate from a fixed sample of the rows, with a margin.
std::uint64_t estimate_edge_count(const AbstractBoard& board, const AnonymousPlan& plan);

EmptySetGraph build_empty_set_graph(const AbstractBoard& board, const AnonymousPlan& plan,
                                    const ParallelContext& context);

}  // namespace neroli
