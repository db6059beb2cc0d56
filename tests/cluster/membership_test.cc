// Durations are simulated time, so these tests do not depend on the machine's speed.

#include <gtest/gtest.h>

#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

// Returns true once every running node is healthy and lists exactly the running nodes as live.
bool wait_for_exact_views(TestCluster& cluster, Duration timeout) {
  const std::vector<NodeId> running_nodes = cluster.list_running_nodes();
  return cluster.wait_until(
      [&] {
        return std::ranges::all_of(running_nodes, [&](NodeId node) {
          return cluster.get_service(node).is_healthy() &&
                 cluster.get_host(node).list_live_nodes() == running_nodes;
        });
      },
      timeout);
}

class MembershipSizeTest : public testing::TestWithParam<std::size_t> {};

TEST_P(MembershipSizeTest, DetectsRefusingAndSilentNodes) {
  TestCluster cluster(GetParam());
  const auto get_follower = [&] {
    const std::vector<NodeId> nodes = cluster.list_running_nodes();
    return nodes[nodes[1] == cluster.get_coordinator_id() ? 2 : 1];
  };
  cluster.simulator.crash_node(get_follower());
  EXPECT_TRUE(wait_for_exact_views(cluster, 1s)) << "crashed follower";
  cluster.simulator.power_off_node(get_follower());
  EXPECT_TRUE(wait_for_exact_views(cluster, 3s)) << "silent follower";
  cluster.simulator.power_off_node(cluster.get_coordinator_id());
  EXPECT_TRUE(wait_for_exact_views(cluster, 3500ms)) << "silent coordinator";
  cluster.simulator.run_for(3s);
  cluster.simulator.crash_node(cluster.get_coordinator_id());
  EXPECT_TRUE(wait_for_exact_views(cluster, 1500ms)) << "crashed coordinator";
  for (NodeId node = 0; node < GetParam(); ++node) cluster.simulator.start_node(node);
  EXPECT_TRUE(wait_for_exact_views(cluster, 3s)) << "restarted nodes";
}

TEST_P(MembershipSizeTest, IdleNodeSendsFewMessages) {
  TestCluster cluster(GetParam());
  cluster.simulator.run_for(2s);
  std::vector<int> message_counts(GetParam());
  cluster.simulator.get_network().set_message_hook([&](const simulation::Message& message) {
    if (message.sender != message.receiver) ++message_counts[message.sender];
    return simulation::MessageAction{};
  });
  cluster.simulator.run_for(6s);
  EXPECT_LE(std::ranges::max(message_counts), 6 * 24);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, MembershipSizeTest, testing::Values(9, 32, 200));

class MinorityLossTest : public testing::TestWithParam<std::size_t> {};

TEST_P(MinorityLossTest, NeverExcludesASurvivorOfTheLargestMinority) {
  TestCluster cluster(GetParam());
  const NodeId coordinator_id = cluster.get_coordinator_id();
  while (cluster.list_running_nodes().size() > GetParam() / 2 + 1) {
    const NodeId node =
        cluster.simulator.get_environment(coordinator_id).generate_random() % GetParam();
    if (node != coordinator_id) cluster.simulator.power_off_node(node);
  }
  const std::vector<NodeId> survivors = cluster.list_running_nodes();
  const auto is_survivor_excluded = [&] {
    return !std::ranges::includes(cluster.get_host(coordinator_id).list_live_nodes(), survivors);
  };
  EXPECT_FALSE(cluster.wait_until(is_survivor_excluded, 2500ms));
  EXPECT_TRUE(wait_for_exact_views(cluster, 1s));
  EXPECT_FALSE(cluster.wait_until(is_survivor_excluded, 8s));
  EXPECT_EQ(cluster.get_coordinator_id(), coordinator_id);
  EXPECT_EQ(cluster.solve_job(survivors.back(), "small").state, JobState::kComplete);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, MinorityLossTest, testing::Values(9, 32, 600));

TEST(MembershipTest, BrokenLinksAndOneWayCutsCauseAtMostOneElection) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    TestCluster cluster(seed % 2 == 0 ? 3 : 5, seed);
    const NodeId coordinator_id = cluster.get_coordinator_id();
    const NodeId follower_id = (coordinator_id + 1) % 3;
    const NodeId witness_id = (coordinator_id + 2) % 3;
    const std::uint64_t term = cluster.get_service(witness_id).get_cluster_status().term;
    const LinkState state = seed % 3 == 0 ? LinkState::kReset : LinkState::kSilent;
    auto& network = cluster.simulator.get_network();
    const std::uint64_t fault = seed / 2 % 4;
    if (fault == 0) network.set_link_state(coordinator_id, follower_id, state);
    if (fault == 1) network.partition_nodes({coordinator_id}, state, true);
    if (fault == 2) network.partition_nodes({follower_id}, state, true);
    for (NodeId node = 0; fault == 3 && node < cluster.simulator.get_node_count(); ++node) {
      network.set_link_state(node, coordinator_id, state);
    }
    cluster.simulator.run_for(60s);
    EXPECT_LT(network.get_channel_traffic(Channel::kGather).message_count, 60 * 100)
        << "seed=" << seed;
    EXPECT_TRUE(cluster.get_service(witness_id).is_healthy()) << "seed=" << seed;
    EXPECT_LE(cluster.get_service(witness_id).get_cluster_status().term, term + fault % 2)
        << "seed=" << seed;
    EXPECT_TRUE(fault != 0 || wait_for_exact_views(cluster, 0s)) << "seed=" << seed;
  }
}

TEST(MembershipTest, NodesThatOnlySomeDetoursReachCauseFewHeartbeats) {
  TestCluster cluster(23);
  const NodeId coordinator_id = cluster.get_coordinator_id();
  auto& network = cluster.simulator.get_network();
  for (NodeId faulty_offset = 0; faulty_offset < 10; ++faulty_offset) {
    for (NodeId healthy_offset = 10; healthy_offset < 23; ++healthy_offset) {
      if (!cluster.simulator.get_random().draw_boolean(0.6)) continue;
      network.set_link_state((coordinator_id + faulty_offset) % 23,
                             (coordinator_id + healthy_offset) % 23, LinkState::kReset);
    }
  }
  cluster.simulator.run_for(20s);
  EXPECT_LT(network.get_channel_traffic(Channel::kGather).message_count, 20 * 600);
}

TEST(MembershipTest, BrieflyPausedNodesStayLive) {
  TestCluster cluster(40);
  const std::uint64_t term = cluster.get_service(0).get_cluster_status().term;
  for (NodeId node = 0; node < 40; ++node) {
    cluster.simulator.pause_node(node);
    cluster.simulator.schedule_action(1s, [&, node] { cluster.simulator.resume_node(node); });
    EXPECT_FALSE(cluster.wait_until(
        [&] { return cluster.get_host(0).list_live_nodes().size() < 40; }, 1500ms))
        << "node=" << node;
  }
  EXPECT_EQ(cluster.get_service(0).get_cluster_status().term, term);
}

TEST(MembershipTest, JobOfASilentDriverEndsWhileTheCoordinatorRunsInShortSlices) {
  for (const Duration pause_time : {700ms, 1200ms, 1500ms}) {
    TestCluster cluster(5);
    const NodeId coordinator_id = cluster.get_coordinator_id();
    const NodeId driver_id = (coordinator_id + 1) % 5;
    cluster.submit_job(driver_id, "held");
    cluster.simulator.pause_node(driver_id);
    for (int slice_count = 0; slice_count < 15; ++slice_count) {
      cluster.simulator.pause_node(coordinator_id);
      cluster.simulator.run_for(pause_time);
      cluster.simulator.resume_node(coordinator_id);
      cluster.simulator.run_for(50ms);
    }
    EXPECT_NE(cluster.searches.back().node_id, driver_id) << "pause_time=" << pause_time.count();
  }
}

TEST(MembershipTest, PausedCoordinatorFollowsItsSuccessor) {
  TestCluster cluster(5);
  const NodeId paused_id = cluster.get_coordinator_id();
  cluster.simulator.pause_node(paused_id);
  cluster.simulator.run_for(10s);
  const ClusterStatus status = cluster.get_service((paused_id + 1) % 5).get_cluster_status();
  cluster.simulator.resume_node(paused_id);
  EXPECT_TRUE(wait_for_exact_views(cluster, 2s));
  EXPECT_NE(status.coordinator_id.value(), paused_id);
  EXPECT_EQ(cluster.get_service(paused_id).get_cluster_status().coordinator_id,
            status.coordinator_id);
}

}  // namespace
}  // namespace neroli
