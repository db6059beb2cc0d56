#include "runtime/configuration.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/errors.h"
#include "runtime/roster.h"

namespace neroli {
namespace {

using ::testing::ElementsAre;
using NodeIds = std::vector<NodeId>;

// The old nodes are 0, 2 and 5, and the new ones 5, 7, 8 and 9.
Configuration create_resize(ResizePhase phase) {
  return {3,
          phase,
          {{.id = 0, .change = NodeChange::kLeaves},
           {.id = 2, .change = NodeChange::kLeaves},
           {.id = 5},
           {.id = 7, .change = NodeChange::kJoins},
           {.id = 8, .change = NodeChange::kJoins},
           {.id = 9, .change = NodeChange::kJoins}},
          10};
}

TEST(ConfigurationTest, EachPhaseCountsOnlyItsVoters) {
  const Configuration joining = create_resize(ResizePhase::kJoining);
  const Configuration joint = create_resize(ResizePhase::kJoint);
  const Configuration leaving = create_resize(ResizePhase::kLeaving);
  const NodeIds old_majority{0, 5};
  const NodeIds new_majority{9, 5, 7};
  EXPECT_TRUE(joining.is_quorum(old_majority));
  EXPECT_FALSE(joining.is_quorum(new_majority));
  EXPECT_FALSE(joint.is_quorum(old_majority));
  EXPECT_FALSE(joint.is_quorum(new_majority));
  EXPECT_TRUE(joint.is_quorum(NodeIds{0, 5, 7, 9}));
  EXPECT_FALSE(leaving.is_quorum(old_majority));
  EXPECT_TRUE(leaving.is_quorum(new_majority));
  EXPECT_FALSE(leaving.is_quorum(NodeIds{1, 3, 7, 8, kMinWorkerId}));
}

TEST(ConfigurationTest, HalfOfAnEvenSetIntersectsItsMajorities) {
  const Configuration joint = create_resize(ResizePhase::kJoint);
  EXPECT_TRUE(joint.intersects_majorities(NodeIds{0, 5, 7}));
  EXPECT_FALSE(joint.is_quorum(NodeIds{0, 5, 7}));
  EXPECT_FALSE(joint.intersects_majorities(NodeIds{0, 2, 7}));
  EXPECT_FALSE(joint.intersects_majorities(NodeIds{5, 7, 8}));
}

TEST(ConfigurationTest, PositionsHaveNoGaps) {
  const Roster roster(std::make_shared<Configuration>(create_resize(ResizePhase::kJoint)),
                      {{kMinWorkerId, "worker:1"}});
  EXPECT_THAT(roster.list_ids(), ElementsAre(0, 2, 5, 7, 8, 9, kMinWorkerId));
  EXPECT_EQ(roster.find_position(5), 2);
  EXPECT_EQ(roster.find_position(kMinWorkerId), 6);
  EXPECT_EQ(roster.find_position(1), std::nullopt);
  EXPECT_THAT(list_node_neighbors(roster.get_configuration(), 7), ElementsAre(0, 2, 5, 8, 9));
}

TEST(ConfigurationTest, RejectsInvalidNodeLists) {
  const auto create = [](ResizePhase phase, std::vector<ConfiguredNode> nodes) {
    return Configuration(1, phase, std::move(nodes), 4);
  };
  EXPECT_THROW(create(ResizePhase::kStable, {}), InputError);
  EXPECT_THROW(create(ResizePhase::kStable, {{1}, {1}}), InputError);
  EXPECT_THROW(create(ResizePhase::kStable, {{4}}), InputError);
  EXPECT_THROW(create(ResizePhase::kStable, {{0}, {.id = 1, .change = NodeChange::kJoins}}),
               InputError);
  EXPECT_THROW(create(ResizePhase::kJoint, {{.id = 1, .change = NodeChange::kLeaves}}), InputError);
}

}  // namespace
}  // namespace neroli
