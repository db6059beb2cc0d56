#pragma once

#include "jobs/job_record.pb.h"
#include "jobs/search_service.h"

// Conversions between what a search reports and the messages of a job record. They validate
// nothing.

namespace neroli {

void encode_result(const PuzzleResult& result, stored::Result& encoded);
// Resolves the piece_source of `move`.
const std::string& get_move_piece(const stored::Solution& solution, const stored::Move& move);
PuzzleResult decode_result(const stored::Result& encoded);

void encode_progress(const SearchProgress& progress, stored::Progress& encoded);
SearchProgress decode_progress(const stored::Progress& encoded);
// Keeps `progress` in the record of a job that ends without a result, if it has counted a depth.
void set_last_progress(const SearchProgress& progress, stored::JobRecord& fields);

stored::Outcome encode_outcome(const SearchOutcome& outcome);
SearchOutcome decode_outcome(const stored::Outcome& encoded);

}  // namespace neroli
