#include "engine/log/copy_placement.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "runtime/roster.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr NodeId kFirstWorkerId = 1000;

// Returns how many of three nodes and `worker_count` workers have each first receiver.
std::map<NodeId, int> count_first_receivers(NodeId worker_count, bool prefers_nodes) {
  std::vector<Worker> workers;
  for (NodeId index = 0; index < worker_count; ++index)
    workers.push_back({kFirstWorkerId + index, fmt::format("worker{}:7400", index)});
  Environment environment;
  environment.configuration = create_initial_configuration(3);
  environment.roster = std::make_shared<Roster>(environment.configuration, workers);
  std::map<NodeId, int> counts;
  for (const NodeId node_id : environment.roster->list_ids()) {
    environment.node_id = node_id;
    environment.worker_address = node_id < kFirstWorkerId ? "" : "worker:7400";
    const NodeId receiver = list_copy_receivers(environment, prefers_nodes).front();
    EXPECT_NE(receiver, node_id);
    ++counts[receiver];
  }
  return counts;
}

TEST(CopyPlacementTest, SpreadsAllCopiesEvenlyOverTheNodes) {
  EXPECT_THAT(count_first_receivers(9, true), ElementsAre(Pair(0, 4), Pair(1, 4), Pair(2, 4)));
  EXPECT_THAT(count_first_receivers(597, true),
              ElementsAre(Pair(0, 200), Pair(1, 200), Pair(2, 200)));
}

TEST(CopyPlacementTest, OtherwiseEachMachineReceivesOneCopy) {
  EXPECT_THAT(count_first_receivers(9, false),
              testing::AllOf(testing::SizeIs(12), testing::Each(Pair(testing::_, 1))));
}

TEST(CopyPlacementTest, ReceiverIsAGridNeighborWithADistantId) {
  for (const NodeId node_count : {5, 9, 32, 33, 64, 499, 600}) {
    Environment environment;
    environment.configuration = create_initial_configuration(node_count);
    environment.roster = std::make_shared<Roster>(environment.configuration);
    std::set<NodeId> receivers;
    for (NodeId node_id = 0; node_id < node_count; ++node_id) {
      SCOPED_TRACE(testing::Message() << "node_id=" << node_id << " node_count=" << node_count);
      environment.node_id = node_id;
      const NodeId receiver = list_copy_receivers(environment, /*prefers_nodes=*/true).front();
      EXPECT_THAT(environment.roster->list_neighbors(node_id), testing::Contains(receiver));
      EXPECT_GE(std::max(node_id, receiver) - std::min(node_id, receiver), node_count / 3);
      EXPECT_TRUE(receivers.insert(receiver).second) << "receiver=" << receiver;
    }
  }
}

}  // namespace
}  // namespace neroli
