#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "puzzle/puzzle.h"

namespace neroli {

// What some pieces of a position add to its hash. The terms of disjoint sets of pieces add up.
using HashTerms = std::span<std::uint64_t>;

// Hashes a puzzle's rules together with a set of its positions. The hash does not depend on the
// start, the labels, the metric or the order of the positions, and does not change if the board,
// the goals and the positions are reflected or rotated together. Immutable.
//
// Job records store these hashes, so a change of the function needs an upgrade step.
class ComponentHashFunction {
 public:
  explicit ComponentHashFunction(const Puzzle& puzzle);

  [[nodiscard]] std::size_t get_term_count() const {
    return orientations_.size() * terms_per_orientation_;
  }
  void add_piece(std::size_t class_index, CellIndex anchor, HashTerms terms) const {
    std::size_t term_index = term_indices_[class_index];
    for (const Orientation& orientation : orientations_) {
      terms[term_index] += orientation.anchor_hashes[class_index][anchor];
      term_index += terms_per_orientation_;
    }
  }

  // Precondition: `sums` are those of a ComponentHasher with a position, or a merge of such.
  [[nodiscard]] std::uint64_t compute_hash(std::span<const std::uint64_t> sums) const;

  // A goal whose placements keep the indices of their classes.
  struct IndexedGoal {
    std::uint64_t hash = 0;
    std::vector<std::pair<std::size_t, std::uint64_t>> placement_hashes;
  };

 private:
  friend class ComponentHasher;

  // One of the orientations of the board that have the least hash of the rules.
  struct Orientation {
    std::vector<std::vector<std::uint64_t>> anchor_hashes;  // By class index, then by anchor.
    // Empty unless two classes that the goals name have the same hash. A position's hash then does
    // not say which of them is where, so the positions with the least hash add that.
    std::vector<IndexedGoal> goals;
  };

  std::vector<std::size_t> piece_classes_;  // By index in a Position.
  // By class index. Term 0 sums the finished hashes of the classes that have one piece.
  std::vector<std::size_t> term_indices_;
  std::size_t terms_per_orientation_ = 1;
  std::uint64_t rules_hash_ = ~std::uint64_t{0};
  std::vector<Orientation> orientations_;
};

// Sums the hashes of distinct positions. Not thread-safe.
class ComponentHasher {
 public:
  // `function` must outlive this object.
  explicit ComponentHasher(const ComponentHashFunction& function) : function_(function) {}

  [[nodiscard]] const ComponentHashFunction& get_function() const { return function_; }
  // Empty without a position.
  [[nodiscard]] const std::vector<std::uint64_t>& get_sums() const { return sums_; }

  void add_position(const Position& position);
  // Adds one position for each element of `other_terms`: its pieces and those of `shared_terms`.
  void add_positions(const std::uint64_t* shared_terms,
                     std::span<const std::uint64_t* const> other_terms);

 private:
  const ComponentHashFunction& function_;
  std::vector<std::uint64_t> position_terms_;  // Followed by as many zeros.
  std::vector<std::uint64_t> sums_;
};

// Adds the positions of `other_sums` to `sums`. Precondition: both have the same size.
void merge_component_sums(std::span<std::uint64_t> sums, std::span<const std::uint64_t> other_sums);

}  // namespace neroli
