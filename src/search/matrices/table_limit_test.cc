#include <gtest/gtest.h>

#include <chrono>
#include <future>
#include <optional>

#include "search/matrices/goal_masks.h"
#include "search/matrices/matrix_choice.h"
#include "search/matrices/table_writer.h"
#include "tests/support/workloads.h"

namespace neroli {
namespace {

TEST(TableLimitTest, AdmitsOneLargeBandAtATimeAndAnySmallOnes) {
  constexpr std::size_t kMaxBytes = 3 << 20;
  const auto admit_in_thread = [](std::size_t byte_count) {
    return std::async(std::launch::async, [=] { TableLimit(kMaxBytes).admit_part(byte_count); });
  };
  std::optional<TableLimit> first(kMaxBytes);
  first->admit_part(1 << 20);
  std::future<void> large = admit_in_thread(1 << 20);
  admit_in_thread(1 << 10).get();
  EXPECT_EQ(large.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  first.reset();
  large.get();
}

TEST(TableLimitTest, ChargesALargeBandWhileItIsBuilt) {
  std::size_t charged_bytes = 0;
  TableLimit limit(3 << 20, [&](std::size_t byte_count) { charged_bytes = byte_count; });
  limit.admit_part(1 << 10);
  EXPECT_EQ(charged_bytes, 0);
  limit.admit_part(1 << 19);
  EXPECT_EQ(charged_bytes, 3 << 19);
}

TEST(TableLimitTest, BoundsTheSumOfThePartsAndReleasesThoseOfALargeBand) {
  TableLimit limit(3 << 20);
  std::vector<int> values(100);
  limit.clear_values(values);
  EXPECT_GE(values.capacity(), 100);
  limit.admit_bytes(3 << 20);
  limit.clear_values(values);
  EXPECT_EQ(values.capacity(), 0);
  EXPECT_THROW(limit.admit_bytes((3 << 20) + 1), RepresentationError);
}

TEST(TableLimitTest, BoundsTheGoalMasks) {
  const auto plan =
      choose_matrix_plan(read_workload("small-huarong-dao-step"), get_matrix_plan_limits(1 << 30));
  const auto write_all_masks = [&](std::size_t max_bytes) {
    std::array lines{LineSet(plan->board, plan->graph, kPrefixSide),
                     LineSet(plan->board, plan->graph, kSuffixSide)};
    for (BandIndex index = 0; index < plan->band_count; ++index) {
      const MatrixBand band = plan->find_band(index);
      for (const Side side : kSides) lines[side].load_strip(band.node, band.strips[side]);
      TableLimit limit(max_bytes);
      BandTables tables;
      tables.words.assign(1, 0);
      write_goal_masks(plan->rules.goals, lines, limit, tables);
    }
  };
  write_all_masks(1 << 20);
  EXPECT_THROW(write_all_masks(16), RepresentationError);
}

}  // namespace
}  // namespace neroli
