#include "runtime/gather/gatherer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <set>

#include "runtime/grid.h"
#include "testing/simulation/simulator.h"

namespace neroli {
namespace {

using simulation::LinkState;
using simulation::Message;
using simulation::MessageAction;
using simulation::Simulator;
using namespace std::chrono_literals;

// Replies with the request's payload and its own ID, after `reply_delay`.
struct EchoNode {
  explicit EchoNode(Environment& environment) : gatherer(create_gatherer(environment)) {
    gatherer->set_handler(
        GatherService::kMembership,
        [&](NodeId /*origin*/, const std::string& payload, const auto& reply) {
          ++request_count;
          timers.push_back(environment.clock->start_timer(
              reply_delay, [=, id = environment.node_id] { reply(payload + std::to_string(id)); }));
        });
  }

  std::unique_ptr<Gatherer> gatherer;
  std::vector<std::unique_ptr<Timer>> timers;
  Duration reply_delay{};
  int request_count = 0;
};

class EchoCluster {
 public:
  explicit EchoCluster(std::size_t node_count, std::uint64_t seed = 1)
      : simulator(
            {.seed = seed, .node_count = node_count, .message_latency{50us, 500us, 0, 1ms}},
            [](Environment& environment) { return std::make_shared<EchoNode>(environment); }) {}

  EchoNode& get_node(NodeId node) { return simulator.get_software<EchoNode>(node); }

  GatherRequest create_request() const {
    std::vector<NodeId> targets(simulator.get_node_count());
    std::iota(targets.begin(), targets.end(), 0);
    return {GatherService::kMembership, targets, "echo", 1800ms};
  }

  // Returns the replies, and sets elapsed_time.
  GatherReplies run_gather(NodeId origin, GatherRequest request) {
    std::optional<GatherReplies> result;
    const Duration start_time = simulator.get_time();
    get_node(origin).gatherer->gather_replies(
        std::move(request), [&](GatherReplies replies) { result = std::move(replies); });
    EXPECT_FALSE(result) << "the completion ran inside the call";
    EXPECT_TRUE(simulator.run_until([&] { return result.has_value(); }, 60s));
    elapsed_time = simulator.get_time() - start_time;
    return result.value_or(GatherReplies{});
  }

  Simulator simulator;
  Duration elapsed_time{};
};

class GathererSizeTest : public testing::TestWithParam<std::size_t> {};

TEST_P(GathererSizeTest, ReachesEveryNodeOnceOverGridLinks) {
  const std::size_t node_count = GetParam();
  EchoCluster cluster(node_count);
  std::map<NodeId, int> message_counts;
  cluster.simulator.get_network().set_message_hook([&](const Message& message) {
    const auto neighbors = list_grid_neighbors(message.sender, node_count);
    EXPECT_TRUE(message.sender == message.receiver ||
                std::ranges::binary_search(neighbors, message.receiver))
        << message.sender << " sent to " << message.receiver;
    ++message_counts[message.sender];
    return MessageAction{};
  });
  const auto origin = static_cast<NodeId>(node_count - 1);
  const GatherReplies replies = cluster.run_gather(origin, cluster.create_request());
  ASSERT_EQ(replies.size(), node_count);
  for (const auto& [node, reply] : replies) {
    EXPECT_EQ(reply.payload, "echo" + std::to_string(node));
    EXPECT_EQ(reply.boot_id, cluster.simulator.get_environment(node).boot_id);
    EXPECT_EQ(cluster.get_node(node).request_count, 1);
    EXPECT_LE(message_counts[node], 18) << "node=" << node;
  }
}

TEST_P(GathererSizeTest, ReachesTheSurvivorsOfASilentMinority) {
  const std::size_t node_count = GetParam();
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    EchoCluster cluster(node_count, seed);
    std::set<NodeId> dead_nodes;
    while (dead_nodes.size() < (node_count - 1) / 2) {
      dead_nodes.insert(1 +
                        cluster.simulator.get_environment(0).generate_random() % (node_count - 1));
    }
    for (const NodeId node : dead_nodes) cluster.simulator.power_off_node(node);
    EXPECT_EQ(cluster.run_gather(0, cluster.create_request()).size(),
              node_count - dead_nodes.size())
        << "seed=" << seed;
  }
}

TEST_P(GathererSizeTest, CompletesEarlyWhenTheOtherNodesRefuse) {
  const std::size_t node_count = GetParam();
  EchoCluster cluster(node_count);
  for (NodeId node = 1; node < node_count; node += 2) cluster.simulator.crash_node(node);
  GatherRequest request = cluster.create_request();
  std::size_t refusal_count = 0;
  request.on_refusal = [&](NodeId node) { refusal_count += node % 2; };
  EXPECT_EQ(cluster.run_gather(0, request).size(), node_count - node_count / 2);
  EXPECT_EQ(refusal_count, node_count / 2);
  EXPECT_LT(cluster.elapsed_time, 300ms);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, GathererSizeTest, testing::Values(1, 2, 9, 32, 37, 600, 1000));

TEST(GathererTest, BypassesABrokenLink) {
  for (const LinkState state : {LinkState::kSilent, LinkState::kReset}) {
    EchoCluster cluster(3);
    cluster.simulator.get_network().set_link_state(0, 1, state);
    EXPECT_EQ(cluster.run_gather(0, cluster.create_request()).size(), 3);
    EXPECT_EQ(cluster.run_gather(1, cluster.create_request()).size(), 3);
  }
}

TEST(GathererTest, DoesNotRepeatTheRequestToASlowHandler) {
  EchoCluster cluster(64);
  for (NodeId node = 0; node < 64; ++node) cluster.get_node(node).reply_delay = 20ms * node;
  EXPECT_EQ(cluster.run_gather(5, cluster.create_request()).size(), 64);
  for (NodeId node = 0; node < 64; ++node) EXPECT_EQ(cluster.get_node(node).request_count, 1);
}

TEST(GathererTest, DeliversBehindADeadRelayAfterAnEarlyCompletion) {
  EchoCluster cluster(100);
  for (NodeId node = 1; node < 4; ++node) cluster.simulator.power_off_node(node);
  GatherRequest request = cluster.create_request();
  request.is_sufficient = [](const GatherReplies& replies) { return replies.size() > 50; };
  EXPECT_LT(cluster.run_gather(0, request).size(), 97);
  cluster.simulator.run_for(2s);
  for (NodeId node = 4; node < 100; ++node) EXPECT_GE(cluster.get_node(node).request_count, 1);
}

TEST(GathererTest, RelaysHoldNoMajorityBackForASlowMinority) {
  EchoCluster cluster(500);
  for (NodeId node = 1; node < 500; node += 5) cluster.get_node(node).reply_delay = 1s;
  GatherRequest request = cluster.create_request();
  request.is_sufficient = [](const GatherReplies& replies) { return replies.size() > 250; };
  EXPECT_GT(cluster.run_gather(0, request).size(), 250);
  EXPECT_LT(cluster.elapsed_time, 20ms) << "in simulated time; a relay's flush delay is 40 ms";
}

TEST(GathererTest, GracePeriodAddsOnlyRepliesThatFollowSoon) {
  EchoCluster cluster(5);
  for (const NodeId node : {0, 1, 2}) cluster.get_node(node).reply_delay = 20ms;
  cluster.get_node(3).reply_delay = 25ms;
  cluster.get_node(4).reply_delay = 50ms;
  GatherRequest request = cluster.create_request();
  request.is_sufficient = [](const GatherReplies& replies) { return replies.size() >= 3; };
  EXPECT_EQ(cluster.run_gather(0, request).size(), 3);
  request.has_grace_period = true;
  EXPECT_EQ(cluster.run_gather(0, request).size(), 4);
}

TEST(GathererTest, StopsAwaitingTargetsOnceAllOfThemAreDead) {
  EchoCluster cluster(5);
  for (const NodeId node : {3, 4}) cluster.simulator.pause_node(node);
  Gatherer& gatherer = *cluster.get_node(0).gatherer;
  cluster.simulator.schedule_action(100ms, [&] { gatherer.set_dead_nodes({3}); });
  cluster.simulator.schedule_action(500ms, [&] { gatherer.set_dead_nodes({3, 4}); });
  GatherRequest request = cluster.create_request();
  request.awaits_dead_nodes = false;
  EXPECT_EQ(cluster.run_gather(0, request).size(), 3);
  EXPECT_GT(cluster.elapsed_time, 500ms);
  EXPECT_LT(cluster.elapsed_time, 600ms);
}

TEST(GathererTest, AsksOnlyTheTargets) {
  EchoCluster cluster(100);
  GatherRequest request = cluster.create_request();
  request.targets = {57, 99};
  request.payload.assign(3'000'000, 'x');
  const GatherReplies replies = cluster.run_gather(0, request);
  EXPECT_EQ(replies.size(), 2);
  EXPECT_EQ(replies.at(57).payload, request.payload + "57");
  EXPECT_EQ(cluster.get_node(7).request_count, 0) << "node 7 only relays";

  request.targets.clear();
  EXPECT_TRUE(cluster.run_gather(0, request).empty());
  EXPECT_EQ(cluster.elapsed_time, 0s);
}

TEST(GathererTest, IgnoresMalformedMessages) {
  EchoCluster cluster(3);
  for (const std::string message : {"", "\xff\xff\xff", "\x0a\x02\x18\x63", "\x0a\x02\x20\x63"}) {
    cluster.simulator.get_environment(1).network->send_message(0, Channel::kGather, message);
  }
  EXPECT_EQ(cluster.run_gather(0, cluster.create_request()).size(), 3);
}

}  // namespace
}  // namespace neroli
