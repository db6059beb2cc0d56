#include "search/moves/neighbor_scanner.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/errors.h"
#include "search/keys/key_set.h"
#include "tests/support/sparse_puzzle.h"
#include "unbounded_puzzle.h"

namespace neroli {
namespace {

std::vector<KeyWord> list_sorted_neighbors(const PositionSpace& space,
                                           std::span<const KeyWord> keys) {
  const std::size_t word_count = space.get_key_word_count();
  const auto generator = space.create_move_generator();
  std::vector<KeyWord> neighbors;
  for (; !keys.empty(); keys = keys.subspan(word_count))
    append_keys(neighbors, generator->expand_keys(keys.first(word_count)).successors);
  neighbors.resize(sort_unique_keys(neighbors, word_count).size());
  return neighbors;
}

TEST(NeighborScannerTest, BoundedPartsHaveAllNeighborsOfUnboundedPuzzles) {
  constexpr std::size_t kTargetWordCount = 20'000;
  constexpr std::size_t kMaxWordCount = 20 * kTargetWordCount;
  int partial_count = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    const auto space =
        create_position_space(seed < 5 ? create_sparse_puzzle(6 + (4 * static_cast<int>(seed)))
                                       : generate_unbounded_puzzle(seed));
    const std::size_t word_count = space->get_key_word_count();
    std::vector<KeyWord> keys = list_sorted_neighbors(*space, space->get_start_key());
    if (keys.size() > kMaxWordCount) continue;
    keys.resize(std::min(keys.size(), kMaxWordCount / (keys.size() + 1) * word_count));
    const std::vector<KeyWord> expected = list_sorted_neighbors(*space, keys);

    NeighborScanner scanner(*space);
    std::vector<KeyWord> neighbors;
    for (NeighborCursor cursor; cursor.word_count < keys.size();) {
      const std::vector<KeyWord> part = scanner.take_neighbors(keys, cursor, kTargetWordCount);
      EXPECT_LE(part.size(), scanner.get_max_part_word_count(kTargetWordCount));
      partial_count += cursor.partial_word_count > 0 ? 1 : 0;
      append_keys(neighbors, part);
    }
    neighbors.resize(sort_unique_keys(neighbors, word_count).size());
    EXPECT_EQ(neighbors, expected);
    EXPECT_EQ(scanner.select_neighbors(keys, keys), intersect_keys(expected, keys, word_count));
    EXPECT_EQ(scanner.select_neighbors(keys, expected), expected);
  }
  EXPECT_GT(partial_count, 10);
}

TEST(NeighborScannerTest, StopsWithinTheNeighborsOfOnePosition) {
  const auto space = create_position_space(create_sparse_puzzle(/*piece_count=*/100));
  std::stop_source stop_source;
  NeighborScanner scanner(*space, stop_source.get_token());
  int call_count = 0;
  const auto request_stop = [&](std::span<KeyWord> neighbors) {
    EXPECT_LT(neighbors.size_bytes(), 1 << 20);
    ++call_count;
    stop_source.request_stop();
  };
  EXPECT_THROW(scanner.visit_neighbors(space->get_start_key(), request_stop), TaskStoppedError);
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace neroli
