#pragma once

#include <memory>

#include "search/moves/group/group_tables.h"

namespace neroli {

// Returns a generator for numbered tiles under the push metric: distinct squares that move alike
// and stop anywhere, with one empty cell and a one-word key. Returns null for any other puzzle. It
// must not outlive `layout` or `tables`.
std::unique_ptr<MoveGenerator> create_tile_generator(const BoardLayout& layout,
                                                     const GroupTables& tables);

}  // namespace neroli
