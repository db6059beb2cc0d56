#pragma once

#include <algorithm>
#include <future>
#include <limits>
#include <vector>

#include "reference/key_layout.h"
#include "reference/move_generator.h"
#include "reference/position_set.h"

namespace neroli::reference {

// The operations of a breadth-first search on sets of positions. It starts its
// own threads for large sets.
template <std::size_t WordCount>
class FrontierSearch {
 public:
  using Set = PositionSet<WordCount>;
  using Key = typename Set::Key;
  using Shard = typename Set::Shard;

  FrontierSearch(const Puzzle& puzzle, const KeyLayout& layout, std::size_t max_thread_count)
      : layout_(layout), generator_(puzzle), max_thread_count_(max_thread_count) {}

  [[nodiscard]] Key pack_position(const Position& position) const {
    Key key{};
    layout_.pack_position(position, key);
    return key;
  }

  [[nodiscard]] Position unpack_position(const Key& key) const {
    Position position;
    layout_.unpack_position(key, position);
    return position;
  }

  // Returns the neighbors of `current` that are in neither `current` nor `previous`. Moves are
  // reversible, so for two consecutive depths this is the next depth. Once it has found more than
  // `max_key_count` keys, it may return only a subset of more than that size.
  [[nodiscard]] Set expand_depth(
      const Set& previous, const Set& current,
      std::uint64_t max_key_count = std::numeric_limits<std::uint64_t>::max()) const {
    const std::size_t thread_count = choose_thread_count(current);
    // Expanding a fraction of `current` per round bounds the memory for duplicate successors.
    const std::size_t round_count = std::clamp<std::size_t>(current.count_keys() / 1024, 1, 16);
    std::vector<std::array<Shard, Set::kShardCount>> successors(thread_count);
    Set next;
    for (std::size_t round = 0; round < round_count && next.count_keys() <= max_key_count;
         ++round) {
      run_threads(thread_count, [&](std::size_t thread_index) {
        generate_successors(current, (round * thread_count) + thread_index,
                            round_count * thread_count, successors[thread_index]);
      });
      visit_shards(thread_count, [&](std::size_t index) {
        Shard candidates;
        for (auto& thread_successors : successors) {
          Shard& keys = thread_successors[index];
          candidates.insert(candidates.end(), keys.begin(), keys.end());
          keys.clear();
        }
        std::sort(candidates.begin(), candidates.end());
        candidates.erase(std::unique(candidates.begin(), candidates.end()), candidates.end());
        subtract_keys(candidates, previous.shards[index]);
        subtract_keys(candidates, current.shards[index]);
        subtract_keys(candidates, next.shards[index]);
        Shard merged(next.shards[index].size() + candidates.size());
        std::ranges::merge(next.shards[index], candidates, merged.begin());
        next.shards[index] = std::move(merged);
      });
    }
    return next;
  }

  [[nodiscard]] Set select_goals(const Set& positions) const {
    Set goals;
    visit_shards(choose_thread_count(positions), [&](std::size_t index) {
      Position position;
      for (const Key& key : positions.shards[index]) {
        layout_.unpack_position(key, position);
        if (generator_.is_goal(position)) goals.shards[index].push_back(key);
      }
    });
    return goals;
  }

 private:
  [[nodiscard]] std::size_t choose_thread_count(const Set& positions) const {
    constexpr std::size_t kMinKeysPerThread = 16384;
    return std::clamp<std::size_t>(positions.count_keys() / kMinKeysPerThread, 1,
                                   max_thread_count_);
  }

  template <typename Task>
  static void run_threads(std::size_t thread_count, const Task& task) {
    std::vector<std::future<void>> futures;
    for (std::size_t thread_index = 1; thread_index < thread_count; ++thread_index) {
      futures.push_back(std::async(std::launch::async, task, thread_index));
    }
    task(0);
    for (std::future<void>& future : futures) future.get();
  }

  template <typename Visitor>
  static void visit_shards(std::size_t thread_count, const Visitor& visit) {
    run_threads(thread_count, [&](std::size_t thread_index) {
      for (std::size_t index = thread_index; index < Set::kShardCount; index += thread_count) {
        visit(index);
      }
    });
  }

  // Both arguments are ascending.
  static void subtract_keys(Shard& keys, const Shard& excluded) {
    Shard difference;
    difference.reserve(keys.size());
    std::ranges::set_difference(keys, excluded, std::back_inserter(difference));
    keys = std::move(difference);
  }

  // Expands one of `slice_count` equal slices of each shard.
  void generate_successors(const Set& positions, std::size_t slice_index, std::size_t slice_count,
                           std::array<Shard, Set::kShardCount>& successors) const {
    MoveGenerator generator = generator_;
    Position position;
    for (const Shard& shard : positions.shards) {
      const std::size_t end = shard.size() * (slice_index + 1) / slice_count;
      for (std::size_t index = shard.size() * slice_index / slice_count; index < end; ++index) {
        layout_.unpack_position(shard[index], position);
        generator.visit_neighbors(position, [&](const Position& neighbor) {
          const Key key = pack_position(neighbor);
          successors[Set::get_shard_index(key)].push_back(key);
        });
      }
    }
  }

  const KeyLayout& layout_;
  MoveGenerator generator_;
  std::size_t max_thread_count_;
};

}  // namespace neroli::reference
