#pragma once

#include <vector>

#include "jobs/job_record.h"
#include "jobs/record_validation.h"

// The records in which a driver publishes what its search has found. Only these are reusable. Both
// functions replay the solution, so they run off the event thread.
namespace neroli {

// Returns the complete record of the job with `fields`, or a failed one that gives the cause if
// `outcome` is too large or `validator` rejects it.
Record create_outcome_record(stored::JobRecord fields, const SearchOutcome& outcome,
                             const SearchProgress& progress, RecordValidator validator);

// Returns the solution record of the job, or null in the same cases.
Record create_solution_record(const StoredRecord& job_record, const std::vector<Move>& solution,
                              RecordValidator validator);

}  // namespace neroli
