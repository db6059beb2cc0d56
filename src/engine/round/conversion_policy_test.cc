#include "engine/round/conversion_policy.h"

#include <gtest/gtest.h>

#include "search/matrices/matrix_choice.h"

namespace neroli {
namespace {

// A search of matrices that has passed its peak, and whose depths shrink by 5% each.
class ConversionPolicyTest : public ::testing::Test {
 protected:
  ConversionPolicyTest() {
    state.set_representation_kind(static_cast<std::uint32_t>(RepresentationKind::kAuto));
    state.set_representation_id(RepresentationChoice{RepresentationKind::kMatrices}.encode_id());
    state.set_width(1);
    state.set_thread_count(1);
    state.set_converted_depth(1);
    for (const std::uint64_t count : {1, 100, 400'000, 1220, 1160, 1100, 1050, 1000})
      state.add_depth_histogram(1000 * count);
    set_nanoseconds_per_position(1000);
  }

  void set_nanoseconds_per_position(std::uint64_t nanoseconds) {
    state.set_work_nanoseconds(nanoseconds * *state.depth_histogram().rbegin());
  }

  wire::SearchState state;
};

TEST_F(ConversionPolicyTest, ReversionMustRepayItsCost) {
  EXPECT_TRUE(is_reversion_due(state, {}));
  set_nanoseconds_per_position(100);
  EXPECT_FALSE(is_reversion_due(state, {}));
}

TEST_F(ConversionPolicyTest, ReversionReplacesNarrowingUnlessPositionsAreSlower) {
  state.set_width(500);
  set_nanoseconds_per_position(100);
  EXPECT_TRUE(is_reversion_due(state, {}));
  set_nanoseconds_per_position(20);
  EXPECT_FALSE(is_reversion_due(state, {}));
}

TEST_F(ConversionPolicyTest, SearchThatGrowsOrIsNearItsPeakKeepsMatrices) {
  state.set_depth_histogram(2, 4'000'000);
  EXPECT_FALSE(is_reversion_due(state, {}));
  state.set_depth_histogram(2, 400'000'000);
  state.set_depth_histogram(3, 900'000);
  EXPECT_FALSE(is_reversion_due(state, {}));
}

TEST_F(ConversionPolicyTest, PeakBeforeTheLastConversionDoesNotCount) {
  state.set_converted_depth(3);
  EXPECT_FALSE(is_reversion_due(state, {}));
}

TEST_F(ConversionPolicyTest, ForcedMatricesAndCollectedGoalsPreventReversion) {
  wire::SearchState forced = state;
  forced.set_representation_kind(static_cast<std::uint32_t>(RepresentationKind::kMatrices));
  EXPECT_FALSE(is_reversion_due(forced, {}));
  state.mutable_phase()->set_collects_goals(true);
  EXPECT_FALSE(is_reversion_due(state, {}));
}

TEST_F(ConversionPolicyTest, ConversionWaitsOnceForWideningUnlessTheDepthsGrowFaster) {
  NodeResources node;
  node.node_count = 500;
  for (int slot = 0; slot < 500; ++slot) state.add_members();
  state.set_depth(8);
  state.set_width(75);
  EXPECT_TRUE(should_defer_conversion(state, 40'000'000, node));
  EXPECT_FALSE(should_defer_conversion(state, 2'000'000, node));
  wire::SearchState deferred = state;
  deferred.set_deferred_choice_depth(8);
  EXPECT_FALSE(should_defer_conversion(deferred, 40'000'000, node));
  state.set_depth_histogram(7, 8'000'000);
  EXPECT_FALSE(should_defer_conversion(state, 40'000'000, node));
}

TEST_F(ConversionPolicyTest, RevertedSearchReconsidersMatricesOnlyAfterRenewedGrowth) {
  std::vector<std::uint64_t> counts{1'000'000, 900'000};
  EXPECT_FALSE(is_matrix_choice_due(counts, 1'900'000));
  counts.push_back(4'000'000);
  EXPECT_TRUE(is_matrix_choice_due(counts, 5'900'000));
}

}  // namespace
}  // namespace neroli
