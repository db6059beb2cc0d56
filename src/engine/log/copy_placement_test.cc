#include "engine/log/copy_placement.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>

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

}  // namespace
}  // namespace neroli
