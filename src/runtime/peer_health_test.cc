// Durations are simulated time.

#include "runtime/peer_health.h"

#include <gtest/gtest.h>

#include "testing/simulation/simulator.h"

namespace neroli::simulation {
namespace {

// Node 0 awaits node 1.
class PeerHealthTest : public ::testing::Test {
 protected:
  PeerHealthTest() { watch.set_awaited(1, true); }

  bool wait_for_failure(Duration timeout) {
    return simulator.run_until([this] { return has_failed; }, timeout);
  }

  Simulator simulator{{.node_count = 3}, [](Environment& /*environment*/) { return nullptr; }};
  PeerHealth& health = *simulator.get_environment(0).peer_health;
  bool has_failed = false;
  PeerWatch watch{health, 1s,
                  [this](NodeId /*peer_id*/, PeerFailure /*cause*/) { has_failed = true; }};
};

TEST_F(PeerHealthTest, ReportsASilentPeerAtTheTimeout) {
  simulator.power_off_node(1);
  EXPECT_FALSE(wait_for_failure(900ms));
  EXPECT_TRUE(wait_for_failure(200ms));
  EXPECT_TRUE(health.is_suspected(1));
}

TEST_F(PeerHealthTest, BacksOffAfterAFalseSuspicionAndDecays) {
  const auto is_pause_reported = [this] {
    has_failed = false;
    watch.set_awaited(1, false);
    watch.set_awaited(1, true);
    simulator.pause_node(1);
    simulator.run_for(2500ms);
    simulator.resume_node(1);
    simulator.run_for(30s);
    return has_failed;
  };
  EXPECT_TRUE(is_pause_reported());
  EXPECT_GT(health.get_backoff(), 1s);
  EXPECT_FALSE(is_pause_reported());
  simulator.run_for(2min);
  EXPECT_EQ(health.get_backoff(), 0s);
  EXPECT_TRUE(is_pause_reported());
}

TEST_F(PeerHealthTest, DoesNotBackOffForAPeerThatWasDown) {
  simulator.pause_node(1);
  simulator.run_for(15s);
  simulator.resume_node(1);
  simulator.run_for(1s);
  EXPECT_TRUE(has_failed);
  EXPECT_EQ(health.get_backoff(), 0s);
}

TEST_F(PeerHealthTest, DoesNotBackOffForAPeerWhoseLinksLosePings) {
  for (const NodeId sender : {0, 2})
    simulator.get_network().set_link_state(sender, 1, LinkState::kSilent);
  ASSERT_TRUE(wait_for_failure(2s));
  simulator.get_environment(1).network->send_message(0, Channel::kSearchData, "frame");
  simulator.run_for(1s);
  EXPECT_EQ(health.get_backoff(), 0s);
}

TEST_F(PeerHealthTest, BackoffDoesNotDelayARefusal) {
  health.raise_backoff(10s);
  simulator.crash_node(1);
  EXPECT_TRUE(wait_for_failure(300ms));
}

TEST_F(PeerHealthTest, ExtraTimeoutEndsWithItsWatch) {
  {
    PeerWatch other_watch(health, 1s, nullptr);
    other_watch.set_extra_timeout(5s);
    EXPECT_EQ(health.get_extra_timeout(), 5s);
  }
  EXPECT_EQ(health.get_extra_timeout(), 0s);
}

TEST_F(PeerHealthTest, ReportsARefusingPeerBeforeTheTimeout) {
  simulator.crash_node(1);
  EXPECT_TRUE(wait_for_failure(300ms));
}

TEST_F(PeerHealthTest, ReachesAPeerAroundAStalledLink) {
  simulator.get_network().set_link_state(0, 1, LinkState::kSilent);
  EXPECT_FALSE(wait_for_failure(3s));
}

TEST_F(PeerHealthTest, OwnPauseDoesNotCountAgainstAPeer) {
  simulator.pause_node(0);
  simulator.run_for(10s);
  simulator.resume_node(0);
  EXPECT_FALSE(wait_for_failure(10s));
}

TEST_F(PeerHealthTest, BusyEventThreadIsNotStarved) {
  simulator.get_options().event_duration = {2s, 2s, 0, 2s};
  simulator.run_for(60s);
  EXPECT_FALSE(health.check_starvation());
}

TEST_F(PeerHealthTest, ProcessThatRarelyRunsIsStarved) {
  for (int count = 0; count < 8; ++count) {
    simulator.pause_node(0);
    simulator.run_for(2s);
    simulator.resume_node(0);
    simulator.run_for(1ms);
  }
  EXPECT_TRUE(health.check_starvation());
}

TEST_F(PeerHealthTest, FewPunctualTicksDoNotHideAStarvation) {
  health.check_starvation();
  for (int count = 0; count < 12; ++count) {
    simulator.pause_node(0);
    simulator.run_for(700ms);
    simulator.resume_node(0);
    simulator.run_for(count % 3 == 0 ? 80ms : 1ms);
  }
  EXPECT_TRUE(health.check_starvation());
}

TEST_F(PeerHealthTest, UrgentCheckFindsAStarvationSooner) {
  health.check_starvation();
  for (int count = 0; count < 5; ++count) {
    simulator.pause_node(0);
    simulator.run_for(700ms);
    simulator.resume_node(0);
    simulator.run_for(1ms);
  }
  EXPECT_FALSE(health.check_starvation());
  EXPECT_TRUE(health.check_starvation(/*is_urgent=*/true));
}

TEST_F(PeerHealthTest, AnswersOvertakeSearchData) {
  simulator.get_options().link_time_per_byte = 1s;
  simulator.get_environment(1).network->send_message(0, Channel::kSearchData, std::string(60, 'x'));
  EXPECT_FALSE(wait_for_failure(30s));
}

TEST_F(PeerHealthTest, LinkCheckFindsALinkThatIsCutInOneDirection) {
  simulator.get_network().set_link_state(2, 0, LinkState::kSilent);
  std::set<NodeId> unreachable_ids;
  health.check_links({1, 2}, 1s,
                     [&](const std::set<NodeId>& node_ids) { unreachable_ids = node_ids; });
  simulator.run_for(2s);
  EXPECT_EQ(unreachable_ids, std::set<NodeId>{2});
}

TEST_F(PeerHealthTest, LinkCheckDoesNotWaitForACrashedPeer) {
  simulator.crash_node(2);
  std::set<NodeId> unreachable_ids;
  health.check_links({1, 2}, 10s,
                     [&](const std::set<NodeId>& node_ids) { unreachable_ids = node_ids; });
  simulator.run_for(1s);
  EXPECT_EQ(unreachable_ids, std::set<NodeId>{2});
}

}  // namespace
}  // namespace neroli::simulation
