#include "engine/exclusion_list.h"

#include <gmock/gmock.h>

#include <vector>

#include "engine/attempt_context.h"

namespace neroli {
namespace {

using std::chrono::seconds;
using ::testing::ElementsAre;

constexpr NodeId kDriverId = 0;

class ExclusionListTest : public ::testing::Test {
 protected:
  void record_failure(NodeId reporter_id, NodeId suspect_id,
                      wire::FailureCause cause = wire::FAILURE_CAUSE_LINK) {
    exclusions.record_failure(create_failure(cause, reporter_id, suspect_id, ""), now);
  }

  [[nodiscard]] std::vector<NodeId> list_excluded_nodes(Duration delay = {}) const {
    std::vector<NodeId> node_ids;
    for (NodeId node_id = 0; node_id < 5; ++node_id) {
      if (exclusions.is_excluded(node_id, now + delay)) node_ids.push_back(node_id);
    }
    return node_ids;
  }

  ExclusionList exclusions{kDriverId, seconds(10)};
  TimePoint now;
};

TEST_F(ExclusionListTest, EachSuspicionDoublesExclusion) {
  for (const seconds exclusion : {seconds(10), seconds(20), seconds(40)}) {
    record_failure(kDriverId, 2);
    EXPECT_THAT(list_excluded_nodes(exclusion - seconds(1)), ElementsAre(2));
    EXPECT_THAT(list_excluded_nodes(exclusion), ElementsAre());
  }
}

TEST_F(ExclusionListTest, OldSuspicionsExpire) {
  record_failure(kDriverId, 2);
  now += std::chrono::hours(24);
  record_failure(kDriverId, 2);
  EXPECT_THAT(list_excluded_nodes(seconds(10)), ElementsAre());
}

TEST_F(ExclusionListTest, ExcludesReporterInsteadOfDriver) {
  record_failure(kDriverId, kDriverId);
  record_failure(3, kDriverId);
  EXPECT_THAT(list_excluded_nodes(), ElementsAre(3));
}

TEST_F(ExclusionListTest, ExcludesNodeThatReportsManyOthers) {
  for (const NodeId suspect_id : {2, 3, 4}) record_failure(1, suspect_id);
  EXPECT_THAT(list_excluded_nodes(), ElementsAre(1, 2, 3));
}

TEST_F(ExclusionListTest, ToleratesOneReportOfCorruptData) {
  record_failure(2, 2, wire::FAILURE_CAUSE_CORRUPT);
  EXPECT_THAT(list_excluded_nodes(), ElementsAre());
  record_failure(2, 2, wire::FAILURE_CAUSE_CORRUPT);
  EXPECT_THAT(list_excluded_nodes(), ElementsAre(2));
}

}  // namespace
}  // namespace neroli
