#pragma once

#include "engine/protocol/engine.pb.h"

namespace neroli {

// Returns true if `totals` describe a later search of the job than `other`. The job's own search
// precedes every removal of its analysis.
bool is_later_search(const wire::JobTotals& totals, const wire::JobTotals& other);

// Raises `totals` to `other`, and returns true if that changes them. The order and the repetition
// of merges do not matter. Ignores the totals of another job_digest, unless `totals` is empty.
bool merge_totals(wire::JobTotals& totals, const wire::JobTotals& other);

}  // namespace neroli
