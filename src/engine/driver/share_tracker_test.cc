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

TEST(ShareTrackerTest, KeepsRevokedMachinesForAboutItsAgeUpToTheShareChangeDelay) {
  using namespace std::chrono_literals;
  const SearchTuning tuning;
  for (const auto& [age, delay] :
       {std::pair{0ms, 50ms}, std::pair{500ms, 550ms}, std::pair{60'000ms, 2000ms}}) {
    ShareTracker tracker(tuning);
    wire::SearchState state;
    state.set_width(4);
    for (NodeId node_id = 0; node_id < 4; ++node_id) state.add_members()->set_node_id(node_id);
    const auto get_max_width = [&](Duration time) {
      wire::RoundSummary directives;
      tracker.add_directives(state, TimePoint() + time, directives);
      return directives.max_width();
    };
    tracker.set_share({{0, 1, 2, 3}, ""});
    EXPECT_EQ(get_max_width({}), 4);
    tracker.set_share({{0, 1}, ""});
    EXPECT_EQ(get_max_width(age), 4) << "age_ms=" << age.count();
    EXPECT_EQ(get_max_width(age + delay - 1ms), 4) << "age_ms=" << age.count();
    EXPECT_EQ(get_max_width(age + delay), 2) << "age_ms=" << age.count();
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
