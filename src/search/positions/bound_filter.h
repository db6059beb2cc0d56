#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "search/bounds/lower_bound.h"

namespace neroli {

// Removes the positions of one depth that are on no optimal solution within a move limit.
class BoundFilter {
 public:
  // `bound` must outlive the filter.
  BoundFilter(const LowerBound& bound, std::size_t key_word_count, std::uint64_t depth,
              std::uint64_t move_limit);

  // Moves the keys whose depth plus bound is within the limit to the front, in their order, and
  // returns them.
  std::span<KeyWord> filter_keys(std::span<KeyWord> keys);

  // Returns the least depth plus bound of the removed keys whose bound is finite.
  [[nodiscard]] std::optional<std::uint64_t> get_min_pruned_length() const;

 private:
  std::unique_ptr<BoundEvaluator> evaluator_;
  std::size_t key_word_count_;
  std::uint64_t depth_;
  std::uint64_t move_limit_;
  std::vector<MoveBound> bounds_;
  MoveBound min_pruned_bound_ = kInfiniteBound;
};

}  // namespace neroli
