#pragma once

#include "engine/protocol/engine.pb.h"
#include "engine/resources/attempt_context.h"
#include "search/bounds/bound_catalog.h"

namespace neroli {

// Only the driver plans, and reports its result to all members, so a plan may depend on the node.
// docs/bounded-search.md has the rules.

// Returns true if the exhaustive step of `state` runs plan_bounded_search beside its other tasks.
bool is_bound_probe_due(const wire::SearchState& state, const AttemptContext& context);

// In ROUND_ACTION_PLAN, returns the next phase. In an exhaustive step, returns one only if a
// bounded search is expected to be much faster. Can take long. Throws TaskStoppedError or
// RepresentationError.
wire::BoundPlan plan_bounded_search(const wire::SearchState& state, const AttemptContext& context,
                                    const ParallelContext& threads);

BoundChoice decode_bound_choice(const wire::BoundTables& tables);

}  // namespace neroli
