#pragma once

#include "engine/protocol/engine.pb.h"

namespace neroli {

// Completes a search that has a `removal` as soon as its bounds decide that, and sets
// state.is_removable. A state with a goal_key is always decided.
void end_decided_removal(wire::SearchState& state);

}  // namespace neroli
