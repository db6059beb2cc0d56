#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "engine/protocol/exchange_grid.h"

namespace neroli {

// Returns the member that keeps a second copy of the shards of `slot`: the next one on another
// machine, in its row of the grid if possible. Returns std::nullopt for a sole member.
std::optional<NodeId> choose_replica_node(const wire::SearchState& state, Slot slot,
                                          const std::vector<std::string>& machines);

// Returns true if `set` is older than the newest confirmed checkpoint, and neither the confirmed
// checkpoint before it nor a retained depth of this search. A first attempt keeps the sets of other
// attempts: they belong to the driver of a concurrent submission, which may be the one that stays.
bool is_shard_set_obsolete(const wire::ShardSet& set, const wire::SearchState& state,
                           std::uint64_t attempt_id);

}  // namespace neroli
