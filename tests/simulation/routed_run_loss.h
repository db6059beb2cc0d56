#pragma once

#include <string>

namespace neroli::simulation {

// Removes one run from `message` of Channel::kSearchData and leaves a valid frame, so that only the
// digests of the next round show the loss. Returns false if the message has no run.
bool remove_routed_run(std::string& message);

// Directs the last run of an attempt frame to its receiver's log, which only the digests of the
// step show. Returns false if `message` has no such run.
bool divert_routed_run(std::string& message);

}  // namespace neroli::simulation
