#pragma once

#include <array>
#include <cstddef>

#include "search/labels/lot.h"

namespace neroli::labels {

// Estimates the positions per record from `sample_count` positions of a pseudorandom walk from the
// start. The result is indexed by LabelParameters::is_transposed, and equal on every processor.
std::array<double, 2> estimate_record_sizes(const Lot& lot, std::size_t sample_count);

}  // namespace neroli::labels
