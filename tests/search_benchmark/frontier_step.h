#pragma once

#include <memory>

#include "search/depth_step.h"

namespace neroli {

// A prototype of frontier search. The keys of its runs are followed by kUsedMoveBitCount bits, one
// per direction in which a step leads to the previous depth. It reads no earlier depth.
//
// No position is lost: the graph is bipartite, so every neighbor of depth d has depth d - 1 or
// d + 1. Each one of depth d - 1 generated the position and set its own bit, and duplicates are
// merged by OR. So the steps without a bit are exactly those to depth d + 1.
//
// Precondition: the metric is `step`, the pieces are distinct single cells, one cell is empty, and
// the keys have at most 59 bits.
std::unique_ptr<DepthStepper> create_frontier_stepper(std::shared_ptr<const PositionSpace> space);

}  // namespace neroli
