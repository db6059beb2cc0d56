#pragma once

#include <cstdint>
#include <memory>

#include "base/memory_accountant.h"
#include "search/moves/position_space.h"
#include "search/step/representation.h"

namespace neroli::labels {

// Returns the representation of docs/lane-labels.md. `parameters` is a result of label_choice.h.
// Throws RepresentationError.
std::shared_ptr<const Representation> create_label_representation(
    const Puzzle& puzzle, std::uint32_t parameters, std::shared_ptr<const PositionSpace> space,
    const MemoryAccountant& accountant);

}  // namespace neroli::labels
