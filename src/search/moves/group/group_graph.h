#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "search/moves/group/group_tables.h"

namespace neroli {

struct GroupPiece {
  std::size_t class_index = 0;
  int offset = 0;  // Of its anchor from the carrier's.

  auto operator<=>(const GroupPiece&) const = default;
};

// The translations of one group. A node is an anchor of its carrier.
struct GroupGraph {
  static constexpr std::size_t kMaxConjunctionCount = 4096;

  struct Edge {
    std::uint16_t first_node = 0;
    std::uint16_t second_node = 0;
  };

  // By node. The nodes on which the group can stop are first.
  std::vector<CellIndex> anchors;
  std::size_t stop_count = 0;
  // A move uses the edges of one list: `slide` has one per axis. Edges ascend by diagonal, so that
  // one pass follows any path that leads only down and right, and neighbors are independent.
  std::vector<std::vector<Edge>> edge_lists;

  // Conditions are numbered: first that each zone is free, and then these conjunctions.
  std::vector<std::array<std::uint16_t, 4>> conjunctions;
  std::vector<std::uint16_t> free_conditions;  // By node: that all its zones are free.
};

// Returns nothing if the graph needs over kMaxConjunctionCount conjunctions.
// Precondition: `stops` has every anchor on which the group can stop, and members[0].offset is 0.
std::optional<GroupGraph> build_group_graph(const GroupTables& tables,
                                            std::span<const GroupPiece> members,
                                            std::span<const CellIndex> stops);

}  // namespace neroli
