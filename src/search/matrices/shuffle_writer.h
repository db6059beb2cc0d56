#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/matrices/band_tables.h"
#include "search/matrices/line_mapper.h"

namespace neroli {

// Appends the BitShuffles that apply the ascending `ranges` to the bits of a line of `side`, and
// returns their count.
std::uint32_t write_shuffles(std::span<const RankRange> ranges, Side side,
                             const MatrixLayout& source, VectorShape shape,
                             std::vector<std::uint32_t>& words);

}  // namespace neroli
