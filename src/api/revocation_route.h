#pragma once

#include "api/api_call.h"

namespace neroli {

// Serves POST /v1/cluster/revocations. It either responds once or throws ApiError.
void serve_token_revocation(JobService& service, const ApiCallPointer& call);

}  // namespace neroli
