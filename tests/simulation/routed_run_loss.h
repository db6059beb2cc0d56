#pragma once

#include <string>

namespace neroli::simulation {

// Removes one run from `message` of Channel::kSearchData and leaves a valid frame, so that only the
// digests of the next round show the loss. Returns false if the message has no run.
bool remove_routed_run(std::string& message);

}  // namespace neroli::simulation
