#pragma once

#include <cstdint>
#include <vector>

#include "jobs/job_record.h"
#include "jobs/record_validation.h"

// The records in which a driver publishes what its search has found. Only these are reusable. Both
// functions replay the solution, so they run off the event thread.
namespace neroli {

struct OutcomeRules {
  RecordValidator validator = nullptr;
  std::uint64_t memory_bytes = 0;  // What this node can reserve to answer with the job.
};

// Returns the complete record of the job with `fields`, or a failed one that gives the cause if
// `outcome` is too large to store or to report, or if the validator rejects it.
Record create_outcome_record(stored::JobRecord fields, const SearchOutcome& outcome,
                             const OutcomeRules& rules);

// Returns the solution record of the job, or null in the same cases.
Record create_solution_record(const StoredRecord& job_record, const std::vector<Move>& solution,
                              const OutcomeRules& rules);

}  // namespace neroli
