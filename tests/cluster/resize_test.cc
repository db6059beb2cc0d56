// Changes of the set of nodes, each with one particular fault or none.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/errors.h"
#include "cluster/resizing/resize_plan.h"
#include "jobs/configuration_record.h"
#include "tests/cluster/test_cluster.h"
#include "tests/simulation/resize_operator.h"

namespace neroli {
namespace {

using simulation::ResizeOperator;
using ::testing::ElementsAre;

std::vector<NodeId> list_id_range(NodeId first_id, std::size_t count) {
  std::vector<NodeId> ids(count);
  std::iota(ids.begin(), ids.end(), first_id);
  return ids;
}

class ResizeTest : public testing::Test {
 protected:
  void start_cluster(std::size_t node_count, std::size_t spare_node_count) {
    cluster_.emplace(node_count, /*seed=*/1, spare_node_count);
    cluster_->may_bootstrap = false;
    configuration_ = cluster_->simulator.get_environment(0).configuration;
  }

  // Returns false if the cluster has not reached `last_phase` of the change after `timeout`.
  bool resize_cluster(std::vector<NodeId> target_ids, ResizePhase last_phase = ResizePhase::kStable,
                      Duration timeout = 20s) {
    ResizeOperator resize(cluster_->simulator, configuration_, std::move(target_ids));
    bool is_interrupted = false;
    resize.set_step_hook([&](const Configuration& configuration) {
      is_interrupted =
          last_phase != ResizePhase::kStable && configuration.get_phase() == last_phase;
      return !is_interrupted;
    });
    const bool has_ended = cluster_->simulator.run_until(
        [&] { return is_interrupted || resize.is_finished(); }, timeout);
    configuration_ = resize.get_configuration();
    return has_ended;
  }

  void crash_nodes(const std::vector<NodeId>& node_ids) {
    for (const NodeId node : node_ids) cluster_->simulator.crash_node(node);
  }

  void expect_no_service(const std::vector<NodeId>& node_ids) {
    const auto is_healthy = [&](NodeId node) {
      return cluster_->simulator.is_running(node) && cluster_->get_service(node).is_healthy();
    };
    EXPECT_FALSE(
        cluster_->wait_until([&] { return std::ranges::any_of(node_ids, is_healthy); }, 30s));
  }

  std::optional<TestCluster> cluster_;
  ConfigurationPointer configuration_;
};

TEST_F(ResizeTest, MoveToNewNodesKeepsResultsTombstonesAndRevocations) {
  start_cluster(3, 3);
  const Job solved = cluster_->solve_job(0, "puzzle");
  const Job deleted = cluster_->solve_job(0, "deleted");
  get_value(cluster_->call_service<Deletion>(0, &JobService::delete_jobs, std::vector{deleted.id},
                                             SIZE_MAX));
  const Job running = cluster_->submit_job(1, "held");
  const std::string token_digest(64, 'a');
  get_value(cluster_->call_service<std::monostate>(0, &JobService::revoke_tokens,
                                                   std::vector{token_digest}));
  ASSERT_TRUE(resize_cluster({3, 4, 5}));
  EXPECT_EQ(configuration_->get_epoch(), 4);
  ASSERT_TRUE(cluster_->wait_until([&] { return cluster_->list_running_nodes().size() == 3; }, 3s));
  EXPECT_THAT(cluster_->list_running_nodes(), ElementsAre(3, 4, 5));

  EXPECT_EQ(get_value(cluster_->get_job(3, solved.id)).outcome.value().result,
            solved.outcome.value().result);
  EXPECT_TRUE(cluster_->get_service(4).is_token_revoked(token_digest));
  EXPECT_EQ(cluster_->get_stored_state(5, deleted.id), RecordState::kDeleted);
  cluster_->wait_for_search_count(4);
  cluster_->get_search(cluster_->searches.back().node_id).complete_search(running.id);
  EXPECT_TRUE(get_value(cluster_->get_job(5, running.id, 5s)).outcome);
  EXPECT_TRUE(cluster_->solve_job(4, "puzzle").outcome);
  EXPECT_EQ(cluster_->searches.size(), 4) << "the result is reused";
}

TEST_F(ResizeTest, DeletionOfAnEarlierJobNamesTheRemovedNodesUntilTheyAreForgotten) {
  start_cluster(5, 0);
  const Job earlier = cluster_->solve_job(0, "earlier");
  ASSERT_TRUE(resize_cluster({0, 1, 2}));
  cluster_->simulator.run_for(5s);
  const auto list_unconfirmed_nodes = [&](const std::vector<std::string>& job_ids) {
    return get_value(
               cluster_->call_service<Deletion>(1, &JobService::delete_jobs, job_ids, SIZE_MAX))
        .unconfirmed_node_ids;
  };
  EXPECT_THAT(list_unconfirmed_nodes({cluster_->solve_job(0, "later").id}), ElementsAre());
  EXPECT_THAT(list_unconfirmed_nodes({}), ElementsAre());
  EXPECT_THAT(list_unconfirmed_nodes({earlier.id}), ElementsAre(3, 4));
  for (const NodeId node : {0, 1, 2}) cluster_->simulator.restart_node(node);
  cluster_->wait_until_healthy();
  EXPECT_THAT(list_unconfirmed_nodes({}), ElementsAre(3, 4));
  get_value(cluster_->call_service<std::monostate>(2, &JobService::forget_absent_machines));
  cluster_->simulator.run_for(5s);
  EXPECT_THAT(list_unconfirmed_nodes({earlier.id}), ElementsAre());
}

TEST_F(ResizeTest, RecordOfTheLeavingNodesReachesAMajorityOfTheStayingOnes) {
  start_cluster(5, 0);
  simulation::SimulatedNetwork& network = cluster_->simulator.get_network();
  network.partition_nodes({3, 4}, LinkState::kReset);
  const Job job = cluster_->solve_job(0, "puzzle");
  network.heal_links();
  ASSERT_TRUE(resize_cluster({2, 3, 4}));
  crash_nodes({0, 1, 2});
  EXPECT_TRUE(get_value(cluster_->get_job(3, job.id)).outcome);
}

// Nodes 3 and 4 are a majority only of the new nodes, and lack the job when they first reply.
TEST_F(ResizeTest, ReadDoesNotCountRepliesFromBeforeTheTransfer) {
  start_cluster(5, 0);
  simulation::Simulator& simulator = cluster_->simulator;
  simulation::SimulatedNetwork& network = simulator.get_network();
  ASSERT_TRUE(resize_cluster({2, 3, 4}, ResizePhase::kJoining));
  network.partition_nodes({3, 4}, LinkState::kReset);
  const Job job = cluster_->solve_job(0, "puzzle");
  network.heal_links();
  simulator.run_for(5ms);
  ASSERT_EQ(cluster_->count_holders(job.id, RecordState::kSubmitted), 3);

  // The requests of this read to the holders are lost.
  bool drops_messages = true;
  network.set_message_hook([&](const simulation::Message& message) {
    const bool is_lost = drops_messages && message.sender >= 3 && message.receiver < 3;
    return simulation::MessageAction{.copy_count = is_lost ? 0U : 1U};
  });
  std::optional<ServiceResult<Job>> result;
  cluster_->get_service(4).get_job(job.id, {},
                                   [&](const ServiceResult<Job>& value) { result = value; });
  simulator.run_for(20ms);
  drops_messages = false;
  simulator.pause_node(4);
  ASSERT_TRUE(resize_cluster({2, 3, 4}, ResizePhase::kLeaving));
  crash_nodes({0, 1, 2});
  simulator.resume_node(4);
  ASSERT_TRUE(cluster_->wait_until([&] { return result.has_value(); }, 10s));
  EXPECT_NE(get_error(*result), ServiceErrorCode::kNotFound);
}

TEST_F(ResizeTest, JointConfigurationNeedsBothMajorities) {
  for (const std::vector<NodeId>& absent_ids : {std::vector<NodeId>{0, 1}, {3, 4}}) {
    start_cluster(3, 3);
    ASSERT_TRUE(resize_cluster({3, 4, 5}, ResizePhase::kJoint));
    cluster_->wait_until_healthy();
    crash_nodes(absent_ids);
    for (const NodeId node : {2, 5})
      EXPECT_EQ(get_error(cluster_->submit_jobs(node, {{"", "puzzle", "", {}}})),
                ServiceErrorCode::kUnavailable);
    cluster_->simulator.start_node(absent_ids.front());
    EXPECT_TRUE(resize_cluster({3, 4, 5}));
  }
}

TEST_F(ResizeTest, ChangeContinuesAfterARebootOfAllNodesInAnyPhase) {
  for (const ResizePhase phase :
       {ResizePhase::kJoining, ResizePhase::kJoint, ResizePhase::kLeaving}) {
    start_cluster(3, 2);
    const Job job = cluster_->solve_job(0, "puzzle");
    ASSERT_TRUE(resize_cluster({2, 3, 4}, phase));
    crash_nodes(list_id_range(0, 5));
    for (const NodeId node : list_id_range(0, 5)) {
      cluster_->get_store(node).erase_note();
      cluster_->simulator.start_node(node);
    }
    ASSERT_TRUE(resize_cluster({2, 3, 4}));
    crash_nodes({0, 1, 2});
    cluster_->wait_until_healthy();
    EXPECT_TRUE(get_value(cluster_->get_job(4, job.id)).outcome);
  }
}

TEST_F(ResizeTest, ChosenConfigurationOutlivesTheOnlyNodeThatHasLearnedIt) {
  start_cluster(3, 2);
  simulation::Simulator& simulator = cluster_->simulator;
  cluster_->get_service(0).advance_resize(0, {{0}, {1}, {2}, {3}}, [](const auto& /*result*/) {});
  const ConfigurationPointer& known = simulator.get_environment(0).configuration;
  ASSERT_TRUE(simulator.run_until([&] { return known->get_epoch() == 1; }, 1s));
  const ConfigurationPointer chosen = known;  // NOLINT(performance-unnecessary-copy-initialization)
  simulator.power_off_node(0);
  ASSERT_EQ(simulator.get_environment(1).configuration->get_epoch(), 0);

  const std::vector<ConfiguredNode> other_nodes{{1}, {2}, {4}};
  ResizeStatus status{configuration_};
  for (int count = 0; count < 3 && status.configuration->get_epoch() == 0; ++count) {
    status = get_value(
        cluster_->call_service<ResizeStatus>(1, &JobService::advance_resize, 0, other_nodes));
  }
  EXPECT_EQ(*status.configuration, *chosen);
}

TEST_F(ResizeTest, FirstClaimOfAnEpochHasAHigherTermThanAllEarlierOnes) {
  start_cluster(3, 2);
  const auto read_term = [this] {
    return cluster_->get_store(0).read_record(JobId{}).value().version.generation;
  };
  get_value(cluster_->submit_jobs(0, {{"", "puzzle", "first key", {}}}));
  ASSERT_TRUE(resize_cluster({0, 3, 4}));
  cluster_->simulator.run_for(100ms);
  const std::uint32_t earlier_term = read_term();
  get_value(cluster_->submit_jobs(0, {{"", "puzzle", "second key", {}}}));
  EXPECT_GT(read_term(), earlier_term);
}

TEST_F(ResizeTest, AbsentNewNodesDoNotVoteAndCanBeDropped) {
  start_cluster(3, 4);
  ASSERT_TRUE(resize_cluster(list_id_range(0, 7), ResizePhase::kJoining));
  cluster_->simulator.get_network().partition_nodes({3, 4, 5, 6}, LinkState::kReset);
  EXPECT_FALSE(resize_cluster(list_id_range(0, 7), ResizePhase::kJoint, 5s));
  EXPECT_TRUE(cluster_->solve_job(0, "puzzle").outcome);
  ASSERT_TRUE(resize_cluster({0, 1, 2}));
  EXPECT_EQ(configuration_->get_next_node_id(), 7);
}

TEST_F(ResizeTest, WipedNodeWithAStaleFileCatchesUpInTheNewConfiguration) {
  start_cluster(3, 4);
  ASSERT_TRUE(resize_cluster({0, 3, 4, 5, 6}));
  crash_nodes({1, 2});
  const Job job = cluster_->solve_job(3, "puzzle");
  cluster_->wipe_node(0);
  cluster_->wait_until_healthy();
  EXPECT_EQ(*cluster_->simulator.get_environment(0).configuration, *configuration_);
  EXPECT_EQ(cluster_->get_stored_state(0, job.id), RecordState::kComplete);
}

TEST_F(ResizeTest, RemovedNodesFormNoSecondCluster) {
  for (const std::size_t wiped_count : {0, 1, 2, 3}) {
    SCOPED_TRACE(testing::Message() << "wiped_count=" << wiped_count);
    start_cluster(3, 3);
    cluster_->solve_job(0, "puzzle");
    ASSERT_TRUE(resize_cluster({3, 4, 5}));
    crash_nodes({0, 1, 2});
    cluster_->simulator.get_network().partition_nodes({0, 1, 2});
    for (const NodeId node : {0, 1, 2})
      node < wiped_count ? cluster_->wipe_node(node) : cluster_->simulator.start_node(node);
    expect_no_service({0, 1, 2});
  }
}

// Every old node has the file of its first start again. Node 2 has missed the marker.
TEST_F(ResizeTest, EpochMarkersKeepEmptyAndRestoredStoresFromFormingASecondCluster) {
  for (const bool has_markers : {false, true}) {
    for (const NodeId wiped_count : {0, 1, 2, 3}) {
      SCOPED_TRACE(testing::Message()
                   << "has_markers=" << has_markers << " wiped_count=" << wiped_count);
      start_cluster(3, 3);
      cluster_->solve_job(0, "puzzle");
      const std::vector old_stores = {cluster_->get_store(0), cluster_->get_store(1),
                                      cluster_->get_store(2)};
      ASSERT_TRUE(resize_cluster({3, 4, 5}));
      crash_nodes(list_id_range(0, 6));
      cluster_->may_bootstrap = true;
      if (has_markers) cluster_->marker_epochs = {{0, 2}, {1, 2}};
      for (const NodeId node : {0, 1, 2}) {
        cluster_->get_store(node) = old_stores[node];
        node < wiped_count ? cluster_->wipe_node(node) : cluster_->simulator.start_node(node);
      }
      cluster_->simulator.run_for(30s);
      // Without markers, a restored majority and three new stores serve.
      const bool is_serving = !has_markers && wiped_count != 2;
      for (const NodeId node : {0, 1, 2}) {
        EXPECT_EQ(cluster_->get_service(node).is_healthy(), is_serving);
        EXPECT_EQ(get_error(cluster_->submit_jobs(node, {{"", "second", "", {}}})),
                  is_serving ? std::nullopt : std::optional(ServiceErrorCode::kUnavailable));
      }
    }
  }
}

TEST_F(ResizeTest, NodesWithEpochMarkersAndStaleFilesLearnTheResizeFromAStoreOrAPeer) {
  start_cluster(3, 0);
  const Job job = cluster_->solve_job(0, "puzzle");
  ASSERT_TRUE(resize_cluster({0, 1}));
  crash_nodes({0, 1, 2});
  cluster_->marker_epochs = {{0, 2}, {1, 2}};
  cluster_->simulator.start_node(0);
  cluster_->wipe_node(1);
  cluster_->wait_until_healthy();
  EXPECT_TRUE(get_value(cluster_->get_job(1, job.id)).outcome);
}

TEST_F(ResizeTest, NodeThatMissesItsRemovalAcceptsNothingAndEnds) {
  start_cluster(5, 0);
  cluster_->simulator.get_network().partition_nodes({4});
  ASSERT_TRUE(resize_cluster({0, 1, 2}));
  EXPECT_EQ(get_error(cluster_->submit_jobs(4, {{"", "puzzle", "", {}}})),
            ServiceErrorCode::kUnavailable);
  expect_no_service({4});
  cluster_->simulator.get_network().heal_links();
  EXPECT_TRUE(cluster_->wait_until([&] { return !cluster_->simulator.is_running(4); }, 5s));
}

TEST_F(ResizeTest, NoRequestWaitsLongDuringAChangeAcrossTheMeshLimit) {
  start_cluster(9, 55);
  simulation::Simulator& simulator = cluster_->simulator;
  std::size_t job_count = 0;
  for (const std::vector<NodeId>& target_ids : {list_id_range(0, 64), list_id_range(55, 9)}) {
    ResizeOperator resize(simulator, configuration_, target_ids);
    const Duration deadline = simulator.get_time() + 10s;
    while (!resize.is_finished()) {
      const Duration start_time = simulator.get_time();
      ASSERT_LT(start_time, deadline);
      const std::string name = std::to_string(++job_count);
      const NodeId node = target_ids.front();
      const Job job = get_value(cluster_->submit_jobs(node, {{"", name, name, {}}})).at(0);
      EXPECT_TRUE(get_value(cluster_->get_job(node, job.id, 30s)).outcome);
      EXPECT_LT(simulator.get_time() - start_time, 1s);
    }
    configuration_ = resize.get_configuration();
    ASSERT_TRUE(
        cluster_->wait_until([&] { return cluster_->list_running_nodes() == target_ids; }, 10s));
    cluster_->wait_until_healthy();
  }
}

TEST(ResizePlanTest, NoImportedJobCanReplaceTheConfigurationRecord) {
  stored::JobRecord fields;
  fields.set_id(encode_job_id(kConfigurationRecordId));
  EXPECT_THROW(decode_record(encode_record(fields, RecordState::kSubmitted)->bytes),
               CorruptDataError);
}

TEST(ResizePlanTest, RejectsReusedIdsAndAddresses) {
  const Configuration current(4, ResizePhase::kStable, {{0, "a", "a:1", "a:2"}, {3}}, 5);
  EXPECT_EQ(plan_next_configuration(current, current.get_nodes()), nullptr);
  EXPECT_THROW(plan_next_configuration(current, {}), InputError);
  EXPECT_THROW(plan_next_configuration(current, {{0}, {4}}), InputError);
  EXPECT_THROW(plan_next_configuration(current, {{5}, {5}}), InputError);
  EXPECT_THROW(plan_next_configuration(current, {{5, "a", "a:1", "a:3"}}), InputError);
  EXPECT_THROW(plan_next_configuration(current, {{UINT32_MAX}}), InputError);
}

TEST(ResizePlanTest, AnotherTargetReplacesOnlyAChangeThatIsNotJoint) {
  const ConfigurationPointer joining =
      plan_next_configuration(*create_initial_configuration(2), {{1}, {2}});
  const ConfigurationPointer replaced = plan_next_configuration(*joining, {{0}, {3}});
  EXPECT_EQ(replaced->get_phase(), ResizePhase::kJoining);
  EXPECT_THAT(replaced->get_node_ids(), ElementsAre(0, 1, 3));

  const ConfigurationPointer joint = plan_next_configuration(*joining, {{1}, {2}});
  EXPECT_THAT(joint->get_voter_sets(), ElementsAre(ElementsAre(0, 1), ElementsAre(1, 2)));
  const ConfigurationPointer leaving = plan_next_configuration(*joint, {{0}, {3}});
  EXPECT_THAT(leaving->get_voter_sets(), ElementsAre(ElementsAre(1, 2)));
  EXPECT_THAT(plan_next_configuration(*leaving, {})->get_node_ids(), ElementsAre(1, 2));
}

}  // namespace
}  // namespace neroli
