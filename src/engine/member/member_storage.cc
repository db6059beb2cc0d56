#include "engine/member/member_storage.h"

#include <algorithm>

namespace neroli {

std::uint64_t compute_storage_bytes(const RunStore& run_store, const DiskUsage& disk,
                                    const StorageFailures& failures) {
  // The rest is for the trace entries, which no spill can displace, and for the log.
  constexpr std::uint64_t kDiskBytesPerSpilledByte = 4;
  const std::uint64_t byte_count =
      (disk.capacity_bytes / kDiskBytesPerSpilledByte) +
      std::min(run_store.get_capacity_bytes(), DiskUsage::kMaxCapacityBytes);
  return byte_count >> std::min(failures.full_disk_count, 63U);
}

wire::StorageLoad measure_storage_load(const RunStore& run_store, const DiskUsage& disk,
                                       const SearchLog& log) {
  const std::uint64_t room_bytes =
      disk.capacity_bytes + log.count_releasable_bytes(ReleaseScope::kAll);
  wire::StorageLoad load;
  load.set_run_bytes(run_store.get_total_bytes());
  load.set_spare_bytes(room_bytes - std::min(room_bytes, disk.used_bytes) +
                       std::min(run_store.get_free_bytes(), DiskUsage::kMaxCapacityBytes));
  return load;
}

bool can_take_fewer_ranges(const StorageFailures& failures, std::uint64_t room_bytes) {
  // A smaller part does not repay the risk of another recovery.
  constexpr std::uint64_t kMaxReductionFactor = 8;
  // A node that returns can become the driver, and get the whole open step again.
  return failures.count <= 1 && !failures.has_failed_return &&
         room_bytes > failures.failed_run_bytes / kMaxReductionFactor;
}

}  // namespace neroli
