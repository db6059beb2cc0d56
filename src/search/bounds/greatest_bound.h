#pragma once

#include <memory>

#include "search/bounds/lower_bound.h"

namespace neroli {

// Returns a family whose bound is the greater of two, or the other family if one is null. Each
// level advances the family whose next level is cheaper. Precondition: neither depends on the
// limit.
std::unique_ptr<BoundFamily> combine_families(std::unique_ptr<BoundFamily> first,
                                              std::unique_ptr<BoundFamily> second);

}  // namespace neroli
