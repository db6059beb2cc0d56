#pragma once

#include <span>
#include <vector>

#include "search/step/depth_stepper.h"

namespace neroli {

// The runs of a search that is entirely in memory, between two steps.
using RoleRuns = RoleArray<std::vector<OwnedRun>>;

std::uint64_t count_run_bytes(std::span<const OwnedRun> runs);

// Appends `source` to `destination`, and empties it.
void move_runs(std::vector<OwnedRun>& source, std::vector<OwnedRun>& destination);

// Sets input.slices to the chunks of `runs` between the ends of input.intervals. The slices are
// valid until `runs` changes. Precondition: input.intervals is not empty.
void assign_input_slices(const RoleRuns& runs, StepInput& input);

// Replaces the input `runs` of a depth, whose steps have written `output_runs`, by the next input.
// kGoalRole then has only the goal positions of that depth.
void advance_roles(RoleRuns& runs, RoleRuns output_runs);

}  // namespace neroli
