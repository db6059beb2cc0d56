#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/matrices/block_tables.h"
#include "search/matrices/line_mapper.h"

namespace neroli {

// Appends the BitShuffles that apply the ascending `ranges` to the bits of a line of `side`, and
// returns their count. It empties the ranges.
std::uint32_t write_shuffles(std::span<RankRange> ranges, Side side, const MatrixLayout& source,
                             const MatrixLayout& target, VectorShape shape,
                             std::vector<std::uint32_t>& words);

}  // namespace neroli
