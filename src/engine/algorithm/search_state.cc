#include "engine/algorithm/search_state.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"
#include "engine/algorithm/trace_interval.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

void verify_digest(const wire::SearchState& state, const wire::RoundSummary& summary,
                   RunRole role) {
  const KeyDigest expected = get_digest(state.expected_digests(), role);
  const KeyDigest read = get_digest(summary.read_digests(), role);
  if (read == expected) return;
  record_probe("engine.digest_mismatch");
  throw CorruptDataError(fmt::format(
      "depth={} role={}: read {} keys with checksum={:x}, expected {} with {:x}", state.depth(),
      static_cast<int>(role), read.count, read.checksum, expected.count, expected.checksum));
}

void accumulate_statistics(wire::SearchState& state, const wire::RoundSummary& summary) {
  SumList& counters = *state.mutable_counters();
  add_sums(counters, summary.counters());
  state.set_peak_memory_bytes(std::max(state.peak_memory_bytes(), summary.peak_memory_bytes()));
  const auto& counts = summary.expanded_counts();
  if (counts.size() < 2) return;
  add_sum(counters, kPaddedExpansionCounter, *std::ranges::max_element(counts) * counts.size());
  add_sum(counters, kSharedExpansionCounter,
          std::accumulate(counts.begin(), counts.end(), std::uint64_t{0}));
}

void select_smallest_key(const wire::RoundSummary& summary, const PositionSpace& space,
                         SumList& key) {
  const SumList& keys = summary.selected_keys();
  if (keys.empty()) throw CorruptDataError("the last depth has no position");
  const Key smallest = space.find_smallest_position(Key(keys.begin(), keys.end()));
  key.Assign(smallest.begin(), smallest.end());
}

void count_positions(wire::SearchState& state, const wire::RoundSummary& summary,
                     const PositionSpace& space) {
  SumList& histogram = state.is_measuring_distance() ? *state.mutable_distance_histogram()
                                                     : *state.mutable_depth_histogram();
  for (const wire::DepthCount& count : summary.depth_counts()) {
    add_sum(histogram, static_cast<int>(count.depth()), count.position_count());
    state.set_progress(state.progress() + count.position_count());
    if (!state.is_measuring_distance() && state.progress() > kMaxPositionCount) return;
  }
  state.set_unfinished_depth_count(summary.unfinished_depth_count());
  if (state.is_measuring_distance()) return;
  state.set_goal_count(state.goal_count() + get_sum(summary.counters(), kGoalCounter));
  if (state.goal_key().empty() && !summary.selected_keys().empty()) {
    state.set_goal_depth(state.depth());
    select_smallest_key(summary, space, *state.mutable_goal_key());
  }
}

void end_exhausted_search(wire::SearchState& state, const AttemptContext& context) {
  if (state.is_measuring_distance()) {
    state.set_action(wire::ROUND_ACTION_SELECT_HARDEST);
  } else if (context.invite.find_hardest_start() && state.goal_count() > 0) {
    const KeyDigest goals = get_digest(state.expected_digests(), kGoalRole);
    state.clear_expected_digests();
    add_digest(*state.mutable_expected_digests(), kCandidateRole, goals);
    state.set_is_measuring_distance(true);
    state.set_depth(0);
  } else {
    state.set_action(wire::ROUND_ACTION_COMPLETE);
  }
}

// Verifies the round's input, and returns its digests. The round's output replaces them.
SumList exchange_digests(wire::SearchState& state, const wire::RoundSummary& summary) {
  for (const RunRole role : kRunRoles) verify_digest(state, summary, role);
  return std::exchange(*state.mutable_expected_digests(), summary.written_digests());
}

// Returns false if the step has found nothing left to do.
bool complete_depth(wire::SearchState& state, const wire::RoundSummary& summary,
                    const AttemptContext& context) {
  const SumList read_digests = exchange_digests(state, summary);
  for (const RunRole role : kRunRoles) {
    if (const std::optional<RunRole> next_role = get_next_role(role)) {
      add_digest(*state.mutable_expected_digests(), *next_role, get_digest(read_digests, role));
    }
  }
  count_positions(state, summary, *context.space);
  const auto get_counter = [&](Counter counter) { return get_sum(summary.counters(), counter); };
  if (get_counter(kExpandedRecordCounter) + get_counter(kPendingRecordCounter) == 0) return false;
  state.set_output_bytes_per_key(get_counter(kOutputByteCounter) /
                                 std::max<std::uint64_t>(get_frontier_size(state), 1));
  state.set_depth(state.depth() + 1);
  return true;
}

void schedule_saves(wire::SearchState& state, const wire::RoundSummary& summary,
                    std::uint32_t shard_count, const AttemptContext& context) {
  const auto describe_set = [&](wire::ShardSet& set, std::uint64_t id_offset) {
    set.set_id(context.invite.attempt_id() + 2 * state.round() + id_offset);
    set.set_shard_count(shard_count);
    set.set_depth(state.depth() - 1);
    set.set_progress(state.progress());
    set.set_representation_id(state.representation_id());
  };
  if (!context.puzzle.goals.empty() && state.goal_key().empty()) {
    const auto& layers = state.trace_layers();
    const std::uint64_t retained_depth = layers.empty() ? 0 : layers.rbegin()->depth();
    update_neighbor_count(state, summary);
    const std::uint64_t interval = choose_trace_interval(
        state.neighbor_count(), get_frontier_size(state), context.node.tuning);
    state.set_saves_trace_layer(state.depth() > retained_depth + interval);
    if (state.saves_trace_layer()) describe_set(*state.add_trace_layers(), 0);
  }
  if (state.has_pending_checkpoint() && get_sum(summary.counters(), kPendingSaveCounter) == 0) {
    auto& confirmed = *state.mutable_confirmed_checkpoints();
    if (confirmed.size() == 2) confirmed.DeleteSubrange(0, 1);
    *confirmed.Add() = state.pending_checkpoint();
    state.clear_pending_checkpoint();
  }
  if (summary.requests_checkpoint() && !state.has_pending_checkpoint()) {
    state.set_saves_checkpoint(true);
    describe_set(*state.mutable_pending_checkpoint(), 1);
  }
}

void finish_step(wire::SearchState& state, const wire::RoundSummary& summary,
                 std::uint32_t next_width, const AttemptContext& context) {
  const bool has_next_depth = complete_depth(state, summary, context);
  if (!state.is_measuring_distance() &&
      state.progress() > get_position_limit(context.invite.max_positions())) {
    state.set_action(wire::ROUND_ACTION_EXCEEDED_LIMIT);
  } else if (context.invite.solution_only() && !state.goal_key().empty()) {
    state.set_action(wire::ROUND_ACTION_COMPLETE);
  } else if (!has_next_depth) {
    end_exhausted_search(state, context);
  } else if (summary.representation_id() != 0) {
    record_probe("engine.convert_representation");
    state.set_representation_id(summary.representation_id());
    state.set_action(wire::ROUND_ACTION_CONVERT);
  } else {
    schedule_saves(state, summary, next_width, context);
  }
}

}  // namespace

std::uint64_t get_position_limit(std::uint64_t max_positions) {
  return max_positions == 0 ? kMaxPositionCount : std::min(max_positions, kMaxPositionCount);
}

wire::SearchState create_initial_state() {
  wire::SearchState state;
  state.set_action(wire::ROUND_ACTION_START);
  return state;
}

wire::SearchState create_resumed_state(wire::SearchState manifest) {
  wire::SearchState state = std::move(manifest);
  state.set_round(0);
  state.set_action(wire::ROUND_ACTION_LOAD);
  state.set_saves_trace_layer(false);
  state.set_saves_checkpoint(false);
  state.clear_members();
  state.clear_retiring_slot();
  return state;
}

void advance_state(wire::SearchState& state, const wire::RoundSummary& summary,
                   std::uint32_t next_width, const AttemptContext& context) {
  accumulate_statistics(state, summary);
  state.set_round(state.round() + 1);
  state.set_saves_trace_layer(false);
  state.set_saves_checkpoint(false);
  state.mutable_members()->MergeFrom(summary.added_members());
  if (!summary.solution_keys().empty()) *state.mutable_solution_keys() = summary.solution_keys();

  if (summary.exceeds_position_limit()) {
    state.set_action(wire::ROUND_ACTION_EXCEEDED_LIMIT);
  } else if (!summary.representation_error().empty()) {
    state.set_representation_error(summary.representation_error());
    state.set_action(wire::ROUND_ACTION_UNREPRESENTABLE);
  } else if (state.action() == wire::ROUND_ACTION_LOAD) {
    state.set_action(wire::ROUND_ACTION_SPREAD);
  } else if (state.action() == wire::ROUND_ACTION_SPREAD) {
    state.set_action(wire::ROUND_ACTION_STEP);
  } else if (state.action() == wire::ROUND_ACTION_SELECT_HARDEST) {
    verify_digest(state, summary, kOlderRole);
    select_smallest_key(summary, *context.space, *state.mutable_hardest_key());
    state.set_action(wire::ROUND_ACTION_COMPLETE);
  } else if (state.action() == wire::ROUND_ACTION_STEP) {
    finish_step(state, summary, next_width, context);
  } else {
    if (state.action() == wire::ROUND_ACTION_START) {
      state.set_representation_id(summary.representation_id());
    }
    exchange_digests(state, summary);
    state.set_action(wire::ROUND_ACTION_STEP);
  }
}

bool is_search_ended(const wire::SearchState& state) {
  return state.action() == wire::ROUND_ACTION_COMPLETE ||
         state.action() == wire::ROUND_ACTION_EXCEEDED_LIMIT ||
         state.action() == wire::ROUND_ACTION_UNREPRESENTABLE;
}

std::vector<NodeId> list_member_node_ids(const wire::SearchState& state) {
  std::vector<NodeId> node_ids;
  node_ids.reserve(state.members_size());
  for (const wire::MemberId& member : state.members()) node_ids.push_back(member.node_id());
  return node_ids;
}

std::uint64_t get_confirmed_progress(const wire::SearchState& state) {
  const auto& checkpoints = state.confirmed_checkpoints();
  return checkpoints.empty() ? 0 : checkpoints.rbegin()->progress();
}

std::uint64_t forecast_frontier_size(const wire::SearchState& state) {
  constexpr std::uint64_t kMaxGrowth = 8;
  const std::uint64_t size = get_frontier_size(state);
  const std::uint64_t older_size = get_digest(state.expected_digests(), kOlderRole).count;
  const std::uint64_t growth = std::clamp<std::uint64_t>(size / (older_size + 1), 1, kMaxGrowth);
  const auto count_keys = [&](RunRole role) {
    return get_digest(state.expected_digests(), role).count;
  };
  // The goal positions are the first depth of the second search, so they must stay spread out.
  return std::max(growth * std::max(growth * size, count_keys(kAcceptedRole)),
                  count_keys(state.depth() == 0 ? kCandidateRole : kGoalRole));
}

std::uint64_t get_frontier_size(const wire::SearchState& state) {
  return get_digest(state.expected_digests(), kPreviousRole).count;
}

}  // namespace neroli
