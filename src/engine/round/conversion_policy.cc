#include "engine/round/conversion_policy.h"

#include <algorithm>
#include <numeric>

#include "engine/algorithm/search_phase.h"
#include "engine/balance/round_width.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

bool may_convert(const wire::SearchState& state) {
  return static_cast<RepresentationKind>(state.representation_kind()) ==
             RepresentationKind::kAuto &&
         !state.is_replay() && get_search_phase(state).allows_conversion();
}

bool has_conversion_interval_ended(const wire::SearchState& state, const SearchTuning& tuning) {
  return state.converted_depth() > 0 && tuning.conversion_interval &&
         state.depth() >= state.converted_depth() + *tuning.conversion_interval;
}

// A depth that is the fraction f smaller than its predecessor is followed by about 1 / f times its
// work, and postponing the reversion by one depth saves the fraction f of its cost. So both the
// total and the marginal cost favor it once a depth saves f times that cost.
bool are_positions_faster(const wire::SearchState& state, const SearchTuning& tuning) {
  // Both are per position, in the unit of PrefixWork.
  constexpr std::uint64_t kStepNanoseconds = 40;
  constexpr std::uint64_t kReversionNanoseconds = 3000;
  // An even number, because the sizes of depths often alternate.
  constexpr std::uint64_t kTrendDepthCount = 4;
  // The first depths of matrices are thin too.
  constexpr std::uint64_t kMinDeclineFactor = 8;
  const std::span<const std::uint64_t> counts = list_counts_since_conversion(state);
  if (counts.size() <= kTrendDepthCount) return false;
  const std::uint64_t size = counts.back();
  const std::uint64_t earlier_size = counts[counts.size() - 1 - kTrendDepthCount];
  if (size > earlier_size || size >= std::ranges::max(counts) / kMinDeclineFactor) return false;
  // Narrowing the matrices instead would build their tables again, which costs more.
  const bool narrows = choose_width(state.width(),
                                    {.frontier_size = size,
                                     .member_count = state.width(),
                                     .thread_count = state.thread_count(),
                                     .round_cost_percent = state.round_cost_percent()},
                                    tuning) < state.width();
  const std::uint64_t mean_size = std::midpoint(size, earlier_size) + 1;
  const std::uint64_t decline = narrows ? 0 : (earlier_size - size) / kTrendDepthCount;
  return state.work_nanoseconds() / (size + 1) >=
         kStepNanoseconds + (kReversionNanoseconds * decline / mean_size);
}

}  // namespace

std::span<const std::uint64_t> list_counts_since_conversion(const wire::SearchState& state) {
  const std::span<const std::uint64_t> counts = get_span(state.depth_histogram());
  return counts.subspan(std::min<std::size_t>(state.converted_depth(), counts.size()));
}

bool is_choice_due(const wire::SearchState& state, const AttemptContext& context) {
  if (!may_convert(state) || state.representation_id() != 0) return false;
  const SearchTuning& tuning = context.node.tuning;
  if (state.deferred_choice_depth() >= std::max<std::uint64_t>(state.depth(), 1))
    return state.depth() == state.deferred_choice_depth();
  if (state.depth() == tuning.conversion_depth || has_conversion_interval_ended(state, tuning))
    return true;
  const std::span<const std::uint64_t> counts = list_counts_since_conversion(state);
  // A sum over all depths in each round would slow a very deep search down.
  return context.prepared->catalog.is_choice_due(
      counts, state.converted_depth() == 0 ? count_phase_positions(state)
                                           : std::reduce(counts.begin(), counts.end()));
}

// Three trays of 2 to 40 billion positions had 4 to 8 keys per unit of the load.
std::uint64_t estimate_peak_frontier_size(std::uint64_t table_load) {
  constexpr std::uint64_t kKeysPerTableLoad = 6;
  return kKeysPerTableLoad * table_load;
}

// The two steps that widen the search multiply the conversion's work by the square of the growth.
bool should_defer_conversion(const wire::SearchState& state, std::uint64_t peak_frontier_size,
                             const NodeResources& node) {
  constexpr double kMinSpeedup = 1.5;
  const std::span<const std::uint64_t> counts = list_counts_since_conversion(state);
  if (counts.size() < 3 || state.depth() == state.deferred_choice_depth()) return false;
  const std::uint32_t width = std::max(state.width(), 1U);
  const std::uint32_t peak_width =
      choose_width(width,
                   {.frontier_size = peak_frontier_size,
                    .member_count = static_cast<std::size_t>(state.members_size()),
                    .node_count = node.node_count,
                    .thread_count = state.thread_count()},
                   node.tuning);
  const double growth = static_cast<double>(counts.back()) / static_cast<double>(counts.end()[-3]);
  return peak_width >= kMinSpeedup * std::max(growth, 1.0) * width;
}

bool is_reversion_due(const wire::SearchState& state, const SearchTuning& tuning) {
  // The collected goals can far outnumber the frontier, and the next phase cannot convert.
  if (!may_convert(state) || state.phase().collects_goals() || state.has_partial_results() ||
      RepresentationChoice::decode_id(state.representation_id()).kind !=
          RepresentationKind::kMatrices)
    return false;
  return tuning.conversion_depth ? has_conversion_interval_ended(state, tuning)
                                 : are_positions_faster(state, tuning);
}

}  // namespace neroli
