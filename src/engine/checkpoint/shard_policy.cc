#include "engine/checkpoint/shard_policy.h"

#include <algorithm>

#include "engine/algorithm/search_state.h"
#include "engine/protocol/round_summary.h"
#include "runtime/grid.h"

namespace neroli {

std::optional<NodeId> choose_replica_node(const wire::SearchState& state, Slot slot,
                                          const std::vector<std::string>& machines) {
  const auto member_count = static_cast<std::size_t>(state.members_size());
  if (member_count == 1) return std::nullopt;
  const auto get_node_id = [&](std::size_t index) {
    return state.members(static_cast<int>(index)).node_id();
  };
  for (const std::size_t span : {get_grid_column_count(machines.size()), member_count}) {
    const std::size_t first = slot - slot % span;
    const std::size_t size = std::min(span, member_count - first);
    for (std::size_t distance = 1; distance < size; ++distance) {
      const NodeId node_id = get_node_id(first + (slot - first + distance) % size);
      if (machines[node_id] != machines[get_node_id(slot)]) return node_id;
    }
  }
  return get_node_id((slot + 1) % member_count);
}

bool is_shard_set_obsolete(const wire::ShardSet& set, const wire::SearchState& state,
                           std::uint64_t attempt_id) {
  const bool is_own_set = (set.id() - attempt_id) / 2 <= state.round();
  if (!is_own_set && get_sum(state.counters(), kRecoveryCounter) == 0) return false;
  const auto& checkpoints = state.confirmed_checkpoints();
  const auto is_same_set = [&](const wire::ShardSet& other) { return other.id() == set.id(); };
  return set.progress() < get_confirmed_progress(state) &&
         std::none_of(checkpoints.begin(), checkpoints.end(), is_same_set) &&
         std::none_of(state.trace_layers().begin(), state.trace_layers().end(), is_same_set);
}

}  // namespace neroli
