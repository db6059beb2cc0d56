#pragma once

#include <memory>
#include <string>

#include "api/api_error.h"
#include "api/reply_budget.h"
#include "http/http_message.h"
#include "jobs/job_service.h"

namespace neroli {

// A request with a larger body counts as work on many jobs, if its route allows several.
inline constexpr std::size_t kMaxSmallBodySize = 4096;

// One request in progress.
struct ApiCall {
  JobService& service;
  Executor& executor;  // Parses and encodes, so that large bodies do not stall the event thread.
  Executor& bulk_executor;  // Replaces `executor` in work on many jobs.
  ReplyBudget& reply_budget;
  HttpRequest request;
  std::string job_id;  // From the path.
  Responder respond;
};
using ApiCallPointer = std::shared_ptr<const ApiCall>;

ApiError convert_service_error(const ServiceError& error);

// Each serves one operation of docs/openapi.yaml. It either responds once or throws ApiError.
void serve_job_submission(const ApiCallPointer& call);
void serve_job_list(const ApiCallPointer& call);
void serve_job(const ApiCallPointer& call);
void serve_job_cancellation(const ApiCallPointer& call);
void serve_job_puzzle(const ApiCallPointer& call);
void serve_start_image(const ApiCallPointer& call);
void serve_solution_image(const ApiCallPointer& call);
void serve_histogram_image(const ApiCallPointer& call);
void serve_batch_submission(const ApiCallPointer& call);
void serve_batch_read(const ApiCallPointer& call);
void serve_puzzle_check(const ApiCallPointer& call);
void serve_record_export(const ApiCallPointer& call);
void serve_record_import(const ApiCallPointer& call);

}  // namespace neroli
