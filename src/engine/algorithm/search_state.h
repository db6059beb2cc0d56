#pragma once

#include <cstdint>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "engine/resources/attempt_context.h"

namespace neroli {

// Returns the count beyond which a job with the option `max_positions` fails.
std::uint64_t get_position_limit(std::uint64_t max_positions);

// Returns the state before depth 0, without members.
wire::SearchState create_initial_state();

// Returns the state that loads the checkpoint of `manifest`.
wire::SearchState create_resumed_state(wire::SearchState manifest);

// Applies the merged reports of all members of a round. `next_width` is the number of members that
// hold runs at the start of the next round. Performs no I/O.
// Throws CorruptDataError, with `state` unusable, if the members did not read exactly the keys that
// the previous round wrote.
void advance_state(wire::SearchState& state, const wire::RoundSummary& summary,
                   std::uint32_t next_width, const AttemptContext& context);

bool is_search_ended(const wire::SearchState& state);

// Returns the key count of the last completed depth: its positions, or the weight of its records.
std::uint64_t get_frontier_size(const wire::SearchState& state);

// Returns the node IDs of the members, by slot.
std::vector<NodeId> list_member_node_ids(const wire::SearchState& state);

// Returns the progress of the newest confirmed checkpoint, or 0.
std::uint64_t get_confirmed_progress(const wire::SearchState& state);

// Returns the depth size to choose the width for. A new width takes effect three depths later, so a
// frontier that has at least doubled is extrapolated.
std::uint64_t forecast_frontier_size(const wire::SearchState& state);

}  // namespace neroli
