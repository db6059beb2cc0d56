#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "puzzle/puzzle.h"
#include "search/local/local_search.h"

namespace neroli {

// Hashes a puzzle's rules together with a set of its positions. The hash does not depend on the
// start, the labels, the metric or the order of the positions, and does not change if the board,
// the goals and the positions are reflected or rotated together.
//
// Job records store these hashes, so a change of the function needs an upgrade step.
class ComponentHasher {
 public:
  explicit ComponentHasher(const Puzzle& puzzle);

  // Precondition: `position` was not added before.
  void add_position(const Position& position);
  [[nodiscard]] std::uint64_t get_hash() const;

  // A goal whose placements keep the indices of their classes.
  struct IndexedGoal {
    std::uint64_t hash = 0;
    std::vector<std::pair<std::size_t, std::uint64_t>> placement_hashes;
  };

 private:
  // One of the orientations of the board that have the least hash of the rules.
  struct Orientation {
    std::vector<std::vector<std::uint64_t>> anchor_hashes;  // By class index, then by anchor.
    std::uint64_t position_hash_sum = 0;
    // Empty unless two classes that the goals name have the same hash. A position's hash then does
    // not say which of them is where, so the positions with the least hash add that.
    std::vector<IndexedGoal> goals;
    std::uint64_t least_position_hash = ~std::uint64_t{0};
    std::uint64_t goal_binding_sum = 0;

    [[nodiscard]] std::uint64_t get_hash() const { return position_hash_sum + goal_binding_sum; }
  };

  std::vector<std::size_t> piece_counts_;  // By class index.
  std::vector<std::uint64_t> class_sums_;  // Of the position that is being added.
  std::uint64_t rules_hash_ = ~std::uint64_t{0};
  std::vector<Orientation> orientations_;
};

// Returns the component_id of a solvable puzzle, or std::nullopt if its search is over `limits`.
std::optional<std::uint64_t> hash_goal_positions(const Puzzle& puzzle,
                                                 const LocalSearchLimits& limits);

}  // namespace neroli
