#pragma once

#include <span>

#include "engine/protocol/engine.pb.h"

namespace neroli {

// Returns the join that starts a search on the member in slot 1, for a driver that cannot hold any
// range. It is a replay of no step. `state` comes from create_initial_state.
// Precondition: members.size() >= 2.
wire::Join create_idle_start(wire::SearchState state, std::span<const wire::MemberId> members);

}  // namespace neroli
