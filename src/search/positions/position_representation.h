#pragma once

#include <memory>

#include "search/moves/position_space.h"
#include "search/step/representation.h"

namespace neroli {

// Returns the representation whose records are the keys of `space`, without a payload. It holds
// every puzzle. With a reduction, find_keys finds no position that has a delay.
std::shared_ptr<const Representation> create_position_representation(
    std::shared_ptr<const PositionSpace> space);

}  // namespace neroli
