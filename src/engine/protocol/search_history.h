#pragma once

#include <cstdint>

#include "engine/protocol/engine.pb.h"
#include "engine/protocol/interval_set.h"

// Attempts of one search can run at the same time and choose different representations, so a step
// number does not identify its runs. The history of a step is the start of its search, and the
// phase, the action, the representation and the intervals of every step up to it. Steps with one
// history ID have interchangeable log entries, and no others do.
namespace neroli {

// Precondition: `state` comes from create_initial_state.
const wire::StepSpan& find_step_span(const wire::SearchState& state, std::uint64_t step);

// Returns the depth that `step` completes.
std::uint64_t get_step_depth(const wire::SearchState& state, std::uint64_t step);

// A step after state.step counts as a part of the last span.
std::uint64_t get_history_id(const wire::SearchState& state, std::uint64_t step);

// Returns the ID that an entry of `kind` on `step` has in this history. That of an output entry
// also depends on the intervals that the step has left unfinished, and on the representation that a
// start has chosen.
std::uint64_t get_entry_history_id(const wire::SearchState& state, wire::EntryKind kind,
                                   std::uint64_t step);

// Returns true if `step` continues an interrupted one.
bool is_continuation(const wire::SearchState& state, std::uint64_t step);
// Returns false if `step` is a continuation or precedes one, and the state has lost its intervals.
bool can_replay_step(const wire::SearchState& state, std::uint64_t step);
// Returns the intervals that `step` runs if it is a continuation, and otherwise none.
// Precondition: the state has not lost them.
IntervalSet list_continued_intervals(const wire::SearchState& state, std::uint64_t step);
// Returns the size of the intervals of the continuations from `first_step` on.
std::uint64_t count_continuation_bytes(const wire::SearchState& state, std::uint64_t first_step);

// Returns true if a search in `state` may use the entry.
bool is_in_history(const wire::EntryHeader& header, const wire::SearchState& state);

// Adds state.step to the history.
void record_step(wire::SearchState& state);

// Adds state.step to the history as a continuation. Every snapshot and join has the state, so the
// continuations before the last two lose their intervals beyond `max_bytes`, the oldest first.
// Precondition: `intervals` is not empty.
void record_continuation(wire::SearchState& state, const IntervalSet& intervals,
                         std::uint64_t max_bytes);

// Gives state.step and all later steps a history that no existing entry has. `branch_id` is unique.
void branch_history(wire::SearchState& state, std::uint64_t branch_id);

// Returns a hash of the invitation's puzzle and of the options that its runs depend on.
std::uint64_t compute_job_digest(const wire::Invite& invite);

}  // namespace neroli
