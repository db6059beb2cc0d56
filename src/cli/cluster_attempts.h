#pragma once

#include "client/failover_client.h"
#include "design/generation/generator.h"

namespace neroli::cli {

// Sets options.run_attempt, so that the cluster runs the attempts, and repeats those of a failed
// node on another. If options.thread_count is 0, it becomes the number of the nodes' threads.
// This function and the attempts throw like FailoverClient::send_request.
void run_attempts_on_cluster(const client::ClusterAccess& access, GeneratorOptions& options);

}  // namespace neroli::cli
