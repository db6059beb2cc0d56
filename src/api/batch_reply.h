#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "api/api_call.h"
#include "api/api_error.h"
#include "jobs/job_record.h"

namespace neroli {

// One entry of the response to a batch.
struct BatchReplyEntry {
  std::string job_id{};
  bool is_submission = false;
  std::shared_ptr<const Job> accepted_job{};  // If set, the entry shows it unless a read succeeds.
  std::shared_ptr<const ApiError> error{};    // Shown if there is no job.
};

std::vector<std::string> list_job_ids(std::span<const BatchReplyEntry> entries);

// Passes one entry per element of `prefixes`, with the whole job ID or an error.
void resolve_batch(JobAccess& service, const std::vector<std::string>& prefixes,
                   const std::function<void(std::vector<BatchReplyEntry>)>& callback);

// Returns the JSON of an entry that has no job: its error, or 404.
std::string format_error_entry(const BatchReplyEntry& entry);

// Sets `error` in each of `entries` that has none.
void set_missing_errors(std::span<BatchReplyEntry> entries, const ServiceError& error);

// Responds with `entries` as they are, in parts that fit the reply budget.
void send_batch_reply(const ApiCall& call, std::vector<BatchReplyEntry> entries);

// Waits up to `timeout` for the jobs of `entries` to end. Then responds as send_batch_reply does,
// but reads the jobs of each part first. After a failed read, no further part is read.
void read_batch(const ApiCallPointer& call, std::vector<BatchReplyEntry> entries, Duration timeout);

}  // namespace neroli
