#include "engine/algorithm/solution_counter.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"
#include "base/stop_scope.h"
#include "puzzle/labeled_moves.h"
#include "puzzle/position.h"
#include "search/keys/key_array.h"
#include "search/keys/key_set.h"

namespace neroli {
namespace {

// A query and each reply must fit in a message.
constexpr std::uint64_t kMaxQueryBytes = 2 << 20;
// The unsorted neighbors, the memory for sorting them, the query and its replies.
constexpr std::uint64_t kScratchQueryCount = 8;

}  // namespace

SolutionCounter::SolutionCounter(std::shared_ptr<const PositionSpace> space,
                                 const wire::SearchState& state, TraceLimits limits,
                                 const Reduction* reduction)
    : space_(std::move(space)),
      scanner_(*space_, limits.stop_token),
      key_word_count_(space_->get_key_word_count()),
      sorter_(key_word_count_),
      limits_(std::move(limits)),
      memory_(limits_.memory_accountant.charge_bytes(0)),
      reduction_(reduction),
      max_query_key_count_(1 + (std::min(kMaxQueryBytes, limits_.max_bytes / kScratchQueryCount) /
                                sizeof(KeyWord) / key_word_count_)),
      depth_(state.goal_depth()) {
  for (const wire::TraceLayer& layer : state.trace_layers()) layers_[layer.depth()] = layer;
  std::set<std::uint32_t> delays{0};
  if (reduction_ != nullptr) {
    for (const ImplicitAnchor& anchor : reduction_->anchors) {
      if (anchor.can_be_goal) delays.insert(anchor.delay);
    }
  }
  for (const std::uint32_t delay : delays) {
    if (const wire::TraceLayer* layer = find_layer(delay))
      queries_.push_back({{*layer, static_cast<std::uint32_t>(max_query_key_count_), {}}, delay});
  }
}

const wire::TraceLayer* SolutionCounter::find_layer(std::uint32_t delay) const {
  const auto layer = delay < depth_ ? layers_.find(depth_ - delay) : layers_.end();
  return layer == layers_.end() ? nullptr : &layer->second;
}

Key SolutionCounter::move_to_entrance(std::span<const KeyWord> key) const {
  Position position = space_->decode_key(key);
  position[reduction_->piece_index] = reduction_->find_anchor(position)->entrance;
  return space_->encode_position(position);
}

void SolutionCounter::remove_duplicates(std::vector<KeyWord>& keys) {
  keys.resize(sorter_.sort_unique_keys(keys).size());
}

void SolutionCounter::add_found_keys(std::span<const KeyWord> keys) {
  append_keys(keys_, keys);
  if (keys_.size() > 2 * distinct_word_count_) {
    remove_duplicates(keys_);
    distinct_word_count_ = keys_.size();
  }
  // Sorting takes the keys a second time.
  const std::size_t position_count = distinct_word_count_ / key_word_count_;
  reserve_memory(((2 * keys_.size() + deeper_keys_.size()) * sizeof(KeyWord)) +
                     ((position_count + path_counts_.size()) * sizeof(PathCount)),
                 position_count);
}

void SolutionCounter::reserve_memory(std::uint64_t byte_count, std::size_t position_count) {
  const MemoryAccountant& accountant = limits_.memory_accountant;
  if (byte_count > accountant.get_capacity_bytes() / 2) {
    throw RepresentationError(
        fmt::format("analyze cannot hold the optimal solutions' {} or more positions of depth {} "
                    "in one node's memory; raise --memory or omit that option",
                    position_count, std::max<std::uint64_t>(depth_, 1)),
        RepresentationLimit::kSolutionCount);
  }
  memory_.set_byte_count(byte_count);
  accountant.restore_headroom();
}

// Each entry has sent its smallest goals, so the answers are complete only up to a page's size.
void SolutionCounter::apply_goal_page(PendingQuery pending, std::span<const KeyWord> goal_keys) {
  const std::size_t page_size = pending.query.max_goal_count * key_word_count_;
  std::vector<KeyWord> keys;
  for (std::size_t offset = 0; offset < std::min(goal_keys.size(), page_size);
       offset += key_word_count_) {
    const auto key = goal_keys.subspan(offset, key_word_count_);
    if (reduction_ == nullptr || reduction_->get_delay(space_->decode_key(key)) == pending.delay)
      append_keys(keys, key);
  }
  add_found_keys(keys);
  if (goal_keys.size() < page_size) return;
  const auto last_key = goal_keys.subspan(page_size - key_word_count_, key_word_count_);
  pending.query.keys.assign(last_key.begin(), last_key.end());
  queries_.push_back(std::move(pending));
}

void SolutionCounter::apply_query_result(std::vector<KeyWord> found_keys) {
  PendingQuery pending = std::move(queries_.front());
  queries_.pop_front();
  remove_duplicates(found_keys);
  if (pending.query.max_goal_count > 0) return apply_goal_page(std::move(pending), found_keys);
  if (pending.delay == 0) return add_found_keys(found_keys);
  std::vector<KeyWord> keys;
  for (std::size_t offset = 0; offset < pending.delayed_keys.size(); offset += key_word_count_) {
    const auto key = std::span(pending.delayed_keys).subspan(offset, key_word_count_);
    if (find_key_index(found_keys, move_to_entrance(key))) append_keys(keys, key);
  }
  add_found_keys(keys);
}

void SolutionCounter::add_queries(std::vector<KeyWord> keys) {
  std::map<std::uint32_t, std::vector<KeyWord>> keys_by_delay;
  if (reduction_ == nullptr) {
    if (find_layer(0) == nullptr) return add_found_keys(keys);
    keys_by_delay[0] = std::exchange(keys, {});
  }
  for (std::size_t offset = 0; offset < keys.size(); offset += key_word_count_) {
    const auto key = std::span(keys).subspan(offset, key_word_count_);
    append_keys(keys_by_delay[reduction_->get_delay(space_->decode_key(key))], key);
  }
  for (auto& [delay, delayed_keys] : keys_by_delay) {
    const wire::TraceLayer* const layer = find_layer(delay);
    if (layer == nullptr || delayed_keys.empty()) continue;
    if (delay == 0) {
      queries_.push_back({{*layer, 0, std::move(delayed_keys)}});
      continue;
    }
    record_probe("engine.count_delayed_positions");
    std::vector<KeyWord> stored_keys;
    for (std::size_t offset = 0; offset < delayed_keys.size(); offset += key_word_count_) {
      append_keys(stored_keys,
                  move_to_entrance(std::span(delayed_keys).subspan(offset, key_word_count_)));
    }
    remove_duplicates(stored_keys);
    queries_.push_back({{*layer, 0, std::move(stored_keys)}, delay, std::move(delayed_keys)});
  }
}

const std::vector<std::size_t>& SolutionCounter::find_deeper_neighbors(
    std::span<const KeyWord> key) {
  neighbor_indices_.clear();
  scanner_.visit_neighbors(key, [this](std::span<const KeyWord> neighbors) {
    for (; !neighbors.empty(); neighbors = neighbors.subspan(key_word_count_)) {
      if (const auto index = find_key_index(deeper_keys_, neighbors.first(key_word_count_)))
        neighbor_indices_.push_back(*index);
    }
  });
  return neighbor_indices_;
}

void SolutionCounter::complete_depth() {
  remove_duplicates(keys_);
  std::vector<PathCount> counts(keys_.size() / key_word_count_, deeper_keys_.empty() ? 1 : 0);
  for (std::size_t index = 0; index < counts.size() && !deeper_keys_.empty(); ++index) {
    const auto key = std::span(keys_).subspan(index * key_word_count_, key_word_count_);
    for (const std::size_t neighbor_index : find_deeper_neighbors(key)) {
      counts[index] += path_counts_[neighbor_index];
      if (depth_ > 0) continue;
      append_keys(
          first_move_keys_,
          std::span(deeper_keys_).subspan(neighbor_index * key_word_count_, key_word_count_));
    }
  }
  if (counts.empty() || counts.front() == 0)
    throw CorruptDataError(fmt::format("no optimal solution passes depth={}", depth_));
  path_counts_ = std::move(counts);
  deeper_keys_ = std::exchange(keys_, {});
  distinct_word_count_ = 0;
  cursor_ = {};
}

const LayerQuery* SolutionCounter::prepare_query() {
  while (queries_.empty() && depth_ > 0) {
    if (cursor_.word_count < deeper_keys_.size()) {
      add_queries(subtract_keys(
          scanner_.take_neighbors(deeper_keys_, cursor_, max_query_key_count_ * key_word_count_),
          deeper_keys_, key_word_count_));
    } else {
      complete_depth();
      --depth_;
    }
  }
  if (!queries_.empty()) return &queries_.front().query;
  keys_ = space_->get_start_key();
  complete_depth();
  return nullptr;
}

OptimalSolutions SolutionCounter::build_solutions(const Puzzle& puzzle) {
  // A Move has about 100 bytes and a path, and the job's result holds it in several encodings.
  constexpr std::uint64_t kBytesPerFirstMove = 2048;
  const std::size_t move_count = first_move_keys_.size() / key_word_count_;
  reserve_memory(move_count * kBytesPerFirstMove, move_count);
  std::set<Position> positions;
  for (std::size_t offset = 0; offset < first_move_keys_.size(); offset += key_word_count_)
    positions.insert(
        space_->decode_key(std::span(first_move_keys_).subspan(offset, key_word_count_)));
  OptimalSolutions solutions{path_counts_.front().str(), {}};
  ScalarGenerator generator(puzzle);
  for (const Position& position : positions) {
    throw_if_stopped(limits_.stop_token);
    PieceAnchors anchors = get_start_position(puzzle);
    solutions.first_moves.push_back(derive_move(puzzle, generator, anchors, position));
  }
  return solutions;
}

}  // namespace neroli
