#include "search/matrices/table_cache.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "search/matrices/matrix_choice.h"
#include "testing/simulation/disk.h"
#include "tests/support/workloads.h"

namespace neroli {
namespace {

class TableCacheTest : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kAmpleBytes = 1 << 30;

  // Returns true if `cache` builds any tables. Compares all of them with new ones.
  bool visit_bands(TableCache& cache) const {
    WordPool pool;
    BandBuilder expected_builder(*plan, pool, SIZE_MAX);
    BandBuilder builder(*plan, cache.get_pool(), SIZE_MAX);
    for (BandIndex band = 0; band < plan->band_count; ++band) {
      const BandTables expected = expected_builder.build_tables(band);
      const auto tables = cache.get_tables(band, /*depth=*/0, builder);
      EXPECT_EQ(tables->words, expected.words) << "band=" << band;
      EXPECT_EQ(tables->target_bands, expected.target_bands);
      EXPECT_EQ(tables->goal_masks, expected.goal_masks);
      for (const Side side : kSides) {
        for (const std::uint32_t parity : {0, 1}) {
          EXPECT_TRUE(std::ranges::equal(tables->neighbors[side][parity].get_words(),
                                         expected.neighbors[side][parity].get_words()));
        }
      }
    }
    return builder.take_work_nanoseconds() > 0;
  }

  std::shared_ptr<const MatrixPlan> plan = choose_matrix_plan(
      read_workload("small-huarong-dao-step"), get_matrix_plan_limits(kAmpleBytes));
  simulation::Disk disk;
  std::unique_ptr<FileSystem> file_system = disk.mount_file_system();
};

TEST_F(TableCacheTest, TablesWithoutMemoryAreBuiltAndWrittenOnce) {
  TableCache cache(*plan, MemoryAccountant(0), file_system.get());
  EXPECT_TRUE(visit_bands(cache));
  const std::uint64_t file_size = disk.get_used_bytes();
  EXPECT_FALSE(visit_bands(cache));
  EXPECT_EQ(disk.get_used_bytes(), file_size);
}

TEST_F(TableCacheTest, TablesSpillOnlyWhenTheyAreEvicted) {
  const MemoryAccountant accountant(kAmpleBytes);
  TableCache cache(*plan, accountant, file_system.get());
  EXPECT_TRUE(visit_bands(cache));
  EXPECT_EQ(disk.get_used_bytes(), 0);
  EXPECT_TRUE(accountant.reserve_bytes_evicting(kAmpleBytes, MemoryClass::kEvictable));
  EXPECT_GT(disk.get_used_bytes(), 0);
  EXPECT_FALSE(visit_bands(cache));
}

TEST_F(TableCacheTest, UnreadableTablesAreBuiltAgain) {
  using simulation::Disk;
  for (const auto set_fault : {&Disk::set_read_corrupting, &Disk::set_read_truncating,
                               &Disk::set_read_failing, &Disk::set_faulty}) {
    TableCache cache(*plan, MemoryAccountant(0), file_system.get());
    visit_bands(cache);
    (disk.*set_fault)(true);
    EXPECT_TRUE(visit_bands(cache));
    (disk.*set_fault)(false);
  }
}

TEST_F(TableCacheTest, TablesLeaveMostOfTheDiskFree) {
  constexpr std::uint64_t kCapacityBytes = 40'000;
  disk.set_capacity(kCapacityBytes);
  TableCache cache(*plan, MemoryAccountant(0), file_system.get());
  visit_bands(cache);
  EXPECT_TRUE(visit_bands(cache));
  EXPECT_GT(disk.get_used_bytes(), 0);
  EXPECT_LE(disk.get_used_bytes(), kCapacityBytes / 8);
}

}  // namespace
}  // namespace neroli
