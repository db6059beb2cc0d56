#include "engine/solution_trace.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"
#include "engine/key_set.h"

namespace neroli {
namespace {

// The memory for unsorted neighbors, for sorting them and for the query, counted in spheres.
constexpr std::uint64_t kScratchSphereCount = 6;
// A batch of keys is small enough that its neighbors overfill a sphere only a little.
constexpr std::size_t kSphereWordsPerBatchWord = 256;

void append_keys(std::vector<KeyWord>& keys, std::span<const KeyWord> added_keys) {
  keys.insert(keys.end(), added_keys.begin(), added_keys.end());
}

}  // namespace

SolutionTrace::SolutionTrace(std::shared_ptr<const PositionSpace> space,
                             const wire::SearchState& state, std::uint64_t max_bytes)
    : space_(std::move(space)),
      generator_(space_->create_move_generator()),
      key_word_count_(space_->get_key_word_count()),
      sorter_(key_word_count_),
      max_bytes_(max_bytes),
      layers_(state.trace_layers().begin(), state.trace_layers().end()),
      path_{Key(state.goal_key().begin(), state.goal_key().end())},
      depth_(state.goal_depth()) {}

void SolutionTrace::remove_duplicates(std::vector<KeyWord>& keys) {
  keys.resize(sorter_.sort_unique_keys(keys).size());
}

std::uint64_t SolutionTrace::get_radius() const {
  return depth_ - (layers_.empty() ? 0 : layers_.back().depth());
}

// Each distance has its keys and their marks.
std::size_t SolutionTrace::get_max_sphere_word_count() const {
  return max_bytes_ / sizeof(KeyWord) / (2 * get_radius() + kScratchSphereCount);
}

std::vector<KeyWord> SolutionTrace::take_neighbors(std::span<const KeyWord>& keys) {
  constexpr std::size_t kMinUnsortedWordCount = 32 << 10;
  const std::size_t max_word_count = get_max_sphere_word_count();
  const std::size_t batch_size =
      std::clamp<std::size_t>(max_word_count / kSphereWordsPerBatchWord / key_word_count_, 1,
                              generator_->get_max_batch_size());
  std::vector<KeyWord> neighbors;
  // Most neighbors are duplicates, so they are removed whenever the array has doubled.
  do {
    const std::size_t sort_size =
        std::min(max_word_count, 2 * neighbors.size() + kMinUnsortedWordCount);
    do {
      const std::size_t size = std::min(keys.size(), batch_size * key_word_count_);
      append_keys(neighbors, generator_->expand_keys(keys.first(size)).successors);
      keys = keys.subspan(size);
    } while (!keys.empty() && neighbors.size() < sort_size);
    remove_duplicates(neighbors);
  } while (!keys.empty() && 4 * neighbors.size() < 3 * max_word_count);
  return neighbors;
}

// Returns the `candidates` that are one move from any of `keys`.
std::vector<KeyWord> SolutionTrace::select_neighbors(std::span<const KeyWord> keys,
                                                     std::span<const KeyWord> candidates) {
  std::vector<KeyWord> selected;
  while (!keys.empty()) {
    append_keys(selected, intersect_keys(take_neighbors(keys), candidates, key_word_count_));
    remove_duplicates(selected);
  }
  return selected;
}

// A part can hold positions that are nearer than its distance. Their depth is then too great for a
// path to the retained depth, so they cost time but get no mark.
void SolutionTrace::push_sphere() {
  Sphere& inner = spheres_.back();
  std::span<const KeyWord> unexpanded_keys =
      std::span(inner.keys).subspan(inner.expanded_word_count);
  Sphere outer{subtract_keys(take_neighbors(unexpanded_keys), inner.keys, key_word_count_)};
  if (spheres_.size() >= 2) {
    outer.keys = subtract_keys(outer.keys, spheres_[spheres_.size() - 2].keys, key_word_count_);
  }
  outer.keys.shrink_to_fit();
  outer.is_whole = inner.is_whole && inner.expanded_word_count == 0 && unexpanded_keys.empty();
  if (!outer.is_whole) record_probe("engine.trace_in_parts");
  inner.expanded_word_count = inner.keys.size() - unexpanded_keys.size();
  spheres_.push_back(std::move(outer));
}

void SolutionTrace::pop_sphere() {
  Sphere outer = std::move(spheres_.back());
  spheres_.pop_back();
  Sphere& inner = spheres_.back();
  append_keys(inner.marked_keys, select_neighbors(outer.marked_keys, inner.keys));
  remove_duplicates(inner.marked_keys);
  inner.marked_keys.shrink_to_fit();
  if (outer.is_whole) whole_marks_.push_back(std::move(outer.marked_keys));
}

// The neighbors of one position are always a whole sphere, so the path grows by at least one move.
void SolutionTrace::extend_path() {
  if (spheres_.front().marked_keys.empty()) {
    throw CorruptDataError(
        fmt::format("no path from depth={} to depth={}", depth_, depth_ - get_radius()));
  }
  spheres_.clear();
  for (; !whole_marks_.empty(); whole_marks_.pop_back(), --depth_) {
    path_.push_back(
        space_->find_smallest_position(select_neighbors(path_.back(), whole_marks_.back())));
  }
  if (!layers_.empty() && get_radius() == 0) layers_.pop_back();
}

std::span<const KeyWord> SolutionTrace::prepare_query() {
  while (depth_ > 0) {
    if (spheres_.empty()) spheres_.push_back({path_.back()});
    const Sphere& sphere = spheres_.back();
    if (sphere.expanded_word_count == sphere.keys.size()) {
      spheres_.size() > 1 ? pop_sphere() : extend_path();
    } else if (spheres_.size() <= get_radius()) {
      push_sphere();
    } else if (layers_.empty()) {
      apply_query_result(space_->get_start_key());
    } else {
      return sphere.keys;
    }
  }
  return {};
}

void SolutionTrace::apply_query_result(std::vector<KeyWord> found_keys) {
  Sphere& sphere = spheres_.back();
  remove_duplicates(found_keys);
  sphere.marked_keys = intersect_keys(found_keys, sphere.keys, key_word_count_);
  sphere.expanded_word_count = sphere.keys.size();
}

std::vector<KeyWord> SolutionTrace::list_solution_keys() const {
  std::vector<KeyWord> keys;
  std::for_each(path_.rbegin(), path_.rend(), [&](const Key& key) { append_keys(keys, key); });
  return keys;
}

}  // namespace neroli
