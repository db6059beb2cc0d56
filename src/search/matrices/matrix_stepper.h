#pragma once

#include <cstddef>
#include <memory>
#include "search/matrices/table_cache.h"
#include "search/moves/position_space.h"
#include "search/step/depth_stepper.h"

namespace neroli {

// The references must outlive the stepper.
std::unique_ptr<DepthStepper> create_matrix_stepper(const MatrixPlan& plan, TableCache& cache,
                                                    const PositionSpace& space,
                                                    std::size_t scratch_byte_limit);

}  // namespace neroli
