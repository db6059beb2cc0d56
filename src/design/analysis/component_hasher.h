#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "puzzle/puzzle.h"
#include "search/local/local_search.h"

namespace neroli {

// Hashes a puzzle's rules together with a set of its positions. The hash does not depend on the
// start, the labels, the metric or the order of the positions, and does not change if the board,
// the goals and the positions are reflected or rotated together.
//
// Job records store these hashes, so the function must never change.
class ComponentHasher {
 public:
  explicit ComponentHasher(const Puzzle& puzzle);

  // Precondition: `position` was not added before.
  void add_position(const Position& position);
  [[nodiscard]] std::uint64_t get_hash() const;

 private:
  // One of the orientations of the board that have the least hash of the rules.
  struct Orientation {
    std::vector<std::vector<std::uint64_t>> anchor_hashes;  // By class index, then by anchor.
    std::uint64_t position_hash_sum = 0;
  };

  std::vector<std::size_t> piece_counts_;  // By class index.
  std::uint64_t rules_hash_ = ~std::uint64_t{0};
  std::vector<Orientation> orientations_;
};

// Returns the component_id of a solvable puzzle, or std::nullopt if its search is over `limits`.
std::optional<std::uint64_t> hash_goal_positions(const Puzzle& puzzle,
                                                 const LocalSearchLimits& limits);

}  // namespace neroli
