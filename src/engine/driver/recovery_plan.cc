#include "engine/driver/recovery_plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>
#include <tuple>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"
#include "engine/balance/load_profile.h"
#include "engine/balance/round_width.h"
#include "engine/balance/unit_balancer.h"
#include "engine/driver/share_tracker.h"
#include "engine/driver/snapshot_schedule.h"
#include "engine/protocol/search_history.h"
#include "engine/replay/evacuation.h"
#include "engine/replay/replay_plan.h"
#include "engine/round/step_cache.h"
#include "jobs/recovery_policy.h"

namespace neroli {
namespace {

constexpr Duration kMaxPowerLossDelay = std::chrono::seconds(60);
constexpr Duration kMaxMassLossDelay = std::chrono::seconds(5);
constexpr Duration kMaxRestartDelay = std::chrono::seconds(1);

std::uint64_t compute_next_epoch(const RecoveryInput& input) {
  std::uint64_t epoch = 0;
  for (const wire::MemberId& member : input.members) {
    for (const wire::EntryHeader& entry : input.replies.at(member.node_id()).entries())
      epoch = std::max(epoch, entry.epoch() + 1);
  }
  for (const auto& [node_id, reply] : input.replies) epoch = std::max(epoch, reply.next_epoch());
  return epoch;
}

// Returns the states of the snapshots, the best first. The suspended state of the newest attempt
// precedes the later steps of an earlier attempt, which a recovery has already abandoned.
std::vector<const wire::SearchState*> list_states(const RecoveryInput& input) {
  constexpr auto kFallbackKind = static_cast<std::uint32_t>(RepresentationKind::kPositions);
  using Rank = std::tuple<bool, bool, bool, std::uint64_t, std::uint64_t, std::uint64_t, int>;
  const std::uint64_t next_epoch = compute_next_epoch(input);
  std::map<Rank, const wire::SearchState*, std::greater<>> ranked_states;
  for (const auto& [node_id, reply] : input.replies) {
    for (const wire::EntryHeader& entry : reply.entries()) {
      const wire::SearchState& state = entry.state();
      const bool is_fallback = state.representation_kind() == kFallbackKind;
      if (entry.has_state() && state.job_digest() == input.job_digest &&
          state.step() < input.first_rejected_step &&
          !input.rejected_steps.is_state_rejected(state) &&
          (is_fallback || state.representation_kind() == input.representation_kind)) {
        const bool ends_newest_attempt =
            state.suspension() >= wire::SUSPENSION_BARRIER && state.epoch() + 1 == next_epoch;
        ranked_states[{state.retains_every_depth(), is_fallback, ends_newest_attempt, state.step(),
                       state.epoch(), get_history_id(state, state.step()), state.suspension()}] =
            &state;
      }
    }
  }
  std::vector<const wire::SearchState*> states;
  states.reserve(ranked_states.size());
  for (const auto& [rank, state] : ranked_states) states.push_back(state);
  return states;
}

void choose_widths(const wire::SearchState& state, const RecoveryInput& input,
                   const NodeResources& node, PlannedReplay& replay) {
  wire::ReplayPlan& plan = replay.plan;
  const bool may_widen = input.has_machines || !needs_share_to_widen(state);
  const std::uint32_t min_width = input.is_driver_idle ? 2 : 1;
  const std::uint32_t open_width = std::clamp(state.width(), min_width, plan.member_count());
  const auto find_width = [&](std::uint64_t frontier_size) {
    return std::max<std::uint32_t>(
        min_width,
        find_fastest_width({.frontier_size = frontier_size,
                            .member_count = may_widen ? plan.member_count() : open_width,
                            .thread_count = static_cast<std::uint32_t>(node.memory.thread_count)},
                           node.tuning));
  };
  const std::uint64_t representation_id = state.representation_id();
  partition_sourceless_steps(
      state,
      input.units.has_units(representation_id) ? std::optional(representation_id) : std::nullopt,
      [&](std::uint64_t load) { return find_width(load / kLoadPerPosition); }, replay);
  // The other lost steps share one width, and can be far wider than the open one.
  std::uint64_t load = 0;
  std::uint64_t step_count = 0;
  for (int index = 0; index < plan.steps_size(); ++index) {
    if (plan.steps(index).width() > 0) continue;
    load += replay.replayed_loads[index];
    ++step_count;
  }
  const std::uint32_t replay_width = find_width(load / kLoadPerPosition / step_count);
  // Widening by the ordinary rounds takes three of them, which repeated failures may not leave.
  const bool uses_all = find_width(get_frontier_size(state)) == plan.member_count() &&
                        plan.member_count() <= 2 * state.width();
  plan.set_resume_width(uses_all ? plan.member_count() : std::max(open_width, replay_width));
  plan.set_previous_width(state.width());
  plan.set_is_driver_idle(input.is_driver_idle);
  const bool moves_snapshots =
      std::ranges::any_of(plan.steps(0).snapshots(), [&](const wire::SnapshotSource& source) {
        return !stays_with_holder(plan, plan.steps(0), source);
      });
  plan.set_replay_width(moves_snapshots ? plan.resume_width() : replay_width);
}

void distribute_replay(const wire::SearchState& state, const RecoveryInput& input,
                       const NodeResources& node, PlannedReplay& replay) {
  choose_widths(state, input, node, replay);
  if (input.units.has_units(state.representation_id())) {
    record_probe("engine.assign_units");
    const double lost_share = input.units.assign_units(node.tuning, replay.plan);
    const double table_microseconds =
        kMicrosecondsPerTableLoad * lost_share * static_cast<double>(state.table_load());
    const double step_count = static_cast<double>(replay.replayed_load) /
                              static_cast<double>(compute_total_load(state.expected_digests()) + 1);
    const double step_microseconds =
        step_count * static_cast<double>(state.work_nanoseconds()) / 1000;
    replay.plan.set_table_percent(static_cast<std::uint32_t>(
        100 * table_microseconds / (table_microseconds + step_microseconds + 1)));
  }
  std::uint64_t capacity_bytes = node.tuning.run_memory_bytes.value_or(node.memory.max_run_bytes);
  for (const wire::MemberId& member : std::span(input.members).first(replay.plan.replay_width()))
    capacity_bytes = std::min(capacity_bytes, input.replies.at(member.node_id()).capacity_bytes());
  constexpr std::uint64_t kBatchesPerCapacity = 8;
  divide_into_batches(capacity_bytes / kBatchesPerCapacity * replay.plan.replay_width(), replay);
}

bool have_all_restarted(const InviteReplies& replies) {
  return std::ranges::all_of(replies,
                             [](const auto& entry) { return entry.second.counters().empty(); });
}

// Each failure during a replay loses another log, and so adds to that replay. A search that goes on
// from its last checkpoint, or starts again without one, saves further ones as it goes.
bool is_replay_diverging(const wire::SearchState& state, const PlannedReplay& replay,
                         std::uint64_t attempt_count) {
  constexpr std::uint64_t kMaxAttemptCount = 6;
  if (replay.checkpoint_step == 0)
    return attempt_count >= kMaxAttemptCount && 3 * replay.replayed_load > 2 * replay.total_load;
  constexpr std::uint64_t kMaxInterruptionCount = 3;
  constexpr int kMaxShortStepCount = 4;
  return attempt_count >= kMaxInterruptionCount && state.step() > replay.checkpoint_step &&
         (2 * replay.replayed_load > replay.unprotected_load ||
          replay.plan.steps_size() > kMaxShortStepCount);
}

// Counts the leaving members that still have ranges, and the stopping ones that a drain has
// emptied.
std::size_t count_leaving_logs(const RecoveryInput& input, const wire::ReplayPlan& plan) {
  std::set<Slot> slots;
  for (const wire::SnapshotSource& source : plan.steps(0).snapshots()) {
    if (!source.is_copy() && source.holder() >= plan.member_count()) slots.insert(source.holder());
  }
  for (Slot slot = plan.member_count(); slot < input.members.size(); ++slot) {
    const wire::InviteReply& reply = input.replies.at(input.members[slot].node_id());
    if (reply.is_stopping() && !std::ranges::all_of(reply.entries(), &wire::EntryHeader::is_copy))
      slots.insert(slot);
  }
  return slots.size();
}

// The next failure would repeat what a replay restores, and leaving members take their logs with
// them. A checkpoint that is whole stays the only one, because all its copies must be maintained.
void schedule_checkpoint(const RecoveryInput& input, const PlannedReplay& replay,
                         const NodeResources& node, RecoveryPlan& plan) {
  wire::SearchState& state = *plan.join->mutable_state();
  state.clear_saves_snapshot();
  const wire::SearchState& newest = find_newest_state(input);
  // The state of a checkpoint precedes its confirmation.
  if (newest.node_checkpoint_step() <= state.step())
    state.set_node_checkpoint_step(
        std::max(state.node_checkpoint_step(), newest.node_checkpoint_step()));
  bool is_due =
      is_significant_share(count_leaving_logs(input, replay.plan), state.width(), node.tuning);
  if (!plan.is_handover) {
    // Its parts can all lack their copies, so it must not replace the confirmed one yet.
    if (replay.has_confirmed_checkpoint && replay.checkpoint_step > state.checkpoint_step()) {
      record_probe("engine.keep_pending_checkpoint");
      return state.set_pending_checkpoint_step(replay.checkpoint_step);
    }
    state.clear_pending_checkpoint_step();
    if (replay.checkpoint_step != 0) state.set_checkpoint_step(replay.checkpoint_step);
    // A node that knows of a later checkpoint has declined the copies of this one.
    is_due = replay.checkpoint_step != state.step() || newest.checkpoint_step() > state.step();
    // After the first failure in a wide search, the SnapshotSchedule weighs the cost.
    is_due &= is_significant_share(1, state.width(), node.tuning) || replay.checkpoint_step == 0 ||
              newest.checkpoint_step() > replay.checkpoint_step ||
              get_sum(state.counters(), kRecoveryCounter) > 1;
  }
  if (!is_due || node.node_count == 1 || !is_checkpoint_useful(state, node.tuning)) return;
  // The resumed input of matrices can have seeds, so its snapshot would be whole: over twice the
  // size of the next step's, in memory and on two disks.
  const bool can_wait = !plan.is_handover && state.table_load() > 0 &&
                        state.step() >= state.frequent_checkpoint_end() &&
                        get_frontier_size(state) >= node.tuning.large_step_key_count;
  if (!can_wait) return request_checkpoint(state);
  if (!is_checkpoint_after_replay_repaid(state, node.tuning)) return;
  record_probe("engine.postpone_checkpoint");
  state.set_postponed_checkpoint_step(state.step() + 1);
}

double compute_replayed_share(const PlannedReplay& replay) {
  return static_cast<double>(replay.replayed_load) / static_cast<double>(replay.total_load + 1);
}

Duration get_elapsed_time(const wire::SearchState& state) {
  return std::chrono::microseconds(get_sum(state.counters(), kElapsedMicrosecondCounter));
}

// A replay that a return ends has been in vain. After a power loss, the others return soon, with
// their logs. Otherwise they may never return, and workers rarely do.
Duration choose_max_delay(const wire::SearchState& state, const RecoveryInput& input,
                          double replayed_share) {
  const auto delay = std::chrono::round<Duration>(get_elapsed_time(state) * replayed_share / 4);
  const std::size_t width = state.width();
  if (have_all_restarted(input.replies) && input.members.size() < width)
    return std::min(delay, kMaxPowerLossDelay);
  return input.lacks_node && 3 * input.members.size() < 2 * width
             ? std::min(delay, kMaxMassLossDelay)
             : Duration();
}

// A silent node is often only busy. If minutes or most of the search must otherwise be repeated or
// replayed, its runs are worth a wait in proportion to the time that they save.
Duration choose_rollback_delay(const wire::SearchState& resumed_state, double replayed_share,
                               const RecoveryInput& input) {
  constexpr Duration kMinDelay = std::chrono::seconds(2);
  constexpr Duration kMaxDelay = std::chrono::seconds(15);  // Each new driver waits again.
  constexpr int kLostTimePerDelay = 8;
  // A stopping node has no time to wait.
  const auto is_stopping = [](const auto& entry) { return entry.second.is_stopping(); };
  if (!input.lacks_node || std::ranges::any_of(input.replies, is_stopping)) return {};
  const Duration search_time = get_elapsed_time(find_newest_state(input));
  const Duration lost_time =
      search_time -
      std::chrono::round<Duration>(get_elapsed_time(resumed_state) * (1 - replayed_share));
  const Duration delay = lost_time / kLostTimePerDelay;
  if (delay >= kMaxDelay) return kMaxDelay;
  return 2 * lost_time > search_time && delay >= kMinDelay ? delay : Duration();
}

// Returns true if the driver of the newest attempt has ended it for a stopping node.
bool follows_planned_end(const RecoveryInput& input, std::uint64_t epoch) {
  return std::ranges::any_of(input.replies, [&](const auto& entry) {
    return entry.second.has_planned_end() && entry.second.next_epoch() == epoch;
  });
}

// Repeated expansions always show in at least one recovery; see docs/guarantees.md.
bool counts_recovery(const RecoveryInput& input, const RecoveryPlan& plan,
                     bool repeats_expansions) {
  return !follows_planned_end(input, plan.epoch) ||
         (repeats_expansions && get_sum(plan.counters, kRecoveryCounter) == 0);
}

// A replay has already outlasted the handover_timeout of these nodes.
void plan_evacuation(const RecoveryInput& input, RecoveryPlan& plan) {
  if (plan.join->replay().steps_size() == 1 || !follows_planned_end(input, plan.epoch)) return;
  for (const wire::MemberId& member : std::span(input.members).last(input.draining_node_count)) {
    if (input.replies.at(member.node_id()).is_stopping())
      plan.evacuating_boot_ids.insert(member.boot_id());
  }
  if (plan.evacuating_boot_ids.empty()) return;
  convert_to_evacuation(*plan.join->mutable_replay());
  plan.max_delay = {};
}

void complete_plan(const wire::SearchState& state, const RecoveryInput& input, PlannedReplay replay,
                   const NodeResources& node, RecoveryPlan& plan) {
  const double holder_count = replay.plan.steps(0).snapshots_size();
  const bool replays = replay.plan.steps_size() > 1;
  plan.replayed_share = compute_replayed_share(replay);
  plan.durations = estimate_durations(replay, node.tuning);
  // Beside a replay of most of the work, an estimate could count more than one whole search.
  const bool estimates_lost_work =
      replays && !follows_planned_end(input, plan.epoch) && plan.replayed_share < 0.5;
  plan.counters = recover_counters(
      input, estimates_lost_work
                 ? 1 - std::clamp(holder_count / std::max(state.width(), 1U), 0.5, 1.0)
                 : 0);
  // A suspended snapshot on a disk can have been resumed before.
  const bool repeats_expansions = replays || get_sum(plan.counters, kExpandedCounter) !=
                                                 get_sum(state.counters(), kExpandedCounter);
  // The expansions of aborted tasks are reported later.
  const bool has_aborted_step =
      state.action() == wire::ROUND_ACTION_STEP &&
      std::ranges::any_of(input.replies, [&](const auto& entry) {
        return entry.second.has_aborted_tasks() && entry.second.next_epoch() == plan.epoch;
      });
  plan.is_handover = !repeats_expansions && state.suspension() >= wire::SUSPENSION_BARRIER &&
                     state.epoch() >= input.known_epoch;
  plan.is_recovery =
      !plan.is_handover && counts_recovery(input, plan, repeats_expansions || has_aborted_step);
  if (plan.is_recovery) add_sum(plan.counters, kRecoveryCounter, 1);

  // While failures recur, the next one comes before a restarted node could get ranges. Among few
  // members, it would do more work than they do during this delay.
  constexpr std::size_t kMaxWaitingMemberCount = 3;
  if (!plan.is_handover && get_sum(plan.counters, kRecoveryCounter) > 1 && state.width() > 1 &&
      input.members.size() <= std::min(kMaxWaitingMemberCount, node.node_count - 1))
    plan.max_delay = std::max(plan.max_delay, kMaxRestartDelay);

  wire::Join& join = plan.join.emplace();
  wire::SearchState& resumed = *join.mutable_state() = state;
  *resumed.mutable_counters() = plan.counters;
  resumed.mutable_members()->Assign(input.members.begin(), input.members.end());
  resumed.set_round(0);
  resumed.set_resumed_step(state.step());
  // If an attempt lasts for so few steps, a replay of even one of them takes much of the next.
  constexpr std::uint64_t kShortAttemptStepCount = 2;
  if (!plan.is_handover && state.resumed_step() > 0 && state.checkpoint_step() > 0 &&
      state.step() <= state.resumed_step() + kShortAttemptStepCount)
    resumed.set_frequent_checkpoint_end(state.step() + kShortAttemptStepCount + 1);
  // Among few members, the next lost range would be half of the step, and lie in every snapshot.
  constexpr std::uint32_t kMinSpreadingWidth = 5;
  replay.plan.set_spreads_lost_ranges(
      !plan.is_handover && replay.plan.resume_width() >= kMinSpreadingWidth &&
      state.resumed_step() == state.step() && is_step_cached(resumed, state.step()));
  resumed.set_epoch(plan.epoch);
  resumed.clear_suspension();
  schedule_checkpoint(input, replay, node, plan);
  // A conversion takes as long as dozens of steps, so it may never fit between recurring failures.
  // A reversion has lost the samples for its partition map, and the next step takes new ones.
  replay.plan.set_abandons_conversion(
      is_reversion(state) || (state.action() == wire::ROUND_ACTION_CONVERT && !plan.is_handover &&
                              get_sum(plan.counters, kRecoveryCounter) > 1));
  resumed.set_width(replay.plan.resume_width());
  *join.mutable_replay() = std::move(replay.plan);
}

struct RestorableState {
  wire::SearchState state;
  PlannedReplay replay;
  Resumption resumption;
};

// Returns the best state that the listings can restore, and then the earlier ones of its history
// that could cost less.
std::vector<RestorableState> list_restorable_states(
    const RecoveryInput& input, const std::vector<const wire::InviteReply*>& listings,
    std::uint64_t recovery_count) {
  std::vector<RestorableState> states;
  for (const wire::SearchState* listed_state : list_states(input)) {
    const std::optional<wire::SearchState> state =
        restore_listed_state(*listed_state, input.continuations);
    if (!state) continue;
    Resumption resumption;
    if (!states.empty()) {
      const RestorableState& newest = states.front();
      if (state->step() >= newest.state.step() ||
          get_history_id(*state, state->step()) != get_history_id(newest.state, state->step()))
        continue;
      const auto loads =
          std::span(newest.replay.step_loads).first(newest.state.step() - state->step());
      resumption.repeated_work = std::reduce(loads.begin(), loads.end());
      if (estimate_cost(resumption) >= estimate_cost(newest.resumption)) break;
    }
    std::optional<PlannedReplay> replay =
        plan_replay(*state, listings, listings.size() - input.draining_node_count,
                    !input.is_solution_known && state->solution_keys().empty());
    const std::uint64_t attempt_count =
        recovery_count - get_sum(state->counters(), kRecoveryCounter);
    const auto can_replay = [&](const auto& step) { return can_replay_step(*state, step.step()); };
    if (!replay || !std::ranges::all_of(replay->plan.steps(), can_replay) ||
        is_replay_diverging(*state, *replay, attempt_count)) {
      record_probe("engine.skip_unrecoverable_state");
      continue;
    }
    resumption.replayed_work = replay->replayed_load;
    states.push_back({*state, std::move(*replay), resumption});
  }
  return states;
}

// Returns null if a new start is cheapest. Precondition: `states` is not empty.
RestorableState* choose_state(std::vector<RestorableState>& states, const RecoveryInput& input,
                              const SearchTuning& tuning) {
  // A driver that is cut off lacks most logs, and its successor needs those that it would discard.
  if (!input.has_quorum) return &states.front();
  std::vector<Resumption> resumptions;
  std::ranges::transform(states, std::back_inserter(resumptions), &RestorableState::resumption);
  // The loads before a checkpoint are only guessed, because their output entries can be gone.
  // The loss of a minority of the members never discards a search that can be replayed.
  const bool keeps_majority = 2 * input.members.size() > states.front().state.width();
  if (const PlannedReplay& replay = states.front().replay;
      replay.checkpoint_step == 0 && !keeps_majority)
    resumptions.push_back({.repeated_work = replay.total_load});
  const std::size_t index = choose_resumption(resumptions, tuning.min_repetition_saving);
  if (index > 0) record_probe("engine.repeat_instead_of_replay");
  return index < states.size() ? &states[index] : nullptr;
}

}  // namespace

const wire::SearchState& find_newest_state(const RecoveryInput& input) {
  const std::vector<const wire::SearchState*> states = list_states(input);
  return states.empty() ? wire::SearchState::default_instance() : *states.front();
}

RecoveryPlan plan_recovery(const RecoveryInput& input, const NodeResources& node) {
  RecoveryPlan plan;
  std::vector<const wire::InviteReply*> listings;
  for (const wire::MemberId& member : input.members)
    listings.push_back(&input.replies.at(member.node_id()));
  plan.epoch = compute_next_epoch(input);
  plan.counters = recover_counters(input, 0);
  std::vector<RestorableState> states =
      list_restorable_states(input, listings, get_sum(plan.counters, kRecoveryCounter));
  if (!states.empty()) {
    plan.max_delay = choose_max_delay(states.front().state, input,
                                      compute_replayed_share(states.front().replay));
    if (RestorableState* const chosen = choose_state(states, input, node.tuning)) {
      plan.max_delay = std::max(
          plan.max_delay,
          choose_rollback_delay(chosen->state, compute_replayed_share(chosen->replay), input));
      distribute_replay(chosen->state, input, node, chosen->replay);
      complete_plan(chosen->state, input, std::move(chosen->replay), node, plan);
      plan_evacuation(input, plan);
      return plan;
    }
  }
  plan.max_delay = std::max(plan.max_delay, choose_rollback_delay({}, 0, input));
  plan.is_recovery = (input.has_started || get_sum(plan.counters, kExpandedCounter) > 0) &&
                     counts_recovery(input, plan, /*repeats_expansions=*/true);
  if (plan.is_recovery) add_sum(plan.counters, kRecoveryCounter, 1);
  return plan;
}

SumList recover_counters(const RecoveryInput& input, double lost_share) {
  const InviteReplies& replies = input.replies;
  SumList known_counters = input.known_counters;
  const auto get_expanded_count = [](const SumList& counters) {
    return get_sum(counters, kExpandedCounter);
  };
  // The totals with the most expansions can be an earlier driver's, which has fewer recoveries.
  std::uint64_t recovery_count =
      std::max(get_sum(known_counters, kRecoveryCounter), input.totals.recovery_count());
  const auto keep_newer = [&](const SumList& counters) {
    recovery_count = std::max(recovery_count, get_sum(counters, kRecoveryCounter));
    if (get_expanded_count(counters) > get_expanded_count(known_counters))
      known_counters = counters;
  };
  // The nodes that saw newer totals than the snapshots have may all have restarted since.
  std::uint64_t logged_count = input.totals.expanded_count();
  for (const auto& [node_id, reply] : replies) {
    keep_newer(reply.counters());
    for (const wire::EntryHeader& entry : reply.entries()) {
      if (entry.state().job_digest() == input.job_digest) keep_newer(entry.state().counters());
    }
    logged_count = std::max(logged_count, reply.logged_expanded_count());
    recovery_count = std::max(recovery_count, reply.logged_recovery_count());
  }
  const auto raise_counter = [&](Counter counter, std::uint64_t min_count) {
    add_sum(known_counters, counter,
            min_count - std::min(min_count, get_sum(known_counters, counter)));
  };
  raise_counter(kRecoveryCounter, recovery_count);
  raise_counter(kNewStartCounter, input.totals.new_start_count());

  // The report of a node with older totals is already part of the newest ones.
  const std::uint64_t expanded_count = get_expanded_count(known_counters);
  SumList aborted;
  for (const auto& [node_id, reply] : replies) {
    if (get_expanded_count(reply.counters()) == expanded_count)
      add_sums(aborted, reply.unreported_counters());
  }
  const double lost_count =
      static_cast<double>(get_expanded_count(aborted)) * lost_share / (1 - lost_share);
  // Cached results count when a round reports them, or when they are discarded.
  if (const std::uint64_t cached_count = get_sum(aborted, kCachedExpansionCounter))
    aborted[kExpandedCounter] -= cached_count;
  add_sums(known_counters, aborted);
  add_sum(known_counters, kExpandedCounter,
          static_cast<std::uint64_t>(lost_count) + logged_count -
              std::min(logged_count, expanded_count));
  return known_counters;
}

}  // namespace neroli
