#pragma once

#include <array>
#include <memory>
#include <span>

#include "puzzle/rule_table.h"
#include "search/bounds/lower_bound.h"
#include "search/moves/position_space.h"

namespace neroli {

// The most entries of the table, by level.
inline constexpr std::array kAnonymousEntryLimits{0x1p20, 0x1p23, 0x1p25, 0x1p27,
                                                  0x1p29, 0x1p31, 0x1p33};

// Returns the family of tables with anonymous cells (docs/lower-bounds.md), which is strongest if
// the goals name few pieces. Returns null without a goal, or if the empty cells are too many.
// `puzzle` and `space` must outlive the result. Tests pass smaller `entry_limits`.
std::unique_ptr<BoundFamily> create_anonymous_family(
    const Puzzle& puzzle, const RuleTable& rules, const PositionSpace& space,
    std::span<const double> entry_limits = kAnonymousEntryLimits);

}  // namespace neroli
