#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "engine/attempt_context.h"
#include "engine/round_summary.h"

namespace neroli {

using InviteReplies = std::map<NodeId, wire::InviteReply>;

// Returns the manifest of the newest checkpoint that is whole on the replying nodes, together with
// the retained depths that its solution trace still needs.
std::optional<wire::SearchState> choose_checkpoint(const InviteReplies& replies,
                                                   bool is_solution_known,
                                                   const std::set<std::uint64_t>& rejected_ids);

// Returns the job's counters, including the work of the aborted round.
SumList recover_counters(const InviteReplies& replies, SumList known_counters);

struct LoadPlan {
  wire::CopyShards copies;  // To be done before the join.
  wire::Join join;
};

// Assigns each shard of state.pending_checkpoint to a slot, where possible one that holds it.
// Precondition: `state` comes from create_resumed_state, with its members set.
LoadPlan plan_checkpoint_load(const wire::SearchState& state, const InviteReplies& replies,
                              const NodeResources& node);

}  // namespace neroli
