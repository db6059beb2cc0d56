#include "search/positions/block_plan.h"

#include <gtest/gtest.h>

#include <numeric>

#include "search/runs/slice_reader.h"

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

TEST(BlockPlanTest, DividesOversizedPrefixByWholeKeys) {
  std::vector<KeyWord> keys;
  for (KeyWord index = 0; index < 20'000; ++index) keys.insert(keys.end(), {index, 7});
  const auto run = encode_run(keys, 2);
  StepInput input{.intervals = {PrefixInterval{}}};
  input.slices[kAcceptedRole] = {{run.chunks, run.payload}};
  SliceReader reader(2);
  reader.open_slices(input.slices[kAcceptedRole]);
  DecodedKeys block_keys;
  std::vector<std::uint64_t> key_counts;
  for (const KeyBlock& block : plan_key_blocks(input, 5000, 2)) {
    key_counts.push_back(reader.read_keys(block.interval, block_keys, block.end_key).count);
  }
  EXPECT_EQ(key_counts, (std::vector<std::uint64_t>{0, 5120, 5120, 5120, 4640, 0}));
}

}  // namespace
}  // namespace neroli
