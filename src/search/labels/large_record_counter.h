#pragma once

#include <cstdint>
#include <span>

#include "search/labels/column_automaton.h"

namespace neroli::labels {

// DepthCounter::count_records for one record of any size. Its time depends on the number of
// distinct cost vectors, not of positions. Throws RepresentationError if those are too many,
// and TaskStoppedError.
void count_large_record(const ColumnAutomaton& automaton, RecordLabels labels, int first_depth,
                        std::span<std::uint64_t> histogram);

}  // namespace neroli::labels
