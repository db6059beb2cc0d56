#pragma once

#include <cstddef>
#include <vector>

#include "search/positions/depth_step.h"

namespace neroli {

struct MergedRuns {
  std::vector<OwnedRun> runs;
  KeyDigest input_digest;  // Of the input keys inside the intervals, with their duplicates.
};

// Returns the distinct keys of input.candidates that are inside input.intervals, as disjoint runs.
// Needs under 1 MiB of scratch memory, plus get_slice_scratch_size per slice.
// Throws CorruptDataError.
MergedRuns merge_candidates(const StepInput& input, std::size_t key_word_count);

// Returns the bytes that merge_candidates or a depth step holds for each of its input slices.
std::size_t get_slice_scratch_size(std::size_t key_word_count);

}  // namespace neroli
