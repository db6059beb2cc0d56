#include "search/moves/neighbor_scanner.h"

#include <algorithm>
#include <utility>

#include "base/stop_scope.h"
#include "search/keys/key_array.h"
#include "search/keys/key_set.h"

namespace neroli {
namespace {

constexpr std::size_t kScannerBufferWordCount = 16 << 10;

}  // namespace

std::size_t choose_batch_key_count(const PositionSpace& space, const MoveGenerator& generator,
                                   std::size_t successor_word_limit) {
  const std::size_t move_count =
      std::min(space.get_max_move_count(), generator.get_max_pass_move_count());
  const std::size_t word_count = (move_count + 1) * space.get_key_word_count();
  return std::clamp<std::size_t>(successor_word_limit / word_count, 1,
                                 generator.get_max_batch_size());
}

NeighborScanner::NeighborScanner(const PositionSpace& space, std::stop_token stop_token)
    : generator_(space.create_move_generator()),
      stop_token_(std::move(stop_token)),
      key_word_count_(space.get_key_word_count()),
      batch_word_count_(choose_batch_key_count(space, *generator_, kScannerBufferWordCount) *
                        key_word_count_),
      sorter_(key_word_count_) {
  generator_->set_successor_sink(kScannerBufferWordCount,
                                 std::bind_front(&NeighborScanner::pass_successors, this));
}

void NeighborScanner::pass_successors(std::span<KeyWord> successors) {
  throw_if_stopped(stop_token_);
  successor_count_ += successors.size() / key_word_count_;
  (*sink_)(successors);
}

void NeighborScanner::remove_duplicates(std::vector<KeyWord>& keys) {
  keys.resize(sorter_.sort_unique_keys(keys).size());
}

void NeighborScanner::visit_neighbors(std::span<const KeyWord> keys,
                                      const MoveGenerator::SuccessorSink& sink) {
  sink_ = &sink;
  while (!keys.empty()) {
    const std::span<const KeyWord> batch = keys.first(std::min(keys.size(), batch_word_count_));
    keys = keys.subspan(batch.size());
    pass_successors(generator_->expand_keys(batch).successors);
  }
}

std::vector<KeyWord> NeighborScanner::select_neighbors(std::span<const KeyWord> keys,
                                                       std::span<const KeyWord> candidates) {
  std::vector<KeyWord> selected;
  std::size_t distinct_word_count = 0;
  visit_neighbors(keys, [&](std::span<KeyWord> successors) {
    std::span<const KeyWord> rest = candidates;
    for (auto key = sorter_.sort_unique_keys(successors); !key.empty();
         key = key.subspan(key_word_count_)) {
      rest = rest.subspan(count_words_below(rest, key_word_count_, key.data()));
      if (!rest.empty() && are_keys_equal(rest.data(), key.data(), key_word_count_))
        append_keys(selected, key.first(key_word_count_));
    }
    if (selected.size() < (2 * distinct_word_count) + kScannerBufferWordCount) return;
    remove_duplicates(selected);
    distinct_word_count = selected.size();
  });
  remove_duplicates(selected);
  return selected;
}

std::size_t NeighborScanner::get_max_part_word_count(std::size_t target_word_count) const {
  return std::max(target_word_count + (target_word_count / 4), kScannerBufferWordCount) /
         key_word_count_ * key_word_count_;
}

// A part that overflows keeps its smallest keys, so the cursor does not depend on the order in
// which the generator lists them.
std::vector<KeyWord> NeighborScanner::take_neighbors(std::span<const KeyWord> keys,
                                                     NeighborCursor& cursor,
                                                     std::size_t target_word_count) {
  // A batch of keys is small enough that its neighbors seldom make a part overflow.
  constexpr std::size_t kPartWordsPerBatchWord = 256;
  const std::size_t max_word_count = get_max_part_word_count(target_word_count);
  const std::size_t batch_size =
      std::clamp(target_word_count / kPartWordsPerBatchWord / key_word_count_ * key_word_count_,
                 key_word_count_, batch_word_count_);
  std::vector<KeyWord> neighbors;
  Key last_key;  // If it is not empty, greater neighbors have been dropped.
  const auto compact_neighbors = [&] {
    remove_duplicates(neighbors);
    if (neighbors.size() <= max_word_count) return;
    neighbors.resize(max_word_count);
    last_key.assign(neighbors.end() - static_cast<std::ptrdiff_t>(key_word_count_),
                    neighbors.end());
  };
  const MoveGenerator::SuccessorSink add_neighbors = [&](std::span<KeyWord> successors) {
    append_keys_between(neighbors, successors, cursor.last_key, last_key, key_word_count_);
    if (2 * neighbors.size() >= 3 * max_word_count) compact_neighbors();
  };

  keys = keys.subspan(cursor.word_count);
  std::size_t size = cursor.partial_word_count;
  if (size > 0) {
    visit_neighbors(keys.first(size), add_neighbors);
    compact_neighbors();
  } else {
    const auto can_add_batch = [&] { return size < keys.size() && last_key.empty(); };
    // Most neighbors are duplicates, so they are removed whenever the array has doubled.
    do {
      const std::size_t sort_size =
          std::min(target_word_count, 2 * (neighbors.size() + kScannerBufferWordCount));
      do {
        const auto batch = keys.subspan(size, std::min(keys.size() - size, batch_size));
        size += batch.size();
        visit_neighbors(batch, add_neighbors);
      } while (can_add_batch() && neighbors.size() < sort_size);
      compact_neighbors();
    } while (can_add_batch() && 4 * neighbors.size() < 3 * target_word_count);
  }
  cursor = last_key.empty() ? NeighborCursor{cursor.word_count + size}
                            : NeighborCursor{cursor.word_count, size, std::move(last_key)};
  return neighbors;
}

}  // namespace neroli
