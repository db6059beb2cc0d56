#pragma once

#include <span>
#include <vector>

#include "engine/resources/attempt_context.h"
#include "jobs/search_outcome.h"

namespace neroli {

// `state` is the one with which the round began.
// Precondition: `summary` has a busy time for at least one member.
DepthTiming describe_depth(const wire::SearchState& state, const wire::RoundSummary& summary,
                           Duration elapsed);

// It omits the last round, whose time is part of the next report.
Duration get_reported_search_time(const wire::SearchState& state);

// Returns the completed depths of `state`, with its width and its search time.
SearchProgress describe_progress(const wire::SearchState& state);

// Replaces the counts of `progress` with those of the job's own search, if its result has any.
void add_analyzed_counts(const wire::AnalysisProgress& analysis, SearchProgress& progress);

// Returns the moves between the positions of `solution_keys`.
std::vector<Move> build_solution(const AttemptContext& context,
                                 std::span<const KeyWord> solution_keys);

// Precondition: the search is complete, and `solution_keys` is empty only if no goal was reached.
SearchOutcome build_outcome(const AttemptContext& context, const wire::SearchState& state,
                            std::span<const KeyWord> solution_keys,
                            std::vector<DepthTiming> timeline);

}  // namespace neroli
