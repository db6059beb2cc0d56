#include "engine/driver/exclusion_list.h"

#include <gmock/gmock.h>

#include <vector>

#include "engine/resources/attempt_context.h"

namespace neroli {
namespace {

using std::chrono::seconds;
using ::testing::ElementsAre;

constexpr NodeId kDriverId = 0;
constexpr NodeId kNodeCount = 7;

class ExclusionListTest : public ::testing::Test {
 protected:
  void record_failure(NodeId reporter_id, NodeId suspect_id,
                      wire::FailureCause cause = wire::FAILURE_CAUSE_LINK) {
    exclusions.record_failure(create_failure(cause, reporter_id, suspect_id, ""));
  }

  [[nodiscard]] std::vector<NodeId> list_excluded_nodes() const {
    std::vector<NodeId> node_ids;
    for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
      if (exclusions.is_excluded(node_id)) node_ids.push_back(node_id);
    }
    return node_ids;
  }

  // Suspects `node_id`, and advances the time to the end of its exclusion.
  seconds measure_exclusion(NodeId node_id) {
    record_failure(kDriverId, node_id);
    seconds duration{};
    for (; exclusions.is_excluded(node_id); now += seconds(1)) ++duration;
    return duration;
  }

  TimePoint now;
  std::vector<NodeId> live_ids{0, 1, 2, 3, 4, 5, 6};
  ExclusionList exclusions{kDriverId, seconds(10), [this] { return now; },
                           [this] { return live_ids; }};
};

TEST_F(ExclusionListTest, EachSuspicionOfOneProcessDoublesExclusion) {
  for (const seconds expected : {seconds(10), seconds(20), seconds(40)}) {
    exclusions.record_boot_id(2, 1);
    exclusions.record_progress();
    EXPECT_EQ(measure_exclusion(2), expected);
  }
}

TEST_F(ExclusionListTest, RestartsDoubleExclusionOnlyWhileNoProgressIsConfirmed) {
  BootId boot_id = 0;
  for (const seconds expected : {seconds(10), seconds(20), seconds(40)}) {
    exclusions.record_boot_id(2, ++boot_id);
    EXPECT_EQ(measure_exclusion(2), expected);
  }
  exclusions.record_boot_id(2, ++boot_id);
  exclusions.record_progress();
  EXPECT_EQ(measure_exclusion(2), seconds(10));
}

TEST_F(ExclusionListTest, OldSuspicionsExpire) {
  record_failure(kDriverId, 2);
  now += std::chrono::hours(24);
  EXPECT_EQ(measure_exclusion(2), seconds(10));
}

TEST_F(ExclusionListTest, ExcludesReporterInsteadOfDriver) {
  record_failure(kDriverId, kDriverId);
  record_failure(3, kDriverId);
  EXPECT_THAT(list_excluded_nodes(), ElementsAre(3));
}

TEST_F(ExclusionListTest, ExcludesNodeThatReportsSeveralLiveNodes) {
  for (const NodeId suspect_id : {2, 3}) record_failure(1, suspect_id);
  EXPECT_THAT(list_excluded_nodes(), ElementsAre(1, 2));
}

TEST_F(ExclusionListTest, KeepsNodeThatReportsDeadAndRestartedNodes) {
  record_failure(1, 2);
  std::erase(live_ids, 2);
  exclusions.record_boot_id(3, 1);
  record_failure(1, 3);
  exclusions.record_boot_id(3, 2);
  record_failure(1, 4);
  EXPECT_THAT(list_excluded_nodes(), ElementsAre(2, 3, 4));
}

TEST_F(ExclusionListTest, ToleratesOneReportOfCorruptData) {
  record_failure(2, 2, wire::FAILURE_CAUSE_CORRUPT);
  EXPECT_THAT(list_excluded_nodes(), ElementsAre());
  record_failure(2, 2, wire::FAILURE_CAUSE_CORRUPT);
  EXPECT_THAT(list_excluded_nodes(), ElementsAre(2));
}

TEST_F(ExclusionListTest, CoversFailedLinksWithTheirCommonEnds) {
  EXPECT_THAT(exclusions.record_failed_links({{5, 1}, {5, 2}, {5, 3}, {6, 3}, {6, 4}}),
              ElementsAre(5, 6));
  EXPECT_THAT(list_excluded_nodes(), ElementsAre(5, 6));
}

TEST_F(ExclusionListTest, NeverExcludesMemberForItsLinksToInvitedNodes) {
  EXPECT_THAT(exclusions.record_failed_links({{5, 1}, {6, 1}}, /*member_ids=*/{0, 1}),
              ElementsAre(5, 6));
}

TEST_F(ExclusionListTest, NeedsLinkCheckAfterSecondLinkFailureOrAtEndOfExclusion) {
  record_failure(1, 2);
  EXPECT_FALSE(exclusions.needs_link_check());
  record_failure(3, 4);
  EXPECT_TRUE(exclusions.needs_link_check());
  std::erase(live_ids, 4);
  EXPECT_FALSE(exclusions.needs_link_check());
  now += seconds(10);
  EXPECT_TRUE(exclusions.needs_link_check());
  exclusions.record_passed_link_check(2);
  EXPECT_FALSE(exclusions.needs_link_check());
}

}  // namespace
}  // namespace neroli
