#pragma once

#include "api/api_call.h"

namespace neroli {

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
void serve_batch_cancellation(const ApiCallPointer& call);
void serve_puzzle_check(const ApiCallPointer& call);
void serve_record_export(const ApiCallPointer& call);
void serve_record_import(JobService& service, const ApiCallPointer& call);

}  // namespace neroli
