#pragma once

#include "tests/simulation/large_job.h"

namespace neroli::simulation {

// Delays the links of `node_id` until the driver retires a member, and leaves no message hook.
// Throws std::runtime_error if it retires none within 30 s.
void retire_node(RunningJob& job, NodeId node_id);

}  // namespace neroli::simulation
