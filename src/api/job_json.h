#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>

#include "jobs/job.h"
#include "puzzle/formats/puzzle_file.h"

// The schemas of docs/openapi.yaml. These functions are pure.
namespace neroli {

enum class JobDetail : std::uint8_t { kFull, kWithoutTimeline };

// Appends the job's JSON to `text`. After a solution, `text` has capacity for the response's end.
// Throws ApiError for a deleted job.
void append_job(const Job& job, std::string& text, JobDetail detail = JobDetail::kFull);

nlohmann::ordered_json encode_resolved_puzzle(const Puzzle& puzzle);

// Returns an entry of the reply to POST /v1/check.
nlohmann::ordered_json encode_puzzle_entry(const PuzzleEntry& entry);

// Returns a complete job's `puzzle_digest`. Saved job objects have it, so it must never change.
std::string format_puzzle_digest(const Puzzle& puzzle);

}  // namespace neroli
