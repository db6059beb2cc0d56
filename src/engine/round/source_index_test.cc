#include "engine/round/source_index.h"

#include <gmock/gmock.h>

#include <array>

namespace neroli {
namespace {

TEST(SourceIndexTest, ReturnsAPrefixOnceWhenItsOwnerAndThoseOfItsNeighborsAreSealed) {
  const PartitionMap input_map{{0, 10, 20, 30}, {0, 1, 2, 1}};
  SourceIndex index;
  index.add_prefix(1, std::array{0U, 9U}, input_map);
  index.add_prefix(2, {}, input_map);
  index.add_prefix(3, std::array{2U, 19U, 20U}, input_map);
  index.add_prefix(4, std::array{30U, 99U}, input_map);
  index.add_prefix(25, std::array{5U}, input_map);

  EXPECT_EQ(index.take_sealed_intervals({false, false, false}), IntervalSet());
  EXPECT_EQ(index.take_sealed_intervals({true, false, false}), (IntervalSet{{1, 2}}));
  EXPECT_EQ(index.take_sealed_intervals({true, true, false}), (IntervalSet{{4, 4}}))
      << "prefix=25 awaits its old owner";
  EXPECT_EQ(index.take_sealed_intervals({true, true, true}), (IntervalSet{{3, 3}, {25, 25}}));
  EXPECT_EQ(index.take_sealed_intervals({true, true, true}), IntervalSet());
}

}  // namespace
}  // namespace neroli
