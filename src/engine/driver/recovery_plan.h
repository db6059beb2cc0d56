#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "engine/driver/rejected_steps.h"
#include "engine/log/entry_listing.h"
#include "engine/protocol/round_summary.h"
#include "engine/replay/replay_plan.h"
#include "engine/replay/unit_history.h"
#include "engine/resources/attempt_context.h"

namespace neroli {

using InviteReplies = std::map<NodeId, wire::InviteReply>;

struct RecoveryInput {
  InviteReplies replies;
  std::vector<wire::MemberId> members;  // By slot.
  std::size_t draining_node_count = 0;  // The last members only hand their entries over.
  SumList known_counters = {};
  wire::JobTotals totals = {};
  bool has_started = true;        // This driver has started or resumed the search before.
  std::uint64_t known_epoch = 0;  // Of the last round that this driver has ended.
  std::uint64_t job_digest = 0;   // An imported job can have the ID of one with another puzzle.
  std::uint32_t representation_kind = 0;
  bool is_solution_known = false;
  bool has_machines = false;    // The driver has a share that is not empty.
  bool is_driver_idle = false;  // It gets no range. Another member then exists.
  // The input of this step and of later ones can be wrong.
  std::uint64_t first_rejected_step = ~std::uint64_t{0};
  RejectedSteps rejected_steps = {};
  UnitHistory units = {};  // The driver's.
  bool lacks_node = true;  // A node of the configuration has not replied, or is starved.
  bool has_quorum = true;  // Of the nodes that have.
  Continuations continuations = {};
};

struct RecoveryPlan {
  std::optional<wire::Join> join;  // Absent if the search must start at depth 0.
  SumList counters;          // They include the aborted work, and this recovery if `is_recovery`.
  bool is_handover = false;  // The last attempt was suspended, and nothing is lost.
  bool is_recovery = true;   // False for a handover, and if no node knows of earlier work.
  std::uint64_t epoch = 0;
  std::set<BootId> evacuating_boot_ids;  // Of the stopping members, if `join` is an evacuation.
  double replayed_share = 0;             // Of the work so far.
  ReplayDurations durations;
  // How long the return of the missing nodes is worth waiting for.
  Duration max_delay{};
};

// Returns the newest state of `input`, or an empty one if there is none.
const wire::SearchState& find_newest_state(const RecoveryInput& input);

// Chooses among the states whose input the members can restore, and a new start, by their estimated
// cost. Takes time in proportion to the listed entries.
RecoveryPlan plan_recovery(const RecoveryInput& input, const NodeResources& node);

// Returns the job's counters. They include the work of the aborted round, with an estimate for the
// `lost_share` of its members that have not replied.
SumList recover_counters(const RecoveryInput& input, double lost_share);

}  // namespace neroli
