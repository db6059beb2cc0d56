#pragma once

#include <string>

#include "client/failover_client.h"
#include "puzzle/puzzle.h"
#include "puzzle/result.h"

// Text for a terminal about one puzzle. Each string ends with a newline.
namespace neroli::cli {

// How the puzzle was read: its rules, start, goals and identical pieces.
std::string format_puzzle(const Puzzle& puzzle);

// `forecast` is a result of forecast_search.
std::string format_forecast(const client::Json& forecast);

// The figures, the histogram and the moves.
std::string format_result(const Puzzle& puzzle, const PuzzleResult& result);

// The proven_solution of a job, or else its lower_bound and best_known_solution, or "".
std::string format_partial_answer(const client::Json& job);

// The result, hardest start and statistics of a complete job; the state and the proven solution of
// any other.
std::string format_job(const Puzzle& puzzle, const client::Json& job);

// Returns the state with its progress or cause, such as "running: depth 7, ...", without a newline
// and not escaped.
std::string describe_job_state(const client::Json& job);

}  // namespace neroli::cli
