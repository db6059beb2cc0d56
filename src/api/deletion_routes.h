#pragma once

#include "api/api_call.h"

namespace neroli {

void serve_job_deletion(const ApiCallPointer& call);
void serve_batch_deletion(const ApiCallPointer& call);
void serve_absent_machine_erasure(JobService& service, const ApiCallPointer& call);

}  // namespace neroli
