// A cancellation of queued jobs spares each search that has started.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class QueuedCancellationTest : public testing::Test {
 protected:
  // Node 0 drives a running job, and a queued one.
  QueuedCancellationTest() {
    while (true) {
      queued_id_ = cluster_.submit_job(0, "held" + std::to_string(cluster_.searches.size())).id;
      cluster_.simulator.run_for(100ms);
      if (cluster_.searches.back().request.job_id != queued_id_) break;
      running_id_ = queued_id_;
    }
  }

  ServiceResult<std::vector<std::string>> cancel_queued_jobs() {
    return cluster_.call_service<std::vector<std::string>>(1, &JobService::cancel_jobs,
                                                           std::vector{running_id_, queued_id_},
                                                           CancellationScope::kQueued);
  }

  JobState read_state(const std::string& id) { return get_value(cluster_.get_job(1, id)).state; }

  TestCluster cluster_{3};
  std::string running_id_;
  std::string queued_id_;
};

TEST_F(QueuedCancellationTest, CancelsOnlyTheJobThatHasNotStarted) {
  EXPECT_THAT(get_value(cancel_queued_jobs()), ElementsAre(queued_id_));
  EXPECT_EQ(read_state(running_id_), JobState::kRunning);
  EXPECT_EQ(read_state(queued_id_), JobState::kCancelled);
}

TEST_F(QueuedCancellationTest, SparesTheJobsOfASilentDriverWhichStartsThemLater) {
  cluster_.simulator.pause_node(0);
  ASSERT_EQ(read_state(running_id_), JobState::kQueued);
  EXPECT_THAT(get_value(cancel_queued_jobs()), IsEmpty());
  cluster_.simulator.resume_node(0);
  cluster_.simulator.run_for(100ms);
  cluster_.get_search(0).complete_search(running_id_);
  EXPECT_TRUE(
      cluster_.wait_until([&] { return read_state(queued_id_) == JobState::kRunning; }, 10s));
}

TEST_F(QueuedCancellationTest, SparesAWaitingSearchOnlyIfItHasHadMachines) {
  cluster_.get_search(0).waiting_reason = "it waits";
  cluster_.get_host(0).request_share(running_id_, {2, {}}, [](const auto&) {});
  cluster_.simulator.run_for(1s);
  ASSERT_EQ(read_state(running_id_), JobState::kQueued);
  EXPECT_THAT(get_value(cancel_queued_jobs()), ElementsAre(queued_id_));

  running_id_ = cluster_.submit_job(2, "held other").id;
  cluster_.get_search(2).waiting_reason = "it waits";
  cluster_.simulator.run_for(100ms);
  EXPECT_THAT(get_value(cancel_queued_jobs()), ElementsAre(running_id_));
}

TEST_F(QueuedCancellationTest, SparesASearchThatWaitsOnItsNextDriver) {
  for (const NodeId node : {1, 2}) cluster_.get_search(node).waiting_reason = "it waits";
  cluster_.simulator.crash_node(0);
  cluster_.simulator.run_for(10s);
  ASSERT_EQ(read_state(running_id_), JobState::kQueued);
  cluster_.get_search(2).logged_progress = SearchProgress{{1, 2}, 3, 1, ""};
  EXPECT_THAT(get_value(cancel_queued_jobs()), IsEmpty());
  cluster_.get_search(2).logged_progress.reset();
  EXPECT_THAT(get_value(cancel_queued_jobs()), ElementsAre(queued_id_));
}

TEST_F(QueuedCancellationTest, DriverDoesNotStartAJobWhoseCancellationIsOnItsWay) {
  const std::size_t search_count = cluster_.searches.size();
  cluster_.simulator.get_network().set_message_hook([&](const simulation::Message& message) {
    // The driver's reply is the first message from it with the ID in hexadecimal.
    if (message.sender == 0 && message.payload.find(queued_id_) != std::string::npos) {
      cluster_.simulator.schedule_action({}, [&] {
        if (cluster_.get_search(0).get_progress(running_id_))
          cluster_.get_search(0).complete_search(running_id_);
      });
    }
    return simulation::MessageAction{.extra_delay = 20ms};
  });
  EXPECT_THAT(get_value(cancel_queued_jobs()), ElementsAre(queued_id_));
  cluster_.simulator.get_network().set_message_hook(nullptr);
  cluster_.simulator.run_for(10s);
  EXPECT_EQ(read_state(running_id_), JobState::kComplete);
  EXPECT_EQ(cluster_.searches.size(), search_count);
}

}  // namespace
}  // namespace neroli
