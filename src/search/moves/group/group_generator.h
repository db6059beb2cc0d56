#pragma once

#include <memory>

#include "search/moves/group/group_tables.h"

namespace neroli {

// Returns the generator for `carry` and the push metric, which expands one key at a time. It must
// not outlive `layout` or `tables`.
std::unique_ptr<MoveGenerator> create_group_generator(const BoardLayout& layout,
                                                      const GroupTables& tables);

}  // namespace neroli
