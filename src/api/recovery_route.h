#pragma once

#include "api/api_call.h"

namespace neroli {

// POST /v1/cluster/recover.
void serve_cluster_recovery(JobService& service, const ApiCallPointer& call);

}  // namespace neroli
