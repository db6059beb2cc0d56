#include <gmock/gmock.h>

#include <string>

#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

TEST(SearchSlotTest, LargeSearchesAndAnalysesLeaveTheirSlotsToLaterJobs) {
  TestCluster cluster(1);
  for (std::size_t index = 0; index < 200; ++index) {
    const std::string id = cluster.submit_job(0, "held" + std::to_string(index)).id;
    cluster.simulator.run_for(100ms);
    ASSERT_EQ(cluster.searches.size(), index + 1);
    if (index % 2 == 0) {
      cluster.get_host(0).request_share(id, {}, [](const MachineShare&) {});
    } else {
      cluster.get_host(0).release_slot(id);
    }
  }
}

}  // namespace
}  // namespace neroli
