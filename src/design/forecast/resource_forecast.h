#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "jobs/search_outcome.h"
#include "puzzle/puzzle.h"

namespace neroli {

// Returns the fields `estimated_*` of `check`: estimate_position_count, and the memory, disk and
// CPU time that a search of that many positions typically takes.
nlohmann::ordered_json forecast_search(const Puzzle& puzzle);

// Returns the peak of a search whose widest step writes `output_bytes`, on machines with
// `capacity`. The memory is that which avoids a spill; the disk holds the spill and the
// checkpoints.
StorageSize estimate_peak_storage(double output_bytes, const StorageSize& capacity);

// Returns "" unless `peak` exceeds the memory and the disks together. Checkpoints give way to
// spills.
std::string format_capacity_warning(const StorageSize& peak, const StorageSize& capacity);

}  // namespace neroli
