#pragma once

#include "api/api_call.h"

namespace neroli {

// Serve GET and POST /v1/cluster/configuration. Each either responds once or throws.
void serve_configuration(JobService& service, const ApiCallPointer& call);
void serve_resize_step(JobService& service, const ApiCallPointer& call);

}  // namespace neroli
