#pragma once

#include "engine/protocol/engine.pb.h"

namespace neroli {

// The empty message stands for the job's own search, which precedes every removal.
inline bool is_further_advanced(const wire::AnalysisProgress& progress,
                                const wire::AnalysisProgress& other) {
  return !progress.removals().empty() &&
         (other.removals().empty() || progress.removals_size() < other.removals_size());
}

}  // namespace neroli
