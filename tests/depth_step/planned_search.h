#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <vector>

#include "search/positions/depth_step.h"

namespace neroli {

// The prefix intervals of each run_step call, and the owners of the output, at one depth.
struct DepthPlan {
  std::vector<std::vector<PrefixInterval>> tasks{{PrefixInterval{}}};
  PartitionMap partition_map;
};

struct PlannedSearchOptions {
  // Receives the runs that the depth reads. The tasks must cover every prefix once.
  std::function<DepthPlan(const std::vector<const Run*>&)> plan_depth;
  std::function<void(std::size_t depth, const DepthPlan&, const StepOutput&)> observe_step;
  bool collect_goals = false;
  // The search ends after the depth that reaches this many positions.
  std::uint64_t max_positions = std::numeric_limits<std::uint64_t>::max();
};

// Runs a search on the calling thread and returns the depth histogram. Aborts if the digests
// that a depth reads differ from those that were written.
std::vector<std::uint64_t> run_planned_search(const PositionSpace& space, DepthStepper& stepper,
                                              const PlannedSearchOptions& options);

}  // namespace neroli
