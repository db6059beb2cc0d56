#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "search/bounds/abstract_board.h"

namespace neroli {

// Class indices, ascending.
using ClassGroup = std::vector<std::size_t>;
// Disjoint groups, ascending. Each move is in at most one group, so their distances add.
using ClassPartition = std::vector<ClassGroup>;

// Returns up to `max_count` partitions into groups whose goal cells are close together, the most
// compact first. Each group's table has about `max_entry_count` entries at most. Classes that
// `goals` do not name fill the space that remains. A class that fits nowhere is in no group.
std::vector<ClassPartition> choose_partitions(const AbstractBoard& board,
                                              std::span<const Goal> goals, double max_entry_count,
                                              std::size_t max_count);

}  // namespace neroli
