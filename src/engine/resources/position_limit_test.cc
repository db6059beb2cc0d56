#include "engine/resources/position_limit.h"

#include <gtest/gtest.h>

#include "engine/resources/test_helpers.h"

namespace neroli {
namespace {

TEST(PositionLimitTest, AllowsExactlyTheLimitWithAnyNumberOfDuplicates) {
  PositionLimit limit(1000, 900, 1, MemoryAccountant());
  limit.add_positions(100);
  for (int index = 0; index < 50; ++index) limit.add_successors(create_keys(0, 1000));
  EXPECT_FALSE(limit.is_exceeded());
  limit.add_positions(1);
  EXPECT_TRUE(limit.is_exceeded());
}

TEST(PositionLimitTest, DetectsDistinctSuccessorsBeforeTheyAreCounted) {
  for (const int shift : {0, 20, 45}) {
    PositionLimit limit(1000, 1, 1, MemoryAccountant());
    limit.add_successors(create_keys(0, 2000, KeyWord{1} << shift));
    EXPECT_TRUE(limit.is_exceeded()) << "shift=" << shift;
  }
}

TEST(PositionLimitTest, DetectsSuccessorsWhileOnlyTheHeadroomIsFree) {
  const MemoryAccountant accountant(/*capacity_bytes=*/10'000, /*headroom_bytes=*/2000);
  const MemoryReservation run_memory = accountant.charge_bytes(8000);
  PositionLimit limit(1000, 1, 1, accountant);
  limit.add_successors(create_keys(0, 2000));
  EXPECT_TRUE(limit.is_exceeded());
}

TEST(PositionLimitTest, UsesOnlyCountedPositionsWithoutMemory) {
  PositionLimit limit(1000, 1, 1, MemoryAccountant(10));
  limit.add_successors(create_keys(0, 5000));
  EXPECT_FALSE(limit.is_exceeded());
  limit.add_positions(1000);
  EXPECT_TRUE(limit.is_exceeded());
}

}  // namespace
}  // namespace neroli
