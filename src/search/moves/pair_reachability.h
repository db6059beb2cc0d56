#pragma once

#include <optional>
#include <vector>

#include "search/moves/reachable_anchors.h"

namespace neroli {

// Stops only remove positions, but the analysis has no steps of groups.
inline constexpr RuleSet kFactPairRules = kBlockedStepsRule | kStopsRule;

// Like find_reachable_anchors, but much tighter on a crowded board, and takes milliseconds. A fact
// is an empty cell or a piece of some class on an anchor. A step is excluded unless each two of the
// facts that it needs can hold together, which is the h^2 analysis of planning. Returns
// std::nullopt if too many facts can hold, or `rules` exceed kFactPairRules.
std::optional<std::vector<BoardMask>> find_anchors_by_fact_pairs(const Puzzle& puzzle,
                                                                 const RuleTable& rules);

}  // namespace neroli
