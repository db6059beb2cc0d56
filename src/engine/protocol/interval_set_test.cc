#include "engine/protocol/interval_set.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

TEST(IntervalSetTest, MergesOverlappingAndAdjacentIntervals) {
  const IntervalSet expected{{0, 9}, {11, kMaxPrefix}};
  EXPECT_EQ(merge_intervals({{20, 30}, {5, 9}, {0, 4}, {0, 2}, {11, kMaxPrefix}}), expected);
}

TEST(IntervalSetTest, DeltaCoderSendsOnlyChangedBoundaries) {
  IntervalDeltaCoder encoder;
  IntervalDeltaCoder decoder;
  const auto count_boundaries = [&](const IntervalSet& intervals) {
    const BoundaryList difference = encoder.encode_next(intervals);
    EXPECT_EQ(decoder.decode_next(difference), intervals);
    return difference.size();
  };
  EXPECT_EQ(count_boundaries({{0, 9}, {20, kMaxPrefix}}), 3);
  EXPECT_EQ(count_boundaries({{0, 9}, {20, kMaxPrefix}}), 0);
  EXPECT_EQ(count_boundaries({{0, 14}, {20, kMaxPrefix}}), 2);
  EXPECT_EQ(count_boundaries({}), 3);
}

}  // namespace
}  // namespace neroli
