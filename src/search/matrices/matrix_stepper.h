#pragma once

#include <cstddef>
#include <memory>

#include "search/matrices/table_cache.h"
#include "search/moves/position_space.h"
#include "search/step/depth_stepper.h"

namespace neroli {

// The first three must outlive the stepper. It charges scratch memory beyond the limit to
// `accountant`.
std::unique_ptr<DepthStepper> create_matrix_stepper(const MatrixPlan& plan, TableCache& cache,
                                                    const PositionSpace& space,
                                                    const MemoryAccountant& accountant,
                                                    std::size_t scratch_byte_limit);

}  // namespace neroli
