#pragma once

#include <cstdint>
#include <memory>

#include "search/bounds/interval_graph.h"
#include "search/bounds/lower_bound.h"
#include "search/moves/position_space.h"

namespace neroli {

// An upper bound of the memory of a table and its construction.
inline constexpr std::uint64_t kIntervalTableNodeBytes = 96;

// Returns the moves from a position's node to a goal of `graph`, or more than its move limit if
// there is no such node. `rules` and `space` must outlive the result. Precondition: `graph` has a
// node.
std::shared_ptr<const LowerBound> create_interval_table(const LotModel& model,
                                                        const IntervalGraph& graph,
                                                        const RuleTable& rules,
                                                        const PositionSpace& space);

}  // namespace neroli
