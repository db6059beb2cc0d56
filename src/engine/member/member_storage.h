#pragma once

#include <cstdint>

#include "engine/log/search_log.h"
#include "engine/resources/job_counters.h"

namespace neroli {

// Returns the size of the runs that the balancer may plan for this node. Each spill that has failed
// although the balancer knew that size halves it.
std::uint64_t compute_storage_bytes(const RunStore& run_store, const DiskUsage& disk,
                                    const StorageFailures& failures);

wire::StorageLoad measure_storage_load(const RunStore& run_store, const DiskUsage& disk,
                                       const SearchLog& log);

// Returns true if `room_bytes` hold a useful part of the runs that have filled the node's disk.
bool can_take_fewer_ranges(const StorageFailures& failures, std::uint64_t room_bytes);

}  // namespace neroli
