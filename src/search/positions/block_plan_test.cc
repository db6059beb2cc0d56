#include "search/positions/block_plan.h"

#include <gtest/gtest.h>

#include <numeric>

namespace neroli {
namespace {

std::vector<PrefixInterval> plan_blocks_for_keys(std::span<const KeyWord> keys,
                                                 std::size_t key_word_count,
                                                 std::vector<PrefixInterval> intervals) {
  const Run run = encode_run(keys, key_word_count);
  StepInput input;
  input.intervals = std::move(intervals);
  input.slices[kAcceptedRole] = {{run.chunks, run.payload}};
  return plan_blocks(input, 5000);
}

TEST(BlockPlanTest, CutsAtAlignedPrefixesAndKeepsIntervalEnds) {
  std::vector<KeyWord> keys(20'000);
  std::iota(keys.begin(), keys.end(), 0);
  const std::vector<PrefixInterval> expected_blocks = {
      {10, 4095}, {4096, 8191}, {8192, 9000}, {15'000, 16'000}};
  EXPECT_EQ(plan_blocks_for_keys(keys, 1, {{10, 9000}, {15'000, 16'000}}), expected_blocks);
}

TEST(BlockPlanTest, KeepsOversizedPrefixInOneBlock) {
  std::vector<KeyWord> keys;
  for (KeyWord index = 0; index < 20'000; ++index) keys.insert(keys.end(), {index, 7});
  EXPECT_EQ(plan_blocks_for_keys(keys, 2, {{}}), std::vector<PrefixInterval>(1));
}

}  // namespace
}  // namespace neroli
