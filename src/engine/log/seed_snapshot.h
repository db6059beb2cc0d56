#pragma once

#include "engine/log/log_entry.h"

// A seed is a snapshot of step s of matrices without its candidates, which are about half of the
// bytes. It holds the two complete depths as an input of step s - 1 that has the same output as the
// original one, apart from further candidates:
//
//   kCandidateRole   depth d - 1, which the step completes again, and expands.
//   kPrivateRole     depth d - 2, which the step only passes on in kOlderRole.
//
// A replay therefore reads it like any snapshot of step s - 1. See spec/seed_snapshot.pml.
namespace neroli {

// Makes `snapshot` a seed, unless its step needs the whole input. Precondition: it has a state.
void convert_to_seed(LogEntry& snapshot);

// Returns the step whose input the snapshot of `header` is, or else header.step.
std::uint64_t get_input_step(const wire::EntryHeader& header);

// Returns the runs of the depth before the one that a step completes from `input`.
RunList list_previous_runs(const wire::SearchState& state, const RunTable& input);

}  // namespace neroli
