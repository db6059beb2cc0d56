#pragma once

#include <memory>

#include "base/memory_accountant.h"
#include "runtime/file_system.h"
#include "search/matrices/matrix_plan.h"
#include "search/moves/position_space.h"
#include "search/step/representation.h"

namespace neroli {

// Returns the representation whose records are bit matrices (docs/bit-matrices.md). Its tables take
// their memory from `accountant`, and spill to any `file_system`, which must outlive the result.
std::shared_ptr<const Representation> create_matrix_representation(
    std::shared_ptr<const MatrixPlan> plan, std::shared_ptr<const PositionSpace> space,
    const MemoryAccountant& accountant, FileSystem* file_system = nullptr);

}  // namespace neroli
