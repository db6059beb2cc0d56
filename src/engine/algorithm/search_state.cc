#include "engine/algorithm/search_state.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/errors.h"
#include "base/probe.h"
#include "engine/algorithm/key_selection.h"
#include "engine/algorithm/removal_search.h"
#include "engine/algorithm/search_phase.h"
#include "engine/algorithm/trace_interval.h"
#include "engine/protocol/round_summary.h"
#include "engine/protocol/search_history.h"
#include "search/runs/record_run.h"

namespace neroli {
namespace {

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

void compare_digests(const wire::SearchState& state, RunRole role, const KeyDigest& read,
                     const KeyDigest& expected) {
  if (read == expected) return;
  record_probe("engine.digest_mismatch");
  throw CorruptDataError(fmt::format(
      "depth={} role={}: read {} keys with checksum={:x}, expected {} with {:x}", state.depth(),
      static_cast<int>(role), read.count, read.checksum, expected.count, expected.checksum));
}

bool reads_role(wire::RoundAction action, RunRole role) {
  if (!reads_input(action)) return false;
  if (action == wire::ROUND_ACTION_START_AT_GOALS) return role == kGoalRole;
  return action != wire::ROUND_ACTION_SELECT_HARDEST || role == kOlderRole;
}

// A continuation reports the output of the depth's earlier steps in the retained roles.
KeyDigest get_read_digest(const wire::SearchState& state, const wire::RoundSummary& summary,
                          RunRole role) {
  return get_digest(summary.read_digests(),
                    is_continuation(state, state.step()) ? swap_retention(role) : role);
}

bool has_matrices(const wire::SearchState& state) {
  return RepresentationChoice::decode_id(state.representation_id()).kind ==
         RepresentationKind::kMatrices;
}

// Returns true if every execution of the history gives state.step the same records in `role`.
bool is_role_reproducible(const wire::SearchState& state, RunRole role, bool has_labels) {
  // The records of a conversion depend on how its keys were divided into runs.
  std::optional<std::uint64_t> conversion_age;
  for (const wire::StepSpan& span : state.step_spans()) {
    if (span.action() == wire::ROUND_ACTION_CONVERT && span.first_step() < state.step())
      conversion_age = state.step() - span.first_step();
    if (conversion_age && span.has_intervals_digest()) --*conversion_age;
  }
  if (is_continuation(state, state.step()) && !has_labels) {
    // An unfinished interval has passed on its accepted keys, which differ between executions, but
    // not the older depth of its seeds.
    if (has_matrices(state) ? role == kOlderRole || role == kRetainedOlderRole
                            : role == kPreviousRole)
      return false;
  }
  if (role == kRetainedPreviousRole || role == kRetainedOlderRole) role = swap_retention(role);
  if (role == kPreviousRole || role == kOlderRole)
    return !conversion_age || *conversion_age > (role == kPreviousRole ? 1 : 2);
  const bool starts_at_goals =
      find_step_span(state, state.step() - 1).action() == wire::ROUND_ACTION_START_AT_GOALS;
  return role == (starts_at_goals ? kCandidateRole : kGoalRole) && !conversion_age && !has_labels;
}

// Returns the digest of depth d - 1, or of its retained part. Seeds have it in a private role.
KeyDigest get_previous_digest(const SumList& digests, bool has_seeds,
                              RunRole role = kPreviousRole) {
  KeyDigest digest = get_digest(digests, role);
  if (has_seeds)
    digest += get_digest(digests, role == kPreviousRole ? kPrivateRole : kRetainedPrivateRole);
  return digest;
}

// Returns false if the step has found nothing left to do.
bool complete_depth(wire::SearchState& state, const wire::RoundSummary& summary,
                    const AttemptContext& context) {
  get_search_phase(state).apply_step_results(state, summary, *context.space);
  const auto get_counter = [&](Counter counter) { return get_sum(summary.counters(), counter); };
  if (get_counter(kExpandedRecordCounter) + get_counter(kPendingRecordCounter) == 0) return false;
  state.set_output_bytes_per_key(get_counter(kOutputByteCounter) /
                                 std::max<std::uint64_t>(get_frontier_size(state), 1));
  state.set_round_microseconds(get_counter(kElapsedMicrosecondCounter));
  state.set_work_nanoseconds(summary.work_nanoseconds());
  state.set_max_work_nanoseconds(
      std::max(state.depth() == 0 ? 0 : state.max_work_nanoseconds(), summary.work_nanoseconds()));
  state.set_depth(state.depth() + 1);
  state.set_phase_work(state.phase_work() + get_frontier_size(state));
  return true;
}

void schedule_trace_layer(wire::SearchState& state, const wire::RoundSummary& summary,
                          const AttemptContext& context) {
  if (!get_search_phase(state).retains_depths(state, context.puzzle)) return;
  const auto& layers = state.trace_layers();
  const std::uint64_t retained_depth = layers.empty() ? 0 : layers.rbegin()->depth();
  update_neighbor_count(state, summary);
  std::uint64_t interval =
      choose_trace_interval(state.neighbor_count(), get_frontier_size(state), context.node.tuning);
  // A goal behind a gate has several times as many neighbors as the sampled positions.
  constexpr std::uint64_t kMaxWeightedInterval = 2;
  if (state.representation_id() == kWeightedPositions.encode_id())
    interval = std::min(interval, kMaxWeightedInterval);
  if (state.retains_every_depth()) interval = 1;
  if (state.depth() <= retained_depth + interval) return;
  wire::TraceLayer& layer = *state.add_trace_layers();
  layer.set_step(state.step());
  layer.set_depth(state.depth() - 1);
  layer.set_representation_id(state.representation_id());
}

void schedule_snapshot(wire::SearchState& state, const wire::RoundSummary& summary) {
  const std::uint64_t report_count = std::max(summary.busy_microseconds_size(), 1);
  if (state.pending_checkpoint_step() != 0 &&
      get_sum(summary.counters(), kCopiedCheckpointCounter) == report_count) {
    record_probe("engine.checkpoint_confirmed");
    state.set_checkpoint_step(state.pending_checkpoint_step());
    if (get_sum(summary.counters(), kNodeCheckpointCounter) == report_count)
      state.set_node_checkpoint_step(state.checkpoint_step());
    state.clear_pending_checkpoint_step();
  }
  state.set_saves_snapshot(summary.requests_snapshot());
  state.set_keeps_third_copy(summary.keeps_third_copy());
  state.set_copies_to_nodes(summary.copies_to_nodes());
  if (summary.requests_checkpoint() || state.step() == state.postponed_checkpoint_step() ||
      (state.step() < state.frequent_checkpoint_end() && state.pending_checkpoint_step() == 0))
    request_checkpoint(state);
}

// Precondition: complete_depth has applied `summary`, and returned `has_next_depth`.
bool exceeds_position_limit(const wire::SearchState& state, const wire::RoundSummary& summary,
                            const stored::JobOptions& options, bool has_next_depth) {
  std::uint64_t last_depth = has_next_depth ? state.depth() - 1 : UINT64_MAX;
  if (!state.goal_key().empty()) last_depth = state.goal_depth();
  const std::optional<std::uint64_t> count =
      get_search_phase(state).count_limited_positions(state, last_depth);
  if (!count) return false;
  return count_phase_positions(state) > kMaxPositionCount ||
         add_position_counts(*count, summary.uncounted_position_count()) >
             get_position_limit(options.max_positions());
}

void apply_choice(wire::SearchState& state, const wire::RoundSummary& summary) {
  state.set_representation_id(summary.representation_id());
  // After a reversion, a replay or the trace can still need the plan of the matrices.
  if (summary.reversion_samples().empty())
    state.set_min_capacity_bytes(summary.min_capacity_bytes());
}

void record_expected_peak(wire::SearchState& state, const wire::RoundSummary& summary) {
  if (summary.peak_frontier_size() == 0) return;
  state.set_peak_frontier_size(summary.peak_frontier_size());
  if (summary.representation_id() != 0) return;
  record_probe("engine.defer_conversion");
  // The members offer their ranges in the next step, and move them in the one after it.
  state.set_deferred_choice_depth(state.depth() + 1);
}

void finish_conversion(wire::SearchState& state) {
  if (is_reversion(state)) {
    record_probe("engine.revert_to_positions");
    state.clear_table_load();
    state.clear_work_nanoseconds();
    state.clear_max_work_nanoseconds();
  }
  state.set_converted_depth(state.depth());
  state.set_action(wire::ROUND_ACTION_STEP);
}

// Returns true if the plan has begun another phase.
bool apply_bound_plan(wire::SearchState& state, const wire::RoundSummary& summary) {
  if (!summary.has_bound_plan()) return false;
  const wire::BoundPlan& plan = summary.bound_plan();
  *state.mutable_bound_progress() = plan.progress();
  state.set_lower_bound(std::max(state.lower_bound(), plan.lower_bound()));
  if (!plan.has_next_phase() || !state.goal_key().empty() || !state.pending_goal_key().empty())
    return false;
  begin_phase(state, plan.next_phase());
  state.set_min_capacity_bytes(plan.min_capacity_bytes());
  return true;
}

void finish_seeding(wire::SearchState& state, const wire::RoundSummary& summary) {
  if (state.action() == wire::ROUND_ACTION_START) {
    if (!state.phase().has_tables()) apply_choice(state, summary);
  } else if (state.representation_id() == kWeightedPositions.encode_id()) {
    state.clear_representation_id();  // The collected goals are single positions.
  }
  state.set_depth(0);
  state.set_action(wire::ROUND_ACTION_STEP);
}

void finish_step(wire::SearchState& state, const wire::RoundSummary& summary,
                 const AttemptContext& context) {
  const SearchPhase& phase = get_search_phase(state);
  const bool has_next_depth = complete_depth(state, summary, context);
  record_expected_peak(state, summary);
  if (exceeds_position_limit(state, summary, context.invite.options(), has_next_depth)) {
    state.set_action(wire::ROUND_ACTION_EXCEEDED_LIMIT);
  } else if (!has_next_depth || phase.has_reached_target(state)) {
    phase.end_phase(state);
  } else if (apply_bound_plan(state, summary)) {
    record_probe("engine.switch_to_bounded_search");
  } else if ((summary.representation_id() != 0 || !summary.reversion_samples().empty()) &&
             !needs_goal_depth(state) &&
             !phase.get_step_options(state, context.puzzle, *context.space).is_last_depth) {
    record_probe("engine.convert_representation");
    apply_choice(state, summary);
    state.set_action(wire::ROUND_ACTION_CONVERT);
  } else {
    schedule_trace_layer(state, summary, context);
  }
}

// The members then hand the search over. Precondition: none has run a lookahead in this round.
void interrupt_step(wire::SearchState& state, const wire::RoundSummary& summary,
                    const SearchTuning& tuning) {
  record_probe("engine.interrupt_step");
  merge_summary(*state.mutable_partial_results(), extract_step_results(summary));
  const wire::IntervalList& list = summary.unfinished_intervals();
  std::vector<PrefixInterval> intervals;
  intervals.reserve(list.firsts_size());
  for (int index = 0; index < list.firsts_size(); ++index)
    intervals.push_back({list.firsts(index), list.lasts().at(index)});
  record_continuation(state, intervals, tuning.max_continuation_bytes);
  state.set_suspension(wire::SUSPENSION_BARRIER);
}

void end_step(wire::SearchState& state, const wire::RoundSummary& summary,
              const AttemptContext& context) {
  if (summary.has_unfinished_intervals())
    return interrupt_step(state, summary, context.node.tuning);
  if (!state.has_partial_results()) return finish_step(state, summary, context);
  record_probe("engine.finish_continuation");
  wire::RoundSummary whole = summary;
  merge_summary(whole, state.partial_results());
  state.clear_partial_results();
  finish_step(state, whole, context);
}

// Returns the positions that the tables stand for in the choice of the width. A change of the width
// builds them again, so a search takes the width of its peak at once, and leaves them only far
// behind its peak.
std::uint64_t estimate_table_size(const wire::SearchState& state) {
  constexpr std::uint64_t kMaxTableLoadPerKey = 400;
  constexpr std::uint64_t kMinDeclineFactor = 8;
  // A position takes a quarter of this. The rest allows for the tables that a change builds.
  constexpr std::uint64_t kNanosecondsPerPosition = 300;
  const bool has_declined =
      kMinDeclineFactor * state.work_nanoseconds() < state.max_work_nanoseconds();
  if (!expects_tables(state)) return 0;
  if (has_declined)
    return std::min(state.table_load(), state.work_nanoseconds() / kNanosecondsPerPosition);
  return std::max(state.peak_frontier_size(),
                  std::min(state.table_load(), kMaxTableLoadPerKey * get_frontier_size(state)));
}

}  // namespace

std::uint64_t get_position_limit(std::uint64_t max_positions) {
  return max_positions == 0 ? kMaxPositionCount : std::min(max_positions, kMaxPositionCount);
}

wire::SearchState create_initial_state(const wire::Invite& invite) {
  wire::SearchState state;
  state.set_job_digest(compute_job_digest(invite));
  state.set_attempt_id(invite.attempt_id());
  if (invite.totals().has_analysis())
    *state.mutable_removal() = invite.totals().analysis().removals(0);
  begin_first_phase(state, invite.options());
  branch_history(state, invite.attempt_id());
  return state;
}

wire::SearchState create_replay_state(const wire::SearchState& state, std::uint64_t step) {
  const wire::StepSpan& span = find_step_span(state, step);
  wire::SearchState earlier;
  earlier.set_is_replay(true);
  earlier.set_step(step);
  earlier.set_depth(get_step_depth(state, step));
  earlier.set_action(span.action());
  // Another node could choose another first representation.
  const bool is_start = span.action() == wire::ROUND_ACTION_START;
  earlier.set_representation_id(
      find_step_span(state, is_start ? step + 1 : step).representation_id());
  *earlier.mutable_phase() = span.phase();
  *earlier.mutable_goal_key() = state.goal_key();
  earlier.set_goal_depth(state.goal_depth());
  // A conversion reads the representation of the step before it.
  if (span.action() == wire::ROUND_ACTION_CONVERT)
    *earlier.add_step_spans() = find_step_span(state, step - 1);
  *earlier.add_step_spans() = span;
  if (is_continuation(state, step + 1)) *earlier.add_step_spans() = find_step_span(state, step + 1);
  earlier.set_epoch(state.epoch());
  earlier.set_table_load(state.table_load());
  earlier.set_representation_kind(state.representation_kind());
  earlier.set_output_bytes_per_key(state.output_bytes_per_key());
  for (const wire::TraceLayer& layer :
       std::ranges::equal_range(state.trace_layers(), step, {}, &wire::TraceLayer::step)) {
    if (state.solution_keys().empty()) *earlier.add_trace_layers() = layer;
  }
  return earlier;
}

std::uint64_t get_input_representation_id(const wire::SearchState& state, std::uint64_t step) {
  const wire::StepSpan& span = find_step_span(state, step);
  return (span.action() == wire::ROUND_ACTION_CONVERT ? find_step_span(state, step - 1) : span)
      .representation_id();
}

SumList compute_output_digests(const wire::SearchState& state, const wire::RoundSummary& summary) {
  SumList next_digests = summary.written_digests();
  for (const RunRole role : kRunRoles) {
    if (!reads_role(state.action(), role)) continue;
    const KeyDigest read = get_read_digest(state, summary, role);
    if (state.action() == wire::ROUND_ACTION_START_AT_GOALS) {
      add_digest(next_digests, kCandidateRole, read);
    } else if (is_continuation(state, state.step())) {
      if (role < kRetainedOlderRole) add_digest(next_digests, role, read);
    } else if (const std::optional<RunRole> next_role = get_next_role(role);
               next_role && state.action() == wire::ROUND_ACTION_STEP) {
      add_digest(next_digests, *next_role, read);
    }
  }
  return next_digests;
}

SumList verify_step_input(const wire::SearchState& state, const SumList& expected_digests,
                          const wire::RoundSummary& summary) {
  for (const RunRole role : kRunRoles) {
    if (!reads_role(state.action(), role)) continue;
    compare_digests(state, role, get_read_digest(state, summary, role),
                    get_digest(expected_digests, role));
  }
  return compute_output_digests(state, summary);
}

void verify_restored_input(const wire::SearchState& state, const wire::RoundSummary& summary,
                           bool is_original, bool has_seeds) {
  const bool has_labels = RepresentationChoice::decode_id(state.representation_id()).kind ==
                          RepresentationKind::kLabels;
  for (const RunRole role : kRunRoles) {
    KeyDigest restored = get_digest(summary.read_digests(), role);
    compare_digests(state, role, restored, get_digest(summary.expected_digests(), role));
    if (!is_original && !is_role_reproducible(state, role, has_labels)) continue;
    KeyDigest expected = get_digest(state.expected_digests(), role);
    if (role == kPreviousRole) {
      restored = get_previous_digest(summary.read_digests(), has_seeds);
      expected = get_previous_digest(state.expected_digests(), state.has_seeds());
    } else if (role == kRetainedPreviousRole && !is_original) {
      restored = get_previous_digest(summary.read_digests(), has_matrices(state), role);
      expected = get_previous_digest(state.expected_digests(), has_matrices(state), role);
    } else if (role != kGoalRole && (has_seeds || state.has_seeds())) {
      continue;
    }
    // A payload of labels has the state IDs of the process that wrote it.
    if (!is_original && has_labels) {
      restored.checksum &= kRecordSizeChecksumMask;
      expected.checksum &= kRecordSizeChecksumMask;
    }
    compare_digests(state, role, restored, expected);
  }
}

void advance_state(wire::SearchState& state, const wire::RoundSummary& summary,
                   std::uint32_t next_width, const AttemptContext& context) {
  accumulate_statistics(state, summary);
  state.set_round(state.round() + 1);
  state.mutable_members()->MergeFrom(summary.added_members());
  if (!summary.solution_keys().empty()) *state.mutable_solution_keys() = summary.solution_keys();
  if (summary.has_optimal_solutions())
    *state.mutable_optimal_solutions() = summary.optimal_solutions();

  if (state.suspension() != wire::SUSPENSION_NONE || summary.requests_suspension()) {
    state.set_suspension(static_cast<wire::Suspension>(state.suspension() + 1));
    if (state.suspension() == wire::SUSPENSION_COMPLETE) return;
  }
  if (!summary.exceeds_position_limit() && !summary.has_representation_error())
    *state.mutable_expected_digests() = verify_step_input(state, state.expected_digests(), summary);
  state.set_step(state.step() + 1);
  state.clear_has_seeds();
  state.set_width(next_width);
  if (summary.share_size() > 0) state.set_share_size(summary.share_size());
  if (summary.round_cost_percent() > 0) state.set_round_cost_percent(summary.round_cost_percent());
  state.set_table_load(std::max(state.table_load(), summary.table_load()));

  if (summary.exceeds_position_limit()) {
    state.set_action(wire::ROUND_ACTION_EXCEEDED_LIMIT);
  } else if (summary.has_representation_error()) {
    *state.mutable_representation_error() = summary.representation_error();
    state.set_action(wire::ROUND_ACTION_UNREPRESENTABLE);
  } else if (state.action() == wire::ROUND_ACTION_PLAN) {
    apply_bound_plan(state, summary);
  } else if (state.action() == get_search_phase(state).get_seed_action()) {
    finish_seeding(state, summary);
  } else if (state.action() == wire::ROUND_ACTION_SELECT_HARDEST) {
    select_smallest_key(summary, *context.space, *state.mutable_hardest_key());
    state.set_action(wire::ROUND_ACTION_COMPLETE);
  } else if (state.action() == wire::ROUND_ACTION_STEP) {
    end_step(state, summary, context);
  } else {
    finish_conversion(state);
  }
  if (state.has_removal()) {
    if (!has_search_failed(state)) end_decided_removal(state);
    state.clear_goal_key();  // A goal ends a removal, which retains no depth for a trace.
  }
  record_step(state);
  schedule_snapshot(state, summary);
}

// Such a checkpoint would belong to no history after abandon_conversion.
void request_checkpoint(wire::SearchState& state) {
  if (state.action() == wire::ROUND_ACTION_CONVERT) return;
  state.set_saves_snapshot(true);
  state.set_pending_checkpoint_step(state.step());
  state.set_checkpoint_microseconds(get_sum(state.counters(), kElapsedMicrosecondCounter));
  if (state.copies_to_nodes())
    state.set_node_checkpoint_microseconds(state.checkpoint_microseconds());
}

void abandon_conversion(wire::SearchState& state, std::uint64_t branch_id) {
  record_probe("engine.abandon_conversion");
  state.set_representation_id(get_input_representation_id(state, state.step()));
  if (state.converted_depth() == 0) state.clear_min_capacity_bytes();
  state.set_action(wire::ROUND_ACTION_STEP);
  branch_history(state, branch_id);
  request_checkpoint(state);
}

bool expects_tables(const wire::SearchState& state) {
  if (state.representation_id() != 0)
    return state.table_load() > 0 || state.peak_frontier_size() > 0;
  return state.peak_frontier_size() > 0 && state.depth() <= state.deferred_choice_depth();
}

bool is_reversion(const wire::SearchState& state) {
  return state.action() == wire::ROUND_ACTION_CONVERT && state.representation_id() == 0;
}

RepresentationKind get_main_representation(const wire::SearchState& state) {
  return state.converted_depth() > 0
             ? RepresentationKind::kMatrices
             : RepresentationChoice::decode_id(state.representation_id()).kind;
}

bool is_search_ended(const wire::SearchState& state) {
  return state.action() == wire::ROUND_ACTION_COMPLETE || has_search_failed(state);
}

bool has_search_failed(const wire::SearchState& state) {
  return state.action() == wire::ROUND_ACTION_EXCEEDED_LIMIT ||
         state.action() == wire::ROUND_ACTION_UNREPRESENTABLE;
}

std::vector<NodeId> list_member_node_ids(const wire::SearchState& state) {
  std::vector<NodeId> node_ids;
  node_ids.reserve(state.members_size());
  for (const wire::MemberId& member : state.members()) node_ids.push_back(member.node_id());
  return node_ids;
}

std::uint64_t forecast_frontier_size(const wire::SearchState& state) {
  if (is_reversion(state)) return *state.depth_histogram().rbegin();
  constexpr std::uint64_t kMaxGrowth = 8;
  const std::uint64_t size = get_frontier_size(state);
  const std::uint64_t older_size = get_digest(state.expected_digests(), kOlderRole).count;
  const std::uint64_t growth = std::clamp<std::uint64_t>(size / (older_size + 1), 1, kMaxGrowth);
  const auto count_keys = [&](RunRole role) {
    return get_digest(state.expected_digests(), role).count;
  };
  // The goal positions are the first depth of the second search, so they must stay spread out.
  return estimate_table_size(state) +
         std::max(growth * std::max(growth * size, count_keys(kAcceptedRole)),
                  count_keys(state.depth() == 0 ? kCandidateRole : kGoalRole));
}

bool is_frontier_growing(const wire::SearchState& state) {
  return get_frontier_size(state) > get_digest(state.expected_digests(), kOlderRole).count;
}

std::uint64_t get_frontier_size(const wire::SearchState& state) {
  if (state.has_partial_results()) return get_digest(state.expected_digests(), kOlderRole).count;
  return get_previous_digest(state.expected_digests(), state.has_seeds()).count;
}

}  // namespace neroli
