#pragma once

#include <cstddef>
#include <string>
#include <variant>
#include <vector>

#include "api/api_error.h"
#include "jobs/job.h"
#include "jobs/job_query.h"
#include "jobs/job_record.h"
#include "puzzle/formats/puzzle_file.h"

// These functions are pure and can be slow, so they run off the event thread. They throw ApiError
// or InputError.
namespace neroli {

inline constexpr std::size_t kMaxBatchEntryCount = 1000;
inline constexpr std::size_t kMaxBatchBodySize = std::size_t{4} << 20;
// Has room for the largest record in hexadecimal.
inline constexpr std::size_t kMaxImportBodySize = (2 * kMaxImportedRecordBytes) + 1024;

// Returns the names of the parameters that say how to read a puzzle.
std::vector<std::string_view> list_check_parameters();
// Returns those, the job's options and `wait`.
std::vector<std::string_view> list_submission_parameters();

// Reads the `wait` parameter.
Duration parse_wait_timeout(const HttpRequest& request);

// Returns about the most memory that one of the functions below takes to read `body`.
std::size_t estimate_parse_bytes(std::string_view body);

// Reads the parameters `tag`, `name`, `state`, `sort` and `order`. An empty value counts as absent.
JobQuery parse_job_query(const HttpRequest& request);

// Reads the `limit` parameter.
std::size_t parse_page_size(const HttpRequest& request);

// Returns the query parameter `name`, or an empty string.
std::string get_query_value(const HttpRequest& request, const std::string& name);

// Reads the body of POST /v1/check, one entry at a time. It can throw after calls of `on_entry`.
void parse_puzzle_request(const HttpRequest& request, const EntryVisitor& on_entry);

// Reads POST /v1/jobs.
JobSubmission parse_submission(const HttpRequest& request);

// Reads POST /v1/batch/submit.
using BatchEntry = std::variant<JobSubmission, ApiError>;
std::vector<BatchEntry> parse_batch_submission(const HttpRequest& request);

// Reads a JSON object whose only key is `key`, with a list of strings.
std::vector<std::string> parse_string_list(std::string_view body, const std::string& key);

// Reads a batch of job IDs or their prefixes.
std::vector<std::string> parse_id_list(const HttpRequest& request);

// Reads POST /v1/records, and validates each record.
std::vector<Record> parse_import(const HttpRequest& request);

bool is_estimate_requested(const HttpRequest& request);

}  // namespace neroli
