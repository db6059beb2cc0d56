#pragma once

#include <vector>

#include "jobs/job_record.h"
#include "jobs/record_validation.h"

// The records in which a driver publishes what its search has found. Only these are reusable. Their
// creation replays the solution, so it runs off the event thread.
namespace neroli {

// Returns the complete record of the job with `fields`, or a failed one that gives the cause if
// `outcome` is too large or `validator` rejects it.
Record create_outcome_record(stored::JobRecord fields, SearchOutcome outcome,
                             const SearchProgress& progress, RecordValidator validator);

// The result takes a fraction of the memory of `solution`.
stored::Result encode_proven_solution(std::vector<Move> solution);
// Returns the solution record of the job, or null in the same cases.
Record create_solution_record(const StoredRecord& job_record, const stored::Result& solution,
                              RecordValidator validator);

}  // namespace neroli
