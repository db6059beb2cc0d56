#pragma once

#include "engine/protocol/engine.pb.h"

namespace neroli {

// Completes a search that has a `removal` as soon as its bounds decide that, and sets
// state.is_removable. It needs neither the optimum nor a solution, so it clears state.goal_key.
void end_decided_removal(wire::SearchState& state);

}  // namespace neroli
