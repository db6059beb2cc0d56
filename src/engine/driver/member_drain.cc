#include "engine/driver/member_drain.h"

#include <algorithm>
#include <ranges>

#include "engine/algorithm/search_outcome.h"
#include "engine/algorithm/search_state.h"
#include "engine/balance/member_removal.h"
#include "engine/driver/snapshot_schedule.h"
#include "engine/protocol/search_history.h"

namespace neroli {
namespace {

// A member's transfer takes one or two rounds, and its work shrinks with each part.
constexpr std::int64_t kMaxRoundCount = 3;
// Before the first move: the rest of the current round, that of the directive, and that of the
// plan.
constexpr double kLeadRoundCount = 2.5;
// A round that lasts this many times the average can be stalled, or far larger.
constexpr int kOverdueRoundFactor = 3;
// A handover pauses all members, so the time for a drain is proportional to the width, within
// these.
constexpr std::uint32_t kMinTimeoutWidth = 16;
constexpr std::uint32_t kMaxTimeoutWidth = 128;
// A stop may last this part of the search's time so far, which is the work at stake.
constexpr int kSearchTimeDivisor = 16;
constexpr Duration kMinCheckpointTimeout = std::chrono::seconds(10);
constexpr Duration kMaxCheckpointTimeout = std::chrono::seconds(45);

}  // namespace

std::int64_t MemberDrain::count_available_rounds() const {
  return static_cast<std::int64_t>(Seconds(timeout_) / (round_time_ + Duration(1)) -
                                   kLeadRoundCount);
}

void MemberDrain::add_member(NodeId node_id, bool is_straggler, TimePoint now) {
  Leaver& leaver = leavers_[node_id];
  if (!is_straggler && !leaver.deadline) leaver.deadline = now + timeout_;
  if (is_draining() || leaver.is_removed) return;
  round_count_ =
      std::clamp<std::int64_t>(count_available_rounds(), 1, is_straggler ? 1 : kMaxRoundCount);
}

void MemberDrain::record_removal(Leaver& leaver, const wire::SearchState& state) {
  leaver.is_removed = true;
  removal_step_ = state.step() - 1;
  if (!leaver.deadline) {
    // A straggler copies nothing, so its part of a pending checkpoint stays on one machine.
    requests_checkpoint_ |=
        state.pending_checkpoint_step() != 0 && is_significant_share(1, state.width(), tuning_);
  } else if (is_significant_share(++lost_log_count_, state.width(), tuning_) &&
             is_checkpoint_useful(state, tuning_)) {
    requests_checkpoint_ = true;
    await_checkpoint(state.step());
  }
}

void MemberDrain::add_round(const wire::SearchState& state, Duration elapsed, TimePoint now) {
  round_time_ = round_end_time_ ? (round_time_ + elapsed) / 2 : elapsed;
  round_end_time_ = now;
  timeout_ = tuning_.drain_timeout * std::clamp(state.width(), kMinTimeoutWidth, kMaxTimeoutWidth) /
             kMaxTimeoutWidth;
  // An idle straggler delays no round.
  for (const std::uint32_t slot : list_slots(state)) {
    const NodeId node_id = state.members(static_cast<int>(slot)).node_id();
    if (slot >= state.width() && !leavers_.at(node_id).deadline) leavers_.erase(node_id);
  }
  for (auto& [node_id, leaver] : leavers_) {
    if (!leaver.is_removed &&
        std::ranges::count(state.members(), node_id, &wire::MemberId::node_id) == 0)
      record_removal(leaver, state);
  }
  if (state.pending_checkpoint_step() == state.step()) {
    lost_log_count_ = 0;
    requests_checkpoint_ = false;
  }
  if (list_slots(state).empty()) round_count_ = 0;
}

std::vector<std::uint32_t> MemberDrain::list_slots(const wire::SearchState& state) const {
  std::vector<std::uint32_t> slots;
  for (int slot = 0; slot < state.members_size() && !leavers_.empty(); ++slot) {
    if (contains(state.members(slot).node_id())) slots.push_back(slot);
  }
  return slots;
}

void MemberDrain::add_directives(const wire::SearchState& state, wire::RoundSummary& directives) {
  if (state.step() < keep_end_step_ && state.pending_checkpoint_step() != 0 &&
      state.action() != wire::ROUND_ACTION_CONVERT)
    directives.clear_requests_checkpoint();
  // A replay from the checkpoint needs the intervals of the later continuations.
  const bool has_long_history =
      state.pending_checkpoint_step() == 0 && is_checkpoint_useful(state, tuning_) &&
      2 * count_continuation_bytes(state, state.checkpoint_step()) > tuning_.max_continuation_bytes;
  if (requests_checkpoint_ || has_long_history) directives.set_requests_checkpoint(true);
  if (!is_draining()) return;
  for (const std::uint32_t slot : list_slots(state)) directives.add_draining_slots(slot);
  directives.set_drain_round_count(round_count_);
  round_count_ = std::max(round_count_ - 1, 1U);
}

std::vector<NodeId> MemberDrain::list_removed_ids() const {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, leaver] : leavers_) {
    if (leaver.is_removed) node_ids.push_back(node_id);
  }
  return node_ids;
}

void MemberDrain::keep_pending_checkpoint(const wire::SearchState& state) {
  constexpr std::uint64_t kConfirmationStepCount = 3;
  if (state.pending_checkpoint_step() >= awaited_checkpoint_step_)
    keep_end_step_ = state.step() + kConfirmationStepCount;
}

void MemberDrain::record_end_of_copies(std::uint64_t step) {
  if (step >= awaited_checkpoint_step_) awaited_checkpoint_step_ = 0;
}

bool MemberDrain::awaits_checkpoint(const wire::SearchState& state, bool is_resize,
                                    Duration stop_duration) const {
  const Duration search_time = get_reported_search_time(state);
  const Duration timeout = is_resize ? std::max(search_time, tuning_.stop_timeout)
                                     : std::clamp(search_time / kSearchTimeDivisor,
                                                  kMinCheckpointTimeout, kMaxCheckpointTimeout);
  return state.checkpoint_step() < awaited_checkpoint_step_ && !is_search_ended(state) &&
         stop_duration < timeout;
}

bool MemberDrain::needs_handover(const wire::SearchState& state, TimePoint now) const {
  const std::vector<std::uint32_t> slots = list_slots(state);
  if (slots.empty()) return false;
  // An idle member takes part in no round.
  if (slots.back() >= state.width() || state.width() < slots.size() + kMinWidthAfterRemoval ||
      is_search_ended(state) || !round_end_time_)
    return true;
  const bool are_rounds_long = count_available_rounds() < 1 ||
                               now - *round_end_time_ > std::max(tuning_.interruption_delay,
                                                                 kOverdueRoundFactor * round_time_);
  return std::ranges::any_of(std::views::values(leavers_), [&](const Leaver& leaver) {
    return !leaver.is_removed && leaver.deadline && (are_rounds_long || now >= *leaver.deadline);
  });
}

}  // namespace neroli
