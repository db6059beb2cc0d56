#include "testing/simulation/simulator.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace neroli::simulation {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

struct RecordingNode {
  explicit RecordingNode(Environment& environment) {
    for (const Channel channel : {Channel::kGather, Channel::kSearchData}) {
      environment.network->set_message_handler(
          channel, [this](NodeId, std::string message) { messages.push_back(std::move(message)); });
    }
    environment.network->add_disconnect_handler(
        [this](NodeId peer) { disconnected_peers.push_back(peer); });
  }

  std::vector<std::string> messages;
  std::vector<NodeId> disconnected_peers;
  std::unique_ptr<Timer> timer;
};

std::shared_ptr<void> create_recording_node(Environment& environment) {
  return std::make_shared<RecordingNode>(environment);
}

class SimulatorTest : public ::testing::Test {
 protected:
  RecordingNode& get_node(NodeId node_id) { return simulator.get_software<RecordingNode>(node_id); }

  void send_message(NodeId sender, NodeId receiver, const std::string& message,
                    Channel channel = Channel::kGather) {
    simulator.get_environment(sender).network->send_message(receiver, channel, message);
  }

  void start_timer(NodeId node_id, Duration delay) {
    get_node(node_id).timer = simulator.get_environment(node_id).clock->start_timer(
        delay, [this] { ++expired_timer_count; });
  }

  int expired_timer_count = 0;
  Simulator simulator{{.min_thread_count = 4}, create_recording_node};
};

TEST_F(SimulatorTest, PreservesOrderOnlyWithinChannel) {
  std::vector<std::string> sent_messages;
  for (int index = 100; index < 200; ++index) {
    sent_messages.push_back(std::to_string(index));
    send_message(0, 1, sent_messages.back());
    send_message(0, 2, sent_messages.back(),
                 index % 2 == 0 ? Channel::kGather : Channel::kSearchData);
  }
  simulator.run_for(1s);
  EXPECT_EQ(get_node(1).messages, sent_messages);
  EXPECT_NE(get_node(2).messages, sent_messages);
  EXPECT_THAT(get_node(2).messages, ::testing::UnorderedElementsAreArray(sent_messages));
  EXPECT_EQ(simulator.get_network().get_node_traffic(0).byte_count, 600);
  EXPECT_EQ(simulator.get_network().get_channel_traffic(Channel::kSearchData).message_count, 50);
}

TEST_F(SimulatorTest, SilentLinkDelaysMessagesUntilHealed) {
  simulator.get_network().partition_nodes({0}, LinkState::kSilent, /*is_one_way=*/true);
  send_message(0, 1, "delayed");
  send_message(1, 0, "reverse");
  simulator.run_for(1s);
  EXPECT_THAT(get_node(1).messages, IsEmpty());
  EXPECT_THAT(get_node(0).messages, ElementsAre("reverse"));
  simulator.get_network().heal_links();
  simulator.run_for(100s);
  EXPECT_THAT(get_node(1).messages, ElementsAre("delayed"));
  EXPECT_THAT(get_node(0).disconnected_peers, IsEmpty());
}

TEST_F(SimulatorTest, SenderLearnsOfEveryLostMessage) {
  simulator.get_network().set_link_state(0, 1, LinkState::kSilent);
  simulator.get_network().set_link_state(0, 2, LinkState::kReset);
  send_message(0, 1, "lost");
  send_message(0, 2, "lost");
  simulator.run_for(100s);
  EXPECT_THAT(get_node(0).disconnected_peers, ElementsAre(2, 1));
  simulator.get_network().heal_links();
  send_message(0, 1, "delivered");
  simulator.run_for(1s);
  EXPECT_THAT(get_node(1).messages, ElementsAre("delivered"));
}

TEST_F(SimulatorTest, CrashResetsConnectionsAndPowerLossIsSilent) {
  simulator.get_environment(0).network->connect_peer(1);
  simulator.get_environment(0).network->connect_peer(2);
  simulator.run_for(1s);
  simulator.crash_node(1);
  simulator.power_off_node(2);
  simulator.run_for(100s);
  EXPECT_THAT(get_node(0).disconnected_peers, ElementsAre(1));

  simulator.start_node(2);
  send_message(0, 2, "sent on the connection to the previous boot");
  simulator.run_for(1s);
  EXPECT_THAT(get_node(0).disconnected_peers, Contains(2));
  EXPECT_THAT(get_node(2).messages, IsEmpty());
}

TEST_F(SimulatorTest, RestartDiscardsTimersAndWorkAndChangesBootId) {
  const BootId boot_id = simulator.get_environment(0).boot_id;
  start_timer(0, 1ms);
  simulator.get_environment(0).file_executor->submit_work([] { ADD_FAILURE() << "work ran"; }, {});
  simulator.restart_node(0);
  simulator.run_for(1s);
  EXPECT_EQ(expired_timer_count, 0);
  EXPECT_NE(simulator.get_environment(0).boot_id, boot_id);
}

TEST_F(SimulatorTest, PauseDefersTimersAndMessages) {
  start_timer(1, 1ms);
  simulator.pause_node(1);
  send_message(0, 1, "deferred");
  simulator.run_for(1s);
  EXPECT_EQ(expired_timer_count, 0);
  EXPECT_THAT(get_node(1).messages, IsEmpty());
  simulator.resume_node(1);
  simulator.run_for(1s);
  EXPECT_EQ(expired_timer_count, 1);
  EXPECT_THAT(get_node(1).messages, ElementsAre("deferred"));
}

TEST_F(SimulatorTest, ClockJumpExpiresTimersThatAreNotCancelled) {
  start_timer(0, 1h);
  start_timer(1, 1h);
  get_node(1).timer.reset();
  simulator.jump_clock(0, 1h);
  simulator.jump_clock(1, 1h);
  simulator.run_for(1ms);
  EXPECT_EQ(expired_timer_count, 1);
  simulator.run_for(2h);
  EXPECT_EQ(expired_timer_count, 1);
}

TEST_F(SimulatorTest, OnlyMultithreadedExecutorReordersCompletions) {
  const auto list_completion_order = [this](Executor& executor) {
    std::vector<int> order;
    for (int index = 0; index < 50; ++index) {
      executor.submit_work([] {}, [&order, index] { order.push_back(index); });
    }
    EXPECT_TRUE(simulator.run_until([&] { return order.size() == 50; }, 1s));
    return order;
  };
  Environment& environment = simulator.get_environment(0);
  EXPECT_TRUE(std::ranges::is_sorted(list_completion_order(*environment.file_executor)));
  EXPECT_FALSE(std::ranges::is_sorted(list_completion_order(*environment.compute_executor)));
}

TEST(SlowdownTest, WorkInProgressReturnsToNormalSpeedWhenTheSlowdownEnds) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Simulator simulator({.seed = seed, .work_duration = {1s, 1s, 0, 1s}}, create_recording_node);
    simulator.slow_down_node(0, 100);
    bool is_complete = false;
    simulator.get_environment(0).record_executor->submit_work([] {}, [&] { is_complete = true; });
    simulator.run_for(50s);
    simulator.slow_down_node(0, 1);
    simulator.run_for(490ms);
    EXPECT_FALSE(is_complete) << "seed=" << seed;
    simulator.run_for(20ms);
    EXPECT_TRUE(is_complete) << "seed=" << seed;
  }
}

TEST_F(SimulatorTest, HookDropsDuplicatesAndDelaysMessages) {
  simulator.get_network().set_message_hook([](Message& message) {
    if (message.payload == "dropped") return MessageAction{.copy_count = 0};
    if (message.payload == "duplicated") return MessageAction{.copy_count = 2};
    return MessageAction{.extra_delay = 1s};
  });
  send_message(0, 1, "delayed", Channel::kSearchData);
  send_message(0, 1, "dropped");
  send_message(0, 1, "duplicated");
  simulator.run_for(2s);
  EXPECT_THAT(get_node(1).messages, ElementsAre("duplicated", "duplicated", "delayed"));
}

TEST(SimulatorDeterminismTest, SeedDeterminesExecutionOnThousandNodes) {
  const auto compute_trace_checksum = [](std::uint64_t seed) {
    Simulator simulator({.seed = seed, .node_count = 1000}, [](Environment& environment) {
      environment.network->set_message_handler(
          Channel::kGather, [&environment](NodeId, std::string message) {
            environment.network->send_message(environment.generate_random() % 1000,
                                              Channel::kGather, std::move(message));
          });
      environment.network->send_message(environment.node_id, Channel::kGather, "token");
      return nullptr;
    });
    simulator.run_for(5ms);
    return simulator.get_network().get_trace_checksum();
  };
  EXPECT_EQ(compute_trace_checksum(1), compute_trace_checksum(1));
  EXPECT_NE(compute_trace_checksum(1), compute_trace_checksum(2));
}

}  // namespace
}  // namespace neroli::simulation
