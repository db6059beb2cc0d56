#pragma once

#include "jobs/job_record.h"

namespace neroli {

// Returns the record that an import of `imported` writes, or null if it changes nothing. `stored`
// is this cluster's record with its ID, and `stored_partner` the solution record of a job or the
// job of a solution record. Both can be null. A stored job keeps its submission time, name, tag and
// priority, and its whole record if it is complete, or unfinished and from another submission. No
// imported result is reusable. Throws InputError if `imported` contradicts the job, has a result
// for an unfinished job, or is the tombstone of a job that exists. A new record gets
// `follows_store_loss`.
Record merge_imported_record(const Record& imported, const Record& stored,
                             const Record& stored_partner, bool follows_store_loss);

// Returns the ID of the solution record of a job, and conversely.
JobId get_partner_id(const StoredRecord& record);

// Returns a record that identifies the result of the complete or quarantined `record`, but holds
// none of it. Its ID is a hash of the job's, and it exists only inside a claim record.
Record create_result_digest_record(const StoredRecord& record);

// Returns the ID of the job that `record` describes, or whose solution it holds.
JobId get_owning_job_id(const StoredRecord& record);

// Throws InputError if this cluster's `job` has another puzzle than the imported solution record
// `solution`.
void check_imported_solution(const StoredRecord& solution, const StoredRecord& job);

}  // namespace neroli
