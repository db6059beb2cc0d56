#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "jobs/job_record.pb.h"
#include "jobs/search_outcome.h"

// Conversions between what a search reports and the messages of a job record. They validate
// nothing.

namespace neroli {

// `solution` is a serialized stored::Solution in both.
void append_move(const stored::Move& move, std::string& solution);
// Passes each move to `on_move`, with `piece` resolved from piece_source. Returns false, and stops,
// if `solution` is malformed.
bool visit_moves(std::string_view solution, const std::function<void(stored::Move&)>& on_move);

stored::OptimalSolutions encode_optimal_solutions(const OptimalSolutions& solutions);
OptimalSolutions decode_optimal_solutions(const stored::OptimalSolutions& encoded);

void encode_result(const PuzzleResult& result, stored::Result& encoded);
PuzzleResult decode_result(const stored::Result& encoded);

// Convert between moves and a serialized stored::Solution.
std::string encode_solution(const std::vector<Move>& moves);
std::vector<Move> decode_solution(std::string_view solution, std::size_t expected_move_count = 0);

void encode_progress(const SearchProgress& progress, stored::Progress& encoded);
SearchProgress decode_progress(const stored::Progress& encoded);
// Keeps `progress` in the record of a job that ends without a result, if it has counted a depth.
void set_last_progress(const SearchProgress& progress, stored::JobRecord& fields);

stored::Outcome encode_outcome(const SearchOutcome& outcome);
SearchOutcome decode_outcome(const stored::Outcome& encoded);

}  // namespace neroli
