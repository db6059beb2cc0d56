#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "search/labels/lot.h"

namespace neroli::labels {

// Estimates the positions per record from `sample_count` positions of a pseudorandom walk from the
// start. The result is indexed by LabelParameters::is_transposed, and equal on every processor.
std::array<double, 2> estimate_record_sizes(const Lot& lot, std::size_t sample_count);

// Returns the number of distinct placements that each row of that layout has during such a walk,
// which ends early once every row has its element of `sufficient_counts`.
std::vector<std::size_t> count_sampled_placements(const Lot& lot, bool is_transposed,
                                                  const std::vector<std::size_t>& sufficient_counts,
                                                  std::size_t sweep_count);

}  // namespace neroli::labels
