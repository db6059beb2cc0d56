#pragma once

#include "jobs/job_record.h"

// A tombstone is the record of a deleted job. It keeps the ID, the owner, the submission time and
// whether the result was quarantined. The job's solution record has a tombstone of its own, which
// a replica stores in the same transaction.
namespace neroli {

inline bool is_tombstone(const Record& record) {
  return get_version(record).state == RecordState::kDeleted;
}

// Also true for the tombstone of a quarantined record, because copies of its result can exist.
bool is_quarantined(const RecordVersion& version);

// The result outranks the job's records of every claim_version. Precondition: `job` is no solution
// record.
Record create_tombstone(const StoredRecord& job);
// Returns the tombstone of the solution record for that of a job, and conversely.
Record create_paired_tombstone(const StoredRecord& tombstone);
// Returns `tombstone`, or a higher one if only `record` is quarantined.
Record merge_into_tombstone(const Record& tombstone, const Record& record);

}  // namespace neroli
