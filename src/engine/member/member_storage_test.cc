#include "engine/member/member_storage.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

TEST(MemberStorageTest, FullNodeReturnsOnlyOnceWithoutProgress) {
  wire::Failure full_disk;
  full_disk.set_is_disk_full(true);
  StorageFailures failures;
  failures.failed_run_bytes = 800;
  failures.record_failure(full_disk, /*progress=*/10);
  EXPECT_TRUE(can_take_fewer_ranges(failures, 400));
  EXPECT_FALSE(can_take_fewer_ranges(failures, 100));
  failures.has_returned = true;
  failures.record_failure(full_disk, /*progress=*/10);
  EXPECT_EQ(failures.count, 1U) << "the job has yet to wait for space";
  EXPECT_FALSE(can_take_fewer_ranges(failures, 400));
  failures.record_failure(full_disk, /*progress=*/11);
  EXPECT_TRUE(can_take_fewer_ranges(failures, 400));
}

}  // namespace
}  // namespace neroli
