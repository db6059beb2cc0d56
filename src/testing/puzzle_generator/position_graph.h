#pragma once

#include <cstdint>
#include <vector>

#include "puzzle/puzzle.h"

namespace neroli {

// A puzzle's component as an explicit graph, for checks by brute force. It uses no key.
struct PositionGraph {
  static constexpr std::uint64_t kUnreachable = UINT32_MAX;

  explicit PositionGraph(const Puzzle& puzzle);

  // Returns each position's distance from the nearest of `source_indices`.
  [[nodiscard]] std::vector<std::uint64_t> compute_distances(
      std::vector<std::size_t> source_indices) const;

  std::vector<Position> positions;  // Ascending by depth.
  std::vector<std::vector<std::size_t>> neighbor_indices;
  std::vector<std::size_t> goal_indices;
  std::vector<std::uint64_t> depths;
  std::vector<std::uint64_t> goal_distances;
};

}  // namespace neroli
