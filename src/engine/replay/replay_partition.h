#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "engine/protocol/exchange_grid.h"
#include "engine/protocol/interval_set.h"
#include "engine/resources/run_store.h"

// Who owns the prefixes of a replay. One map serves many steps, so that nothing migrates. It
// assigns many small pieces to the members round-robin, which balances each step by itself.
namespace neroli {

struct OwnedInterval {
  PrefixInterval interval;
  Slot owner = 0;
};
using OwnedIntervals = std::vector<OwnedInterval>;

void assign_intervals(const IntervalSet& intervals, Slot owner, OwnedIntervals& assignments);
void assign_intervals(const IntervalSet& intervals, const PartitionMap& map,
                      OwnedIntervals& assignments);

// Gives all other prefixes to kNoOwner. Precondition: `assignments` are disjoint.
std::shared_ptr<const PartitionMap> build_partition_map(OwnedIntervals assignments);

// Adds samples of the load of `tables` to report.samples.
void sample_load(std::span<const RunTable> tables, wire::RoundSummary& report);

// Returns the map that divides the merged samples of all members among `width` slots.
PartitionMap distribute_pieces(const wire::RoundSummary& summary, std::uint32_t width,
                               const SearchTuning& tuning);

}  // namespace neroli
