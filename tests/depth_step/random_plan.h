#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>
#include <vector>

#include "tests/depth_step/planned_search.h"

namespace neroli {

inline std::vector<Key> split_keys(std::span<const KeyWord> words, std::size_t key_word_count) {
  std::vector<Key> keys;
  for (; !words.empty(); words = words.subspan(key_word_count)) {
    keys.emplace_back(words.begin(), words.begin() + key_word_count);
  }
  return keys;
}

// Returns the keys of `runs`, and expects each to belong to the owner of its run.
inline std::multiset<Key> decode_owned_runs(const std::vector<OwnedRun>& runs,
                                            const PartitionMap& partition_map,
                                            std::size_t key_word_count) {
  std::multiset<Key> keys;
  for (const auto& [owner, run] : runs) {
    std::vector<KeyWord> words;
    decode_slice({run.chunks, run.payload}, key_word_count, words);
    EXPECT_GT(run.digest.count, 0);
    for (const Key& key : split_keys(words, key_word_count)) {
      const auto next_range = std::ranges::upper_bound(partition_map.first_prefixes, key.back());
      EXPECT_EQ(partition_map.owners[next_range - partition_map.first_prefixes.begin() - 1], owner);
      keys.insert(key);
    }
  }
  return keys;
}

// Returns 0 and up to 63 other ascending prefixes that are at, next to or between keys of `runs`.
inline std::vector<KeyWord> draw_boundaries(const std::vector<const Run*>& runs,
                                            std::mt19937_64& random) {
  std::set<KeyWord> boundaries{0};
  for (auto count = runs.empty() ? 0 : (1U << (random() % 7)) - 1; count > 0; --count) {
    const std::vector<Chunk>& chunks = runs[random() % runs.size()]->chunks;
    const Chunk& chunk = chunks[random() % chunks.size()];
    const KeyWord half_span = (chunk.last_prefix - chunk.first_prefix) / 2;
    boundaries.insert(chunk.first_prefix + (half_span * (random() % 3)) + (random() % 2));
  }
  return {boundaries.begin(), boundaries.end()};
}

inline DepthPlan create_random_plan(const std::vector<const Run*>& runs, std::mt19937_64& random) {
  DepthPlan plan;
  plan.partition_map.first_prefixes = draw_boundaries(runs, random);
  plan.partition_map.owners.resize(plan.partition_map.first_prefixes.size());
  for (std::uint32_t& owner : plan.partition_map.owners) owner = random() % 5;
  const std::vector<KeyWord> boundaries = draw_boundaries(runs, random);
  plan.tasks.assign(1 + (random() % 4), {});
  for (std::size_t index = 0; index < boundaries.size(); ++index) {
    const KeyWord last = index + 1 < boundaries.size() ? boundaries[index + 1] - 1 : ~KeyWord{0};
    plan.tasks[random() % plan.tasks.size()].push_back({boundaries[index], last});
  }
  std::erase(plan.tasks, std::vector<PrefixInterval>{});
  return plan;
}

}  // namespace neroli
