#pragma once

#include <cstddef>
#include <vector>

#include "search/step/representation.h"

namespace neroli {

// Returns the distinct keys of the candidates that are inside input.intervals, as disjoint runs.
// Needs under 1 MiB of scratch memory, plus get_slice_scratch_size per slice.
// Throws CorruptDataError.
MergedRuns merge_candidates(const StepInput& input, std::size_t key_word_count);

// Replaces the candidate runs of each owner with their union.
void merge_owned_runs(std::vector<OwnedRun>& runs, const StepInput& step,
                      std::size_t key_word_count);

// Returns the bytes that merge_candidates or a depth step holds for each of its input slices.
std::size_t get_slice_scratch_size(std::size_t key_word_count);

}  // namespace neroli
