#pragma once

#include <cstdint>
#include <span>

#include "engine/protocol/engine.pb.h"
#include "engine/resources/attempt_context.h"

// When a search with the representation `auto` converts. A **reversion** is a conversion from bit
// matrices back to single positions, which have no tables and no cost per band. See
// journal/reversion.md.
namespace neroli {

// Returns the histogram from the last conversion on, or all of it.
std::span<const std::uint64_t> list_counts_since_conversion(const wire::SearchState& state);

// Returns true if the driver chooses between positions and matrices in the step of `state`.
bool is_choice_due(const wire::SearchState& state, const AttemptContext& context);

// Returns the keys of the widest depth of a search whose matrices have `table_load`.
std::uint64_t estimate_peak_frontier_size(std::uint64_t table_load);

// Returns true if a search that has chosen matrices in the step of `state` should first take the
// width for `peak_frontier_size`, so that all those members convert, and build their tables once.
bool should_defer_conversion(const wire::SearchState& state, std::uint64_t peak_frontier_size,
                             const NodeResources& node);

// Returns true if the members sample their positions in the step of `state`, so that a reversion
// follows it. Uses integer arithmetic, so that all members agree.
bool is_reversion_due(const wire::SearchState& state, const SearchTuning& tuning);

}  // namespace neroli
