// Durations are simulated time, so these tests do not depend on the machine's speed.

#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

struct DelayedRun {
  SearchStatistics statistics;
  Duration duration;  // From the start of the delays.
};

// Runs a job on `node_count` nodes, and adds `get_delay` to each message from kFaultDepth on.
DelayedRun run_with_delays(std::size_t node_count,
                           const std::function<Duration(const Message&)>& get_delay) {
  RunningJob job(create_large_job_scenario(node_count, 1));
  job.network.set_message_hook(
      [&](const Message& message) { return MessageAction{.extra_delay = get_delay(message)}; });
  const Duration start_time = job.simulator.get_time();
  const SearchStatistics statistics = job.verify_result(1);
  job.network.set_message_hook(nullptr);
  return {statistics, job.simulator.get_time() - start_time};
}

class SlowNetworkTest : public testing::TestWithParam<std::size_t> {
 protected:
  // Delays all messages from and to `node_id` by 100 ms.
  static DelayedRun run_with_slow_node(NodeId node_id) {
    return run_with_delays(GetParam(), [node_id](const Message& message) {
      const bool is_delayed = (message.sender == node_id) != (message.receiver == node_id);
      return is_delayed ? 100ms : 0ms;
    });
  }

  static Duration measure_fault_free_duration() {
    return run_with_delays(GetParam(), [](const Message&) { return 0ms; }).duration;
  }
};

TEST_P(SlowNetworkTest, StalledLinkIsBypassed) {
  bool is_stalled = false;
  const DelayedRun run = run_with_delays(GetParam(), [&](const Message& message) {
    const bool is_delayed = message.channel == Channel::kSearchData && message.sender == 1 &&
                            message.receiver == 2 && !std::exchange(is_stalled, true);
    return is_delayed ? 5s : 0s;
  });
  ASSERT_TRUE(is_stalled);
  EXPECT_EQ(run.statistics.recoveries, 0);
  EXPECT_LT(run.duration / 1ms, (measure_fault_free_duration() * 3 / 2 + 100ms) / 1ms);
}

TEST_P(SlowNetworkTest, SlowMemberLeavesWithoutRecovery) {
  const DelayedRun run = run_with_slow_node(2);
  EXPECT_EQ(run.statistics.recoveries, 0);
  EXPECT_EQ(run.statistics.positions_expanded, 25'955);
  // Over 100 depths remain, and each would take at least 100 ms with that member.
  EXPECT_LT(std::ranges::count_if(
                run.statistics.timeline,
                [](const DepthTiming& timing) { return timing.elapsed_seconds >= 0.1; }),
            20);
}

TEST_P(SlowNetworkTest, SlowDriverHandsItsJobOver) {
  const DelayedRun run = run_with_slow_node(0);
  EXPECT_EQ(run.statistics.recoveries, 0);
  EXPECT_EQ(run.statistics.positions_expanded, 25'955);
  EXPECT_LT(run.duration / 1ms, (measure_fault_free_duration() + 9s) / 1ms);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, SlowNetworkTest, testing::Values(5, 9, 72));

}  // namespace
}  // namespace neroli::simulation
