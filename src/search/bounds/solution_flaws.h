#pragma once

#include <vector>

#include "search/bounds/graph_split.h"

namespace neroli {

struct SolutionFlaws {
  // Each excludes a flaw; early and frequent ones come first. Empty only if no sample has one.
  std::vector<Refinement> refinements;
  bool has_real_solution = false;  // Some sample has no flaw.
};

// Replays a pseudorandom sample of the shortest solutions of `graph` on the lot itself. A flaw is a
// collision, a step that the graph does not count, or an unmet goal. Precondition: `graph` has a
// node.
SolutionFlaws find_solution_flaws(const LotModel& model, const IntervalGraph& graph,
                                  int sample_count);

}  // namespace neroli
