#pragma once

#include "jobs/job_record.h"

namespace neroli {

// Returns the record that an import of `imported` writes, or null if it changes nothing. `stored`
// and `stored_solution` are this cluster's record and solution record of the job, or null.
// A stored job keeps its submission time, name, tag and priority, and its whole record if it is
// complete, or unfinished and from another submission. No imported result is reusable. Throws
// InputError if `imported` contradicts the job, has a result for an unfinished job, or is the
// tombstone of a job that exists.
Record merge_imported_record(const Record& imported, const Record& stored,
                             const Record& stored_solution);

// Returns the ID of the job that `record` describes, or whose solution it holds.
JobId get_owning_job_id(const StoredRecord& record);

// Throws InputError if this cluster's `job` has another puzzle than the imported solution record
// `solution`.
void check_imported_solution(const StoredRecord& solution, const StoredRecord& job);

}  // namespace neroli
