#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "engine/protocol/round_summary.h"
#include "engine/resources/attempt_context.h"

namespace neroli {

using InviteReplies = std::map<NodeId, wire::InviteReply>;

// Returns the manifest of the newest checkpoint that is whole on the replying nodes, together with
// the retained depths that its solution trace still needs.
std::optional<wire::SearchState> choose_checkpoint(const InviteReplies& replies,
                                                   bool is_solution_known,
                                                   const std::set<std::uint64_t>& rejected_ids);

// Returns true if the shards of further nodes may give a newer checkpoint than `manifest`, which
// choose_checkpoint has returned for `replies`. `state` is the last one that the driver has seen.
bool may_lack_shards(const InviteReplies& replies, const std::optional<wire::SearchState>& manifest,
                     const wire::SearchState& state);

// Returns the job's counters, including the work of the aborted round and this recovery. The
// counters are not synced, so `earlier_driver_count`, which is, bounds the recoveries from below.
SumList recover_counters(const InviteReplies& replies, SumList known_counters,
                         std::uint32_t earlier_driver_count);

struct LoadPlan {
  wire::CopyShards copies;  // To be done before the join.
  wire::Join join;
  std::vector<NodeId> loader_ids;  // The receivers of the join.
};

// Assigns each shard of state.pending_checkpoint to a slot, where possible one that holds it. A
// shard of a node that is not a member is copied, where possible over a link that passed its check.
// Precondition: `state` comes from create_resumed_state, with its members set.
LoadPlan plan_checkpoint_load(const wire::SearchState& state, const InviteReplies& replies,
                              const NodeResources& node);

}  // namespace neroli
