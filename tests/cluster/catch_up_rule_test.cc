#include "cluster/replication/catch_up_rule.h"

#include <gtest/gtest.h>

#include "cluster/replication/boot_table.h"

namespace neroli {
namespace {

using enum CatchUpAction;

TEST(CatchUpRuleTest, NeedsHalfOfTheNodesToBeReadySources) {
  for (const auto& [node_count, quorum_size] : {std::pair{3U, 2U}, {4U, 2U}, {5U, 3U}, {9U, 5U}}) {
    CatchUpEvidence evidence{.node_count = node_count, .has_offered_boot_record = true};
    evidence.source_count = evidence.established_source_count = evidence.ready_source_count =
        quorum_size - 1;
    EXPECT_EQ(choose_catch_up_action(evidence), kRetry) << "node_count=" << node_count;
    evidence.source_count = evidence.established_source_count = evidence.ready_source_count =
        quorum_size;
    EXPECT_EQ(choose_catch_up_action(evidence), kFinishFromReadyNodes)
        << "node_count=" << node_count;
  }
}

TEST(CatchUpRuleTest, CountsUnmarkedStoresOnlyIfAllNodesAnswer) {
  CatchUpEvidence evidence{.node_count = 5,
                           .source_count = 3,
                           .marked_source_count = 2,
                           .established_source_count = 3,
                           .has_waited_for_absent_nodes = true,
                           .has_offered_boot_record = true};
  EXPECT_EQ(choose_catch_up_action(evidence), kRetry);
  evidence.source_count = 4;
  EXPECT_EQ(choose_catch_up_action(evidence), kFinishFromAllNodes);
}

TEST(CatchUpRuleTest, UsesMarkedStoresOnlyAfterTryingTheAbsentNodes) {
  CatchUpEvidence evidence{.node_count = 5,
                           .source_count = 2,
                           .marked_source_count = 2,
                           .established_source_count = 2,
                           .has_offered_boot_record = true,
                           .has_complete_history = true};
  EXPECT_EQ(choose_catch_up_action(evidence), kRetry);
  evidence.has_waited_for_absent_nodes = true;
  EXPECT_EQ(choose_catch_up_action(evidence), kFinishFromMarkedStores);
}

TEST(CatchUpRuleTest, HalfOfTheStoresAreTooFewMarkedOnes) {
  EXPECT_EQ(choose_catch_up_action({.node_count = 4,
                                    .source_count = 2,
                                    .marked_source_count = 2,
                                    .established_source_count = 2,
                                    .has_waited_for_absent_nodes = true,
                                    .has_offered_boot_record = true}),
            kRetry);
}

TEST(CatchUpRuleTest, RecoversOnlyWithAMajority) {
  CatchUpEvidence evidence{
      .node_count = 4, .source_count = 1, .is_recovering = true, .has_offered_boot_record = true};
  EXPECT_EQ(choose_catch_up_action(evidence), kRetry);
  evidence.source_count = 2;
  EXPECT_EQ(choose_catch_up_action(evidence), kFinishFromRemainingNodes);
}

TEST(CatchUpRuleTest, NeverFinishesWithoutABootRecord) {
  EXPECT_EQ(choose_catch_up_action({.node_count = 3,
                                    .source_count = 2,
                                    .ready_source_count = 2,
                                    .marked_source_count = 2,
                                    .established_source_count = 2,
                                    .has_waited_for_absent_nodes = true}),
            kRetry);
}

TEST(CatchUpRuleTest, FoundsOnlyWithAnEmptyMajorityThatHasTriedTheAbsentNodes) {
  CatchUpEvidence evidence{.node_count = 5, .source_count = 2, .is_empty = true};
  EXPECT_EQ(choose_catch_up_action(evidence), kRetry);
  evidence.has_waited_for_absent_nodes = true;
  EXPECT_EQ(choose_catch_up_action(evidence), kWriteBootstrapHistoryFlag);
  evidence.source_count = 1;
  EXPECT_EQ(choose_catch_up_action(evidence), kRetry);
  evidence.source_count = 2;
  evidence.is_empty = false;
  EXPECT_EQ(choose_catch_up_action(evidence), kWaitForOperator);
}

TEST(CatchUpRuleTest, WritesTheFirstBootRecordOnlyWithAMarkedMajority) {
  CatchUpEvidence evidence{.node_count = 4,
                           .source_count = 3,
                           .marked_source_count = 1,
                           .has_complete_history = true,
                           .is_empty = true};
  EXPECT_EQ(choose_catch_up_action(evidence), kRetry);
  evidence.marked_source_count = 2;
  EXPECT_EQ(choose_catch_up_action(evidence), kWriteBootstrapBootRecord);
}

TEST(CatchUpRuleTest, FoundsOnlyWithAPermission) {
  EXPECT_EQ(choose_catch_up_action(
                {.node_count = 3, .source_count = 2, .is_empty = true, .may_bootstrap = false}),
            kWaitForOperator);
}

TEST(CatchUpRuleTest, AllNodesNeedEstablishedStoresThatIntersectEveryMajority) {
  for (const auto& [node_count, quorum_size] : {std::pair{1U, 1U}, {2U, 1U}, {4U, 2U}, {5U, 3U}}) {
    SCOPED_TRACE(testing::Message() << "node_count=" << node_count);
    CatchUpEvidence evidence{.node_count = node_count,
                             .source_count = node_count - 1,
                             .established_source_count = quorum_size - 1,
                             .has_offered_boot_record = true};
    EXPECT_EQ(choose_catch_up_action(evidence), kWaitForOperator);
    evidence.is_established = true;
    EXPECT_EQ(choose_catch_up_action(evidence), kFinishFromAllNodes);
    evidence.is_established = false;
    evidence.is_recovering = true;
    EXPECT_EQ(choose_catch_up_action(evidence), kFinishFromRemainingNodes);
  }
}

TEST(BootRecordTest, NewStoreOutranksEveryLaterBootOfTheOldStoreWhateverTheClock) {
  const std::chrono::system_clock::time_point now{std::chrono::years(57)};
  const BootRecord known = create_boot_record({}, /*has_complete_history=*/false, now, UINT64_MAX);
  const BootRecord next_boot = create_boot_record(known, /*has_complete_history=*/true,
                                                  now + std::chrono::years(1), UINT64_MAX);
  const BootRecord new_store =
      create_boot_record(known, /*has_complete_history=*/false, now - std::chrono::years(60), 0);
  EXPECT_GT(next_boot, known);
  EXPECT_GT(create_boot_record(next_boot, /*has_complete_history=*/true, now, 0), next_boot);
  EXPECT_GT(new_store, next_boot);
}

TEST(BootRecordTest, TallyRejectsASenderThatALaterReplyOrTheLocalTableOutranks) {
  BootTable table;
  for (NodeId node = 0; node < 3; ++node) table.set_record(node, {1, 1});
  BootRecordTally tally(table);
  tally.add_reply(0, {});
  tally.add_reply(1, {});
  EXPECT_EQ(tally.list_current({0, 1}), (std::vector<NodeId>{0, 1}));

  wire::RecordReply reply;
  table.set_record(0, {2, 0});
  table.set_record(2, {1, 2});
  *reply.mutable_boot_records() = table.encode_records();
  tally.add_reply(2, reply);
  EXPECT_TRUE(tally.is_superseded(0));
  EXPECT_EQ(tally.list_current({0, 1, 2}), (std::vector<NodeId>{1, 2}));

  table.set_record(1, {1, 2});
  tally.merge_table(table);
  EXPECT_TRUE(tally.is_superseded(1));
}

}  // namespace
}  // namespace neroli
