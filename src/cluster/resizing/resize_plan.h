#pragma once

#include <vector>

#include "runtime/configuration.h"

namespace neroli {

// Returns the successor of `current` on the way to a stable configuration of `target_nodes`, or
// null if `current` is that one. A resize can get another target until it is joint, and after that
// is finished first. Performs no I/O. Throws InputError if `target_nodes` is empty, repeats an ID,
// or reuses one.
ConfigurationPointer plan_next_configuration(const Configuration& current,
                                             const std::vector<ConfiguredNode>& target_nodes);

}  // namespace neroli
