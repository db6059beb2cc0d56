#include "search/positions/bound_filter.h"

#include <algorithm>

namespace neroli {

BoundFilter::BoundFilter(const LowerBound& bound, std::size_t key_word_count, std::uint64_t depth,
                         std::uint64_t move_limit)
    : evaluator_(bound.create_evaluator()),
      key_word_count_(key_word_count),
      depth_(depth),
      move_limit_(move_limit) {}

std::span<KeyWord> BoundFilter::filter_keys(std::span<KeyWord> keys) {
  constexpr std::size_t kBatchKeyCount = 4096;
  std::size_t kept_word_count = 0;
  for (std::span<const KeyWord> rest = keys; !rest.empty();) {
    bounds_.resize(std::min(kBatchKeyCount, rest.size() / key_word_count_));
    evaluator_->evaluate_keys(rest.first(bounds_.size() * key_word_count_), bounds_);
    for (const MoveBound bound : bounds_) {
      const bool is_kept = bound != kInfiniteBound && depth_ + bound <= move_limit_;
      for (std::size_t index = 0; index < key_word_count_; ++index)
        keys[kept_word_count + index] = rest[index];
      kept_word_count += is_kept ? key_word_count_ : 0;
      min_pruned_bound_ = std::min(min_pruned_bound_, is_kept ? kInfiniteBound : bound);
      rest = rest.subspan(key_word_count_);
    }
  }
  return keys.first(kept_word_count);
}

std::optional<std::uint64_t> BoundFilter::get_min_pruned_length() const {
  if (min_pruned_bound_ == kInfiniteBound) return std::nullopt;
  return depth_ + min_pruned_bound_;
}

}  // namespace neroli
