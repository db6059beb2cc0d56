// Distributed searches that run while the nodes change.

#include <gtest/gtest.h>

#include <cstdlib>
#include <numeric>

#include "engine/exchange/attempt_frame.h"
#include "engine/protocol/message_codec.h"
#include "tests/simulation/large_job.h"
#include "tests/simulation/resize_operator.h"

namespace neroli::simulation {
namespace {

Scenario create_resize_scenario(std::size_t node_count, std::size_t spare_node_count,
                                std::size_t worker_count = 0, std::uint64_t seed = 1) {
  Scenario scenario = create_large_job_scenario(node_count + spare_node_count + worker_count, seed);
  scenario.options.work_duration = {10ms, 20ms, 0, 20ms};
  scenario.options.spare_node_count = spare_node_count;
  scenario.options.worker_count = worker_count;
  return scenario;
}

// Makes the nodes from `first_id` to before `end_id` the cluster. Node `known_id` is in it now.
void resize_to_range(RunningJob& job, NodeId known_id, NodeId first_id, NodeId end_id,
                     Duration timeout = 30s) {
  std::vector<NodeId> ids(end_id - first_id);
  std::iota(ids.begin(), ids.end(), first_id);
  const ResizeOperator resize(job.simulator, job.simulator.get_environment(known_id).configuration,
                              ids);
  ASSERT_TRUE(job.simulator.run_until([&] { return resize.is_finished(); }, timeout));
  ASSERT_FALSE(job.wait_for_depth(first_id, 0).has_ended());
}

void wait_for_member_count(RunningJob& job, NodeId node_id, std::size_t min_count) {
  const Job running = job.wait_for_job(node_id, [=](const Job& current) {
    return current.has_ended() || (current.progress && current.progress->node_count >= min_count);
  });
  EXPECT_FALSE(running.has_ended());
}

void verify_result_without_recovery(RunningJob& job, NodeId node_id) {
  const SearchStatistics statistics = job.verify_result(node_id);
  EXPECT_EQ(statistics.recoveries, 0);
  EXPECT_EQ(statistics.positions_expanded, get_large_job_puzzle().result.reachable_positions);
}

TEST(ResizedSearchTest, MoveToNewNodesRepeatsNoWork) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    RunningJob job(create_resize_scenario(3, 3, /*worker_count=*/0, seed));
    resize_to_range(job, 0, 3, 6);
    verify_result_without_recovery(job, 3);
  }
}

TEST(ResizedSearchTest, SearchOfASingleNodeSpreadsToNewNodesAndReturnsToOne) {
  Scenario scenario = create_resize_scenario(1, 4);
  scenario.options.work_duration = {100ms, 200ms, 0, 200ms};
  RunningJob job(scenario, /*depth=*/10);
  resize_to_range(job, 0, 0, 5);
  wait_for_member_count(job, 0, 5);
  resize_to_range(job, 0, 4, 5);
  verify_result_without_recovery(job, 4);
}

TEST(ResizedSearchTest, SearchCrossesTheMeshLimitInBothDirections) {
  RunningJob job(create_resize_scenario(5, 35), /*depth=*/10);
  resize_to_range(job, 0, 2, 40);
  wait_for_member_count(job, 2, 20);
  resize_to_range(job, 2, 35, 40);
  verify_result_without_recovery(job, 35);
}

TEST(ResizedSearchTest, WorkersFollowAMove) {
  RunningJob job(create_resize_scenario(3, 3, /*worker_count=*/2), /*depth=*/10);
  resize_to_range(job, 0, 3, 6);
  wait_for_member_count(job, 3, 5);
  verify_result_without_recovery(job, 3);
  EXPECT_EQ(job.cluster.get_service(3).get_cluster_status().workers.size(), 2);
}

TEST(ResizedSearchTest, AbandonedResizeRepeatsNoWork) {
  RunningJob job(create_resize_scenario(3, 3), /*depth=*/10);
  ResizeOperator resize(job.simulator, job.simulator.get_environment(0).configuration,
                        {0, 1, 2, 3, 4, 5});
  resize.set_step_hook([](const Configuration& configuration) {
    return configuration.get_phase() != ResizePhase::kJoining;
  });
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.simulator.is_running(5) && job.cluster.is_healthy(5); }, 10s));
  const std::string first_job_id = job.wait_for_depth(0, 0).id;
  job.submit_job(5, {.force = true});
  job.wait_for_depth(0, kFaultDepth);
  resize_to_range(job, 0, 0, 3);
  verify_result_without_recovery(job, 0);
  job.select_job(first_job_id);
  verify_result_without_recovery(job, 0);
}

// The copies of the new checkpoint take longer than the handover.
TEST(ResizedSearchTest, LossDirectlyAfterAShrinkRepeatsOnlyTheRecentWork) {
  for (const NodeId first_id : {0, 4}) {
    SCOPED_TRACE(testing::Message() << "first_id=" << first_id);
    Scenario scenario = create_resize_scenario(7, 0);
    scenario.options.work_duration = {100ms, 200ms, 0, 200ms};
    RunningJob job(scenario, /*depth=*/50);
    job.network.set_message_hook([](const Message& message) {
      std::string_view payload = message.payload;
      const bool is_copy = message.channel == Channel::kSearchData &&
                           take_trailer<SearchMessageType>(payload) == SearchMessageType::kCopyPart;
      return MessageAction{.extra_delay = is_copy ? 4s : 0s};
    });
    resize_to_range(job, 0, first_id, first_id + 3, /*timeout=*/90s);
    job.network.set_message_hook(nullptr);
    job.simulator.power_off_node(first_id + 2);
    EXPECT_LT(job.verify_result(first_id).positions_expanded,
              get_large_job_puzzle().result.reachable_positions * 11 / 10);
  }
}

// The first request to drain follows the reply that shows the phase, and times out after 1 s.
TEST(ResizedSearchTest, LeavingNodeThatMissesARequestIsAwaited) {
  RunningJob job(create_resize_scenario(4, 0), /*depth=*/10);
  ResizeOperator resize(job.simulator, job.simulator.get_environment(0).configuration, {0, 1, 2});
  std::optional<Duration> loss_end_time;
  resize.set_step_hook([&](const Configuration& configuration) {
    if (configuration.get_phase() == ResizePhase::kLeaving && !loss_end_time)
      loss_end_time = job.simulator.get_time() + 1200ms;
    return true;
  });
  job.network.set_message_hook([&](const Message& message) {
    const bool is_lost = message.channel == Channel::kGather && message.receiver == 3 &&
                         job.simulator.get_time() < loss_end_time;
    return MessageAction{.copy_count = is_lost ? 0U : 1U};
  });
  ASSERT_TRUE(job.simulator.run_until([&] { return resize.is_finished(); }, 60s));
  verify_result_without_recovery(job, 0);
}

TEST(ResizedSearchTest, QueuedJobsOfADrainedNodeEndAlthoughTheResizeIsInterrupted) {
  RunningJob job(create_resize_scenario(3, 0));
  std::vector<std::string> job_ids;
  for (int count = 0; count < 12; ++count) job_ids.push_back(job.submit_job(0, {.force = true}));
  ResizeOperator resize(job.simulator, job.simulator.get_environment(0).configuration, {1, 2});
  int leaving_count = 0;  // The second such reply follows the first request to drain.
  resize.set_step_hook([&](const Configuration& configuration) {
    return configuration.get_phase() != ResizePhase::kLeaving || ++leaving_count < 2;
  });
  for (const std::string& job_id : job_ids) {
    job.select_job(job_id);
    job.verify_result(1);
  }
  EXPECT_EQ(job.simulator.get_environment(1).configuration->get_phase(), ResizePhase::kLeaving);
  EXPECT_FALSE(job.cluster.get_service(1).get_cluster_status().nodes.at(0).is_ready);
}

// Each seed draws the sets of nodes, the workers, the representation, and every other one a node
// that is lost during a phase. NEROLI_RESIZE_SEED selects other seeds, from that one on.
TEST(ResizedSearchTest, SearchSurvivesTheLossOfANodeInAnyPhase) {
  const char* const variable = std::getenv("NEROLI_RESIZE_SEED");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t first_seed = variable != nullptr ? std::stoull(variable) : 1;
  for (std::uint64_t seed = first_seed; seed < first_seed + 20; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Random random(seed);
    const NodeId old_count = random.draw_integer(3, 6);
    const NodeId first_id = random.draw_integer(0, old_count);
    const NodeId end_id = std::max<NodeId>(old_count, first_id + random.draw_integer(3, 5));
    Scenario scenario =
        create_resize_scenario(old_count, end_id - old_count, random.draw_integer(0, 2), seed);
    if (random.draw_boolean(0.5)) scenario.tuning.conversion_depth = random.draw_integer(1, 60);
    RunningJob job(scenario, random.draw_integer(1, 50));
    std::vector<NodeId> ids(end_id - first_id);
    std::iota(ids.begin(), ids.end(), first_id);
    const bool has_fault = seed % 2 == 0;
    const auto lost_phase = static_cast<ResizePhase>(random.draw_integer(1, 3));
    const NodeId lost_id = random.draw_boolean(0.5) ? 0 : random.draw_integer(0, end_id - 1);
    ResizeOperator resize(job.simulator, job.simulator.get_environment(0).configuration, ids);
    resize.set_step_hook([&](const Configuration& configuration) {
      if (!has_fault || configuration.get_phase() != lost_phase) return true;
      job.simulator.schedule_action(random.draw_duration(0ms, 100ms),
                                    [&job, lost_id] { job.simulator.power_off_node(lost_id); });
      return true;
    });
    ASSERT_TRUE(job.simulator.run_until([&] { return resize.is_finished(); }, 60s));
    job.simulator.run_for(100ms);
    const NodeId reader_id = ids.front() != lost_id ? ids.front() : ids.back();
    EXPECT_LE(job.verify_result(reader_id).recoveries, 2);
    if (!has_fault) verify_result_without_recovery(job, reader_id);
  }
}

}  // namespace
}  // namespace neroli::simulation
