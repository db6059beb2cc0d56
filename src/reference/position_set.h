#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <iterator>
#include <optional>
#include <vector>

namespace neroli::reference {

// An exact set of packed positions, split by hash so that threads can work on separate shards.
template <std::size_t WordCount>
struct PositionSet {
  using Key = std::array<std::uint64_t, WordCount>;
  using Shard = std::vector<Key>;

  static constexpr unsigned kShardBitCount = 6;
  static constexpr std::size_t kShardCount = std::size_t{1} << kShardBitCount;

  std::array<Shard, kShardCount> shards{};  // Each is strictly ascending.

  static std::size_t get_shard_index(const Key& key) {
    std::uint64_t hash = 0;
    for (const std::uint64_t word : key) hash = (hash ^ word ^ (word >> 32U)) * 0x9E3779B97F4A7C15U;
    return hash >> (64 - kShardBitCount);
  }

  static PositionSet make_singleton(const Key& key) {
    PositionSet set;
    set.shards[get_shard_index(key)].push_back(key);
    return set;
  }

  [[nodiscard]] std::uint64_t count_keys() const {
    std::uint64_t key_count = 0;
    for (const Shard& shard : shards) key_count += shard.size();
    return key_count;
  }

  // Precondition: the set is not empty.
  [[nodiscard]] Key find_smallest_key() const {
    std::optional<Key> smallest;
    for (const Shard& shard : shards) {
      if (!shard.empty() && (!smallest || shard.front() < *smallest)) smallest = shard.front();
    }
    return smallest.value();
  }

  [[nodiscard]] PositionSet intersect_with(const PositionSet& other) const {
    PositionSet intersection;
    for (std::size_t index = 0; index < kShardCount; ++index) {
      std::ranges::set_intersection(shards[index], other.shards[index],
                                    std::back_inserter(intersection.shards[index]));
    }
    return intersection;
  }
};

}  // namespace neroli::reference
