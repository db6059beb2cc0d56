#include "engine/driver/share_tracker.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

TEST(ShareTrackerTest, AWideningThatWasAlreadyPlannedDoesNotRaiseTheLimit) {
  const SearchTuning tuning;
  ShareTracker tracker(tuning);
  tracker.set_share({{0, 1, 2, 3}, ""});
  wire::SearchState state;
  for (NodeId node_id = 0; node_id < 5; ++node_id) state.add_members()->set_node_id(node_id);
  for (const std::uint32_t width : {1, 5, 4}) {
    state.set_width(width);
    wire::RoundSummary directives;
    tracker.add_directives(state, TimePoint(), directives);
    EXPECT_EQ(directives.max_width(), 4) << "width=" << width;
  }
}

TEST(ShareTrackerTest, WithoutAShareLimitsOnlyASearchThatHadAtMostOneMachine) {
  const SearchTuning tuning;
  ShareTracker tracker(tuning);
  wire::SearchState state;
  state.set_width(1);
  for (NodeId node_id = 0; node_id < 3; ++node_id) state.add_members()->set_node_id(node_id);
  for (const std::uint32_t share_size : {0, 1, 3}) {
    state.set_share_size(share_size);
    wire::RoundSummary directives;
    tracker.add_directives(state, TimePoint(), directives);
    EXPECT_EQ(directives.max_width(), share_size <= 1 ? 1 : 0) << "share_size=" << share_size;
  }
}

}  // namespace
}  // namespace neroli
