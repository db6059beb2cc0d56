#pragma once

#include "jobs/job.h"
#include "jobs/job_record.h"
#include "puzzle/puzzle.h"

// Checks of imported records and of new outcomes. A checksum only shows that a record is unchanged,
// not that it is valid.
namespace neroli {

// Returns the job's puzzle under the job's name. Throws InputError unless the puzzle is valid and
// the job's hardest start, if any, is a position of it.
Puzzle decode_job_puzzle(const Job& job);

// Throws InputError that names the first invalid field. Replays the solution, so it can be slow.
// It does not search, so it proves neither the counts nor optimality.
void validate_record(const StoredRecord& record);
using RecordValidator = void (*)(const StoredRecord&);

// Applies parse_exported_record and validate_record. An InputError identifies the record.
Record parse_valid_record(std::string_view line);

}  // namespace neroli
