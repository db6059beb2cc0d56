#include "engine/solution_trace.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "engine/key_set.h"
#include "search/run.h"

namespace neroli {

SolutionTrace::SolutionTrace(std::shared_ptr<const PositionSpace> space,
                             const wire::SearchState& state)
    : space_(std::move(space)),
      generator_(space_->create_move_generator()),
      key_word_count_(space_->get_key_word_count()),
      layers_(state.trace_layers().begin(), state.trace_layers().end()),
      path_{Key(state.goal_key().begin(), state.goal_key().end())},
      depth_(state.goal_depth()) {}

const wire::ShardSet* SolutionTrace::get_next_layer() const {
  return layers_.empty() ? nullptr : &layers_.back();
}

std::vector<KeyWord> SolutionTrace::list_neighbors(std::span<const KeyWord> keys) {
  // Most successors are duplicates, so they are removed whenever the array has doubled.
  constexpr std::size_t kMinUnsortedWordCount = 32 << 10;
  std::vector<KeyWord> neighbors;
  std::size_t unique_word_count = 0;
  while (!keys.empty()) {
    const std::size_t size =
        std::min(keys.size(), generator_->get_max_batch_size() * key_word_count_);
    const std::span<KeyWord> successors = generator_->expand_keys(keys.first(size)).successors;
    neighbors.insert(neighbors.end(), successors.begin(), successors.end());
    keys = keys.subspan(size);
    if (keys.empty() || neighbors.size() >= 2 * unique_word_count + kMinUnsortedWordCount) {
      unique_word_count = sort_unique_keys(neighbors, key_word_count_).size();
      neighbors.resize(unique_word_count);
    }
  }
  return neighbors;
}

std::span<const KeyWord> SolutionTrace::prepare_query() {
  const std::uint64_t radius = depth_ - (layers_.empty() ? 0 : layers_.back().depth());
  spheres_ = {path_.back()};
  for (std::uint64_t distance = 1; distance <= radius; ++distance) {
    std::vector<KeyWord> sphere =
        subtract_keys(list_neighbors(spheres_.back()), spheres_.back(), key_word_count_);
    if (distance >= 2) sphere = subtract_keys(sphere, spheres_[distance - 2], key_word_count_);
    spheres_.push_back(std::move(sphere));
  }
  return spheres_.back();
}

void SolutionTrace::apply_query_result(std::vector<KeyWord> found_keys) {
  const std::size_t radius = spheres_.size() - 1;
  found_keys = intersect_keys(sort_unique_keys(found_keys, key_word_count_), spheres_[radius],
                              key_word_count_);
  if (found_keys.empty()) {
    throw CorruptDataError(
        fmt::format("no path from depth={} to depth={}", depth_, depth_ - radius));
  }
  spheres_[radius] = std::move(found_keys);
  for (std::size_t distance = radius; distance > 1; --distance) {
    spheres_[distance - 1] =
        intersect_keys(list_neighbors(spheres_[distance]), spheres_[distance - 1], key_word_count_);
  }
  for (std::size_t distance = 1; distance <= radius; ++distance) {
    path_.push_back(space_->find_smallest_position(
        intersect_keys(list_neighbors(path_.back()), spheres_[distance], key_word_count_)));
  }
  depth_ -= radius;
  if (!layers_.empty()) layers_.pop_back();
}

std::vector<KeyWord> SolutionTrace::finish_trace() {
  prepare_query();
  apply_query_result(space_->get_start_key());
  std::vector<KeyWord> keys;
  std::for_each(path_.rbegin(), path_.rend(),
                [&](const Key& key) { keys.insert(keys.end(), key.begin(), key.end()); });
  return keys;
}

}  // namespace neroli
