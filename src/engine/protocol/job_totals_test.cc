#include "engine/protocol/job_totals.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>

namespace neroli {
namespace {

struct TotalsFields {
  std::uint64_t job_digest = 7;
  int removal_count = 0;
  std::uint64_t search_microseconds = 0;
  std::uint64_t expanded_count = 0;
  std::uint64_t progress = 0;
  std::uint32_t mismatch_count = 0;
};

wire::JobTotals create_totals(const TotalsFields& fields) {
  wire::JobTotals totals;
  totals.set_job_digest(fields.job_digest);
  for (int index = 0; index < fields.removal_count; ++index)
    totals.mutable_analysis()->add_removals();
  totals.set_search_microseconds(fields.search_microseconds);
  totals.set_expanded_count(fields.expanded_count);
  totals.mutable_mismatches()->set_progress(fields.progress);
  totals.mutable_mismatches()->set_count(fields.mismatch_count);
  return totals;
}

TEST(JobTotalsTest, EveryOrderOfMergesKeepsTheTimeOfAllSearchesAndTheCountsOfTheLast) {
  const std::array inputs{
      create_totals({.search_microseconds = 90, .expanded_count = 900, .progress = 900}),
      create_totals({.removal_count = 2, .expanded_count = 800, .mismatch_count = 7}),
      create_totals({.removal_count = 1, .expanded_count = 50, .progress = 4, .mismatch_count = 6}),
      create_totals({.removal_count = 1, .expanded_count = 40, .progress = 5, .mismatch_count = 2}),
      create_totals({.removal_count = 1, .progress = 5, .mismatch_count = 3})};
  const wire::JobTotals expected = create_totals({.removal_count = 1,
                                                  .search_microseconds = 90,
                                                  .expanded_count = 50,
                                                  .progress = 5,
                                                  .mismatch_count = 3});
  std::array order{0, 1, 2, 3, 4};
  do {
    wire::JobTotals totals;
    for (const int index : order) merge_totals(totals, inputs.at(index));
    ASSERT_EQ(totals.SerializeAsString(), expected.SerializeAsString());
    for (const wire::JobTotals& input : inputs) ASSERT_FALSE(merge_totals(totals, input));
  } while (std::ranges::next_permutation(order).found);
}

TEST(JobTotalsTest, IgnoresTheAnalysisOfAnotherPuzzleWithTheSameJobId) {
  wire::JobTotals totals = create_totals({});
  EXPECT_FALSE(merge_totals(totals, create_totals({.job_digest = 8, .removal_count = 1})));
  EXPECT_FALSE(totals.has_analysis());
}

}  // namespace
}  // namespace neroli
