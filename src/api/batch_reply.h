#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "api/api_error.h"
#include "api/job_routes.h"
#include "jobs/job_record.h"

namespace neroli {

// One entry of the response to a batch.
struct BatchReplyEntry {
  std::string job_id{};
  bool is_submission = false;
  Record accepted_record{};                 // If set, the entry shows it unless a read succeeds.
  std::shared_ptr<const ApiError> error{};  // Shown if there is no job.
};

// Sets `error` in each of `entries` that has none.
void set_missing_errors(std::span<BatchReplyEntry> entries, const ServiceError& error);

// Responds with `entries` as they are, in parts that fit the reply budget.
void send_batch_reply(const ApiCall& call, std::vector<BatchReplyEntry> entries);

// Waits up to `timeout` for the jobs of `entries` to end. Then responds as send_batch_reply does,
// but reads the jobs of each part first. After a failed read, no further part is read.
void read_batch(const ApiCallPointer& call, std::vector<BatchReplyEntry> entries, Duration timeout);

}  // namespace neroli
