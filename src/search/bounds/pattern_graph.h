#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "search/bounds/lower_bound.h"
#include "search/bounds/pattern.h"

namespace neroli {

// The pieces of a pattern without their classes, on a board. Not thread-safe.
class PatternPlacement {
 public:
  // All arguments must outlive it.
  PatternPlacement(const AbstractBoard& board, const Pattern& pattern,
                   const PlacementRanker& ranker);

  // Returns false if two pieces overlap. Then the other methods must not be called.
  bool load_rank(std::uint32_t rank);

  [[nodiscard]] std::span<const Slot> get_slots() const { return slots_; }
  [[nodiscard]] std::size_t get_kind_index(std::size_t piece_index) const {
    return piece_kinds_[piece_index];
  }
  [[nodiscard]] CellIndex get_anchor(std::size_t piece_index) const {
    return board_.kinds[piece_kinds_[piece_index]].anchors[slots_[piece_index]];
  }
  [[nodiscard]] bool is_covered(CellIndex cell) const { return is_covered_[cell] != 0; }

  // Returns whether the pieces satisfy a goal of the pattern and leave its empty cells uncovered,
  // if each has the class that `labels` gives it in its section. Without labels, it may have any.
  [[nodiscard]] bool can_meet_goal(std::size_t goal_index,
                                   std::span<const std::uint8_t> labels = {}) const;

  // Numbers the connected regions of the uncovered floor, and returns their count. `regions` is by
  // cell, and is undefined for the others.
  // Precondition: the board has at most kMaxRegionBoardSize floor cells.
  std::size_t label_regions(std::span<std::uint8_t> regions);

  struct Move {
    std::size_t piece_index = 0;
    std::size_t new_piece_index = 0;  // In the resulting placement.
    CellIndex destination = 0;
    std::uint32_t rank = 0;  // Of the resulting placement.
  };
  // Returns the moves of a range of pieces, valid until the next call.
  std::span<const Move> list_moves(std::size_t first_index = 0, std::size_t end_index = SIZE_MAX);

 private:
  const AbstractBoard& board_;
  const Pattern& pattern_;
  const PlacementRanker& ranker_;
  std::vector<std::size_t> piece_kinds_;
  DestinationFinder finder_;
  std::vector<Slot> slots_;
  std::vector<Slot> moved_slots_;
  std::vector<std::uint8_t> is_covered_;
  std::vector<CellIndex> queue_;
  std::vector<Move> moves_;
};

struct GraphSize {
  std::uint64_t placement_count = 0;
  std::uint64_t node_count = 0;
  std::uint64_t edge_count = 0;
};

// Returns an estimate from a fixed sample of the placements, with a margin.
GraphSize estimate_graph_size(const AbstractBoard& board, const Pattern& pattern);

// Maps a placement of a pattern's pieces, and the empty cell if the pattern tracks its region, to
// a node. The nodes of one placement are consecutive, and one with overlapping pieces has none.
struct NodeIndex {
  PlacementRanker ranker;
  std::vector<std::uint32_t> first_nodes;  // By rank, followed by the node count.
  std::size_t region_stride = 0;           // 0 unless the pattern tracks the region.
  std::vector<std::uint8_t> regions;       // By rank, then by cell.

  [[nodiscard]] std::uint32_t find_node(std::uint32_t rank, CellIndex empty_cell) const {
    if (region_stride == 0) return first_nodes[rank];
    return first_nodes[rank] + regions[(rank * region_stride) + empty_cell];
  }
  [[nodiscard]] std::uint64_t get_byte_count() const {
    return (first_nodes.size() * sizeof(std::uint32_t)) + regions.size();
  }
};

// The moves between the nodes of a pattern. It depends only on the kinds and piece counts of the
// sections, so several tables can share it. Every edge has its reverse.
struct PatternGraph {
  struct Edge {
    std::uint32_t neighbor = 0;
    // The index of the moved piece in the placement of this node, and in that of the neighbor.
    std::uint8_t piece_index = 0;
    std::uint8_t neighbor_piece_index = 0;
  };
  // The nodes of consecutive placements, which one thread handles.
  struct Part {
    std::uint32_t first_rank = 0;
    std::uint32_t end_rank = 0;
    std::vector<std::uint32_t> edge_ends;  // By node of the part.
    std::vector<Edge> edges;
  };

  std::shared_ptr<const NodeIndex> index;
  std::vector<Part> parts;
};

PatternGraph build_pattern_graph(const AbstractBoard& board, const Pattern& pattern,
                                 const ParallelContext& context);

}  // namespace neroli
