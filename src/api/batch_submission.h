#pragma once

#include <vector>

#include "api/api_call.h"
#include "api/request_parser.h"

namespace neroli {

// Submits the valid ones of `requests`, waits up to `timeout` for their jobs to end, and responds.
// Each job that repeats a stored result copies it, so a batch with large results takes several
// steps.
void submit_batch(const ApiCallPointer& call, std::vector<BatchEntry> requests, Duration timeout);

}  // namespace neroli
