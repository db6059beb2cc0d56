#pragma once

#include <array>
#include <memory>
#include <span>

#include "puzzle/rule_table.h"
#include "search/bounds/lower_bound.h"
#include "search/moves/position_space.h"

namespace neroli {

// The most entries of one group's table, by level.
inline constexpr std::array kAdditiveEntryLimits{0x1p18, 0x1p20, 0x1p23, 0x1p25,
                                                 0x1p27, 0x1p30, 0x1p32};

// Returns the family of additive pattern tables (docs/lower-bounds.md), which is strongest if the
// goals name most pieces. Returns null without a goal, or if no named class fits a table.
// `puzzle` and `space` must outlive the result. Tests pass smaller `entry_limits`.
std::unique_ptr<BoundFamily> create_additive_family(
    const Puzzle& puzzle, const RuleTable& rules, const PositionSpace& space,
    std::span<const double> entry_limits = kAdditiveEntryLimits);

}  // namespace neroli
