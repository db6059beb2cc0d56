#include "engine/driver/recovery_plan.h"

#include <gmock/gmock.h>

namespace neroli {
namespace {

using ::testing::ElementsAre;

wire::ShardSet create_set(std::uint64_t id, std::uint32_t shard_count) {
  wire::ShardSet set;
  set.set_id(id);
  set.set_progress(id);
  set.set_shard_count(shard_count);
  return set;
}

wire::SearchState create_manifest(const wire::ShardSet& checkpoint) {
  wire::SearchState manifest;
  *manifest.mutable_pending_checkpoint() = checkpoint;
  return manifest;
}

class RecoveryPlanTest : public ::testing::Test {
 protected:
  wire::ShardDescription& add_shard(NodeId node_id, const wire::ShardSet& set,
                                    std::uint32_t index) {
    wire::ShardDescription& shard = *replies[node_id].add_shards();
    *shard.mutable_set() = set;
    shard.set_index(index);
    return shard;
  }

  // Adds shard i of the checkpoint to node_ids[i].
  void add_checkpoint(const wire::SearchState& manifest, const std::vector<NodeId>& node_ids) {
    for (std::uint32_t index = 0; index < node_ids.size(); ++index) {
      auto& shard = add_shard(node_ids[index], manifest.pending_checkpoint(), index);
      if (index == 0) *shard.mutable_manifest() = manifest;
    }
  }

  // Returns 0 if there is no usable checkpoint.
  [[nodiscard]] std::uint64_t choose_checkpoint_id(
      bool is_solution_known = false, const std::set<std::uint64_t>& rejected_ids = {}) const {
    const auto manifest = choose_checkpoint(replies, is_solution_known, rejected_ids);
    return manifest ? manifest->pending_checkpoint().id() : 0;
  }

  // Slot i is node i.
  LoadPlan plan_load(wire::SearchState state, NodeId node_count) {
    for (NodeId node_id = 0; node_id < node_count; ++node_id) {
      state.add_members()->set_node_id(node_id);
      replies.try_emplace(node_id);
    }
    NodeResources node;
    node.node_count = node_count;
    node.tuning.max_mesh_size = node_count;
    return plan_checkpoint_load(state, replies, node);
  }

  InviteReplies replies;
};

TEST_F(RecoveryPlanTest, ChoosesNewestCompleteCheckpointThatIsNotRejected) {
  add_checkpoint(create_manifest(create_set(10, 2)), {0, 1});
  add_checkpoint(create_manifest(create_set(20, 2)), {1, 0});
  add_checkpoint(create_manifest(create_set(30, 2)), {0});
  add_shard(1, create_set(30, 2), 0);  // A replica does not substitute for shard 1.
  EXPECT_EQ(choose_checkpoint_id(), 20);
  EXPECT_EQ(choose_checkpoint_id(false, {20}), 10);
  EXPECT_EQ(choose_checkpoint_id(false, {10, 20}), 0);
}

TEST_F(RecoveryPlanTest, RequiresRetainedDepthsUntilSolutionIsKnown) {
  wire::SearchState manifest = create_manifest(create_set(20, 1));
  *manifest.add_trace_layers() = create_set(5, 1);
  add_checkpoint(manifest, {0});
  EXPECT_EQ(choose_checkpoint_id(), 0);
  EXPECT_EQ(choose_checkpoint_id(/*is_solution_known=*/true), 20);
  add_shard(1, create_set(5, 1), 0);
  EXPECT_EQ(choose_checkpoint_id(), 20);
}

TEST_F(RecoveryPlanTest, CountsAbortedRoundOnlyOnNodesWithNewestTotals) {
  const auto set_counts = [&](NodeId node_id, std::uint64_t total, std::uint64_t unreported) {
    add_sum(*replies[node_id].mutable_counters(), kExpandedCounter, total);
    add_sum(*replies[node_id].mutable_unreported_counters(), kExpandedCounter, unreported);
  };
  set_counts(0, 100, 7);
  set_counts(1, 80, 20);
  set_counts(2, 100, 5);
  EXPECT_EQ(get_sum(recover_counters(replies, {}, 0), kExpandedCounter), 112);
}

TEST_F(RecoveryPlanTest, RecoversCountersFromManifest) {
  wire::SearchState manifest = create_manifest(create_set(10, 1));
  add_sum(*manifest.mutable_counters(), kExpandedCounter, 50);
  add_checkpoint(manifest, {0});
  EXPECT_EQ(get_sum(recover_counters(replies, {}, 0), kExpandedCounter), 50);
}

TEST_F(RecoveryPlanTest, CountsAtLeastOneRecoveryPerEarlierDriver) {
  EXPECT_EQ(get_sum(recover_counters(replies, {}, 0), kRecoveryCounter), 1);
  EXPECT_EQ(get_sum(recover_counters(replies, {}, 3), kRecoveryCounter), 3);
  add_sum(*replies[1].mutable_counters(), kRecoveryCounter, 5);
  EXPECT_EQ(get_sum(recover_counters(replies, {}, 3), kRecoveryCounter), 6);
}

TEST_F(RecoveryPlanTest, MayLackShardsOnlyOfAConfirmedCheckpoint) {
  const auto check_replies = [&](const wire::SearchState& state) {
    return may_lack_shards(replies, choose_checkpoint(replies, false, {}), state);
  };
  wire::SearchState state;
  EXPECT_FALSE(check_replies(state)) << "no shard exists";
  add_checkpoint(create_manifest(create_set(30, 2)), {0});
  EXPECT_TRUE(check_replies(state)) << "a new driver finds no whole checkpoint";
  state.set_progress(40);
  EXPECT_FALSE(check_replies(state)) << "the first checkpoint was still being written";
  add_checkpoint(create_manifest(create_set(10, 2)), {0, 1});
  *state.add_confirmed_checkpoints() = create_set(10, 2);
  EXPECT_FALSE(check_replies(state)) << "checkpoint 30 was still being written";
  *state.add_confirmed_checkpoints() = create_set(30, 2);
  EXPECT_TRUE(check_replies(state)) << "checkpoint 30 is confirmed";
}

TEST_F(RecoveryPlanTest, CopiesShardOfExcludedNodeToTheLeastLoadedNodeThatItReaches) {
  const wire::SearchState manifest = create_manifest(create_set(10, 3));
  add_checkpoint(manifest, {0, 1, 7});
  for (const NodeId node_id : {1, 2}) replies[7].add_reachable_node_ids(node_id);
  const LoadPlan plan = plan_load(manifest, 3);
  EXPECT_THAT(plan.join.shard_loaders(), ElementsAre(0, 1, 2));
  ASSERT_EQ(plan.copies.copies_size(), 1);
  EXPECT_EQ(plan.copies.copies(0).source_id(), 7);
  EXPECT_EQ(plan.copies.copies(0).destination_id(), 2);
}

TEST_F(RecoveryPlanTest, SpreadsShardsOverTheirHoldersWithoutCopies) {
  const wire::SearchState manifest = create_manifest(create_set(10, 3));
  add_checkpoint(manifest, {0, 0, 1});
  add_shard(2, manifest.pending_checkpoint(), 1);
  const LoadPlan plan = plan_load(manifest, 3);
  EXPECT_THAT(plan.join.shard_loaders(), ElementsAre(0, 2, 1));
  EXPECT_EQ(plan.copies.copies_size(), 0);
}

TEST_F(RecoveryPlanTest, CopiesShardFromHolderBeyondWidth) {
  const wire::SearchState manifest = create_manifest(create_set(10, 1));
  add_checkpoint(manifest, {2});
  const LoadPlan plan = plan_load(manifest, 3);
  EXPECT_THAT(plan.join.shard_loaders(), ElementsAre(0));
  ASSERT_EQ(plan.copies.copies_size(), 1);
  EXPECT_EQ(plan.copies.copies(0).source_id(), 2);
  EXPECT_EQ(plan.copies.copies(0).destination_id(), 0);
}

TEST_F(RecoveryPlanTest, DisklessDriverLoadsNoShard) {
  wire::SearchState manifest = create_manifest(create_set(10, 1));
  manifest.set_is_driver_diskless(true);
  add_checkpoint(manifest, {0});
  EXPECT_THAT(plan_load(manifest, 3).join.shard_loaders(), ElementsAre(1));
}

}  // namespace
}  // namespace neroli
