#pragma once

#include <memory>

#include "puzzle/rule_table.h"
#include "search/moves/position_space.h"

namespace neroli {

// Returns a generator that supports every rule, and is far slower than the vector generators: it
// decodes each key for a ScalarGenerator. It must not outlive `space` or `puzzle`.
std::unique_ptr<MoveGenerator> create_scalar_key_generator(const PositionSpace& space,
                                                           const Puzzle& puzzle,
                                                           const RuleTable& rules);

}  // namespace neroli
