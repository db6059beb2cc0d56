#pragma once

#include <cstddef>
#include <memory>

#include "search/moves/position_space.h"
#include "search/step/depth_stepper.h"

namespace neroli {

// Returns the stepper whose records are single positions. It works in cache-sized blocks of
// adjacent prefixes. A new successor is accepted at once if it is inside its parent's block, and is
// otherwise, or if the block has too many, a candidate.
//
// Scratch memory is allocated on demand. Blocks and batches are sized so that it stays under
// `scratch_byte_limit`, plus get_slice_scratch_size per input slice, unless a single prefix has
// more positions than fit, or a single position more successors. Precondition: scratch_byte_limit
// >= 2 MiB.
std::unique_ptr<DepthStepper> create_depth_stepper(std::shared_ptr<const PositionSpace> space,
                                                   std::size_t scratch_byte_limit);

}  // namespace neroli
