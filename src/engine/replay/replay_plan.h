#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "engine/protocol/exchange_grid.h"
#include "engine/protocol/interval_set.h"

namespace neroli {

// The sum of kRoleLoads over the keys that one position causes.
inline constexpr std::uint64_t kLoadPerPosition = 12;

struct PlannedReplay {
  wire::ReplayPlan plan;               // Without its widths.
  std::uint64_t replayed_load = 0;     // An estimate, in the unit of kRoleLoads.
  std::uint64_t total_load = 0;        // Of all earlier steps.
  std::uint64_t unprotected_load = 0;  // Of those since checkpoint_step.
  std::uint64_t checkpoint_step = 0;   // The newest checkpoint that the listings have whole, or 0.
  bool has_confirmed_checkpoint = false;  // They have that of SearchState.checkpoint_step whole.
  std::vector<std::uint64_t> step_loads;  // Of all members, by earlier step, descending.
  std::vector<std::uint64_t> replayed_loads;  // By element of plan.steps.
};

// Works backward from the step of `state`, and finds the prefixes of each step that must run again
// to restore its input, and with `needs_trace` its trace layers. Element i of `listings` is that of
// slot i, and the slots from `member_count` on leave after the replay. Returns std::nullopt if
// nothing remains of that input or of the step before it.
//
// A step's input comes from snapshots where they exist. The rest is output of the preceding step,
// which any prefix can have produced. An output entry stands in for its prefixes unless its member
// kept, and so did not log, a part of that rest. All other prefixes run again.
std::optional<PlannedReplay> plan_replay(const wire::SearchState& state,
                                         const std::vector<const wire::InviteReply*>& listings,
                                         std::size_t member_count, bool needs_trace);

// Sets the width of each step without sources, which no sample of a source can divide, and begins a
// partition wherever their load has changed much. The input of a step in `unit_representation_id`
// is divided by its units instead. `find_width` maps the load of a step to its number of members.
void partition_sourceless_steps(const wire::SearchState& state,
                                std::optional<std::uint64_t> unit_representation_id,
                                const std::function<std::uint32_t(std::uint64_t)>& find_width,
                                PlannedReplay& replay);

// Sets begins_batch so that the sources of one batch take at most about `max_byte_count` bytes,
// unless it has only one step.
void divide_into_batches(std::uint64_t max_byte_count, PlannedReplay& replay);

// By step, up to the open one: the time of its round, as the load that one member runs meanwhile.
using ReplayDurations = std::map<std::uint64_t, double>;

// Precondition: `replay` has its widths.
ReplayDurations estimate_durations(const PlannedReplay& replay, const SearchTuning& tuning);

// Returns the intervals that run, by element of plan.steps.
std::vector<IntervalSet> list_step_intervals(const wire::ReplayPlan& plan);

inline Slot get_first_working_slot(const wire::ReplayPlan& plan) {
  return plan.is_driver_idle() ? 1 : 0;
}

// Returns true if the holder of `source`, a snapshot of `step`, owns its intervals after the
// replay. A survivor keeps its ranges, even if the failure found it one step behind the others.
bool stays_with_holder(const wire::ReplayPlan& plan, const wire::ReplayStep& step,
                       const wire::SnapshotSource& source);

IntervalSet list_source_intervals(const wire::SnapshotSource& source);

bool contains_slot(const wire::OutputSources& sources, Slot slot);

}  // namespace neroli
