#include "engine/exchange/round_exchange.h"

#include <gmock/gmock.h>

#include <string>

#include "engine/protocol/routed_run.h"
#include "testing/simulation/simulator.h"

namespace neroli {
namespace {

TEST(RoundExchangeTest, DividesRoutedRunsThatExceedOneMessage) {
  constexpr std::uint32_t kContentSize = 40 << 20;
  simulation::Simulator simulator{{.node_count = 2}, [](Environment&) { return nullptr; }};
  NodeResources node;
  node.memory = plan_memory(kMinMemoryLimitBytes, 1, 2, node.tuning);
  AttemptLinks links(simulator.get_environment(0), node, 1, std::make_shared<JobCounters>(),
                     [](const wire::Failure&) {});
  wire::SearchState state;
  std::string routed_runs;
  for (const NodeId node_id : {0, 1}) {
    state.add_members()->set_node_id(node_id);
    routed_runs.append(kContentSize, 'a');
    append_trailer(routed_runs, RoutedRunTrailer{.size = kContentSize, .destination = 1});
  }
  RoundExchange exchange(links, node, state, ExchangeGrid({2}, 2), 0);
  exchange.send_routed_runs(1, routed_runs);
  // The first frame has left, and the second waits for credit.
  EXPECT_EQ(links.get_queued_bytes(), routed_runs.size() / 2);
}

}  // namespace
}  // namespace neroli
