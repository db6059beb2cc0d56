#pragma once

#include <cstdint>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "engine/protocol/round_summary.h"
#include "engine/resources/attempt_context.h"

namespace neroli {

// Returns the count beyond which a job with the option `max_positions` fails.
std::uint64_t get_position_limit(std::uint64_t max_positions);

// Returns the state before depth 0, with a new history and without members.
wire::SearchState create_initial_state(const wire::Invite& invite);

// Returns as much of the state of the earlier `step` as its tasks need.
wire::SearchState create_replay_state(const wire::SearchState& state, std::uint64_t step);

// Returns the representation of the runs that `step` reads. Precondition: step <= state.step.
std::uint64_t get_input_representation_id(const wire::SearchState& state, std::uint64_t step);

// Returns the digests of the runs that the reporting members have left for the step after that of
// `state`.
SumList compute_output_digests(const wire::SearchState& state, const wire::RoundSummary& summary);

// The same for all members. Throws CorruptDataError unless they have read `expected_digests`.
SumList verify_step_input(const wire::SearchState& state, const SumList& expected_digests,
                          const wire::RoundSummary& summary);

// `summary` is that of a replay's last round. Throws CorruptDataError unless the members hold what
// the replay has loaded and written, and that matches state.expected_digests in each role that all
// executions have in common. With `is_original`, no run was recomputed, and every role must match.
// With `has_seeds` or state.has_seeds, the inputs have only the previous depth and the goals in
// common.
void verify_restored_input(const wire::SearchState& state, const wire::RoundSummary& summary,
                           bool is_original, bool has_seeds);

// Applies the merged reports of all members of a round. `next_width` is the number of members that
// hold runs at the start of the next round. Performs no I/O.
// Throws CorruptDataError, with `state` unusable, if the members did not read exactly the keys that
// the previous round wrote.
void advance_state(wire::SearchState& state, const wire::RoundSummary& summary,
                   std::uint32_t next_width, const AttemptContext& context);

// Makes the input of state.step the pending checkpoint, unless that step is a conversion.
void request_checkpoint(wire::SearchState& state);

// Replaces the conversion at state.step with a step of its input, in a new history.
void abandon_conversion(wire::SearchState& state, std::uint64_t branch_id);

// Returns true if the search has a representation with tables, or is widening for one.
bool expects_tables(const wire::SearchState& state);

// Returns true if the round of `state` converts matrices back to single positions.
bool is_reversion(const wire::SearchState& state);

// Returns the kind of the state's representation, or kMatrices after a reversion.
RepresentationKind get_main_representation(const wire::SearchState& state);

bool is_search_ended(const wire::SearchState& state);
// Returns true if the search has ended without a result, in the middle of a step.
bool has_search_failed(const wire::SearchState& state);

// Returns the key count of the last completed depth: its positions, or the weight of its records.
std::uint64_t get_frontier_size(const wire::SearchState& state);

// Returns true if the last completed depth has more keys than its predecessor.
bool is_frontier_growing(const wire::SearchState& state);

// Returns the node IDs of the members, by slot.
std::vector<NodeId> list_member_node_ids(const wire::SearchState& state);

// Returns the depth size to choose the width for. A new width takes effect three depths later, so a
// frontier that has at least doubled is extrapolated.
std::uint64_t forecast_frontier_size(const wire::SearchState& state);

}  // namespace neroli
