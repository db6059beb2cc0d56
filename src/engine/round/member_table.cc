#include "engine/round/member_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "engine/algorithm/bound_planner.h"
#include "engine/algorithm/search_state.h"
#include "engine/algorithm/trace_interval.h"
#include "engine/balance/load_profile.h"
#include "engine/balance/range_offers.h"
#include "engine/log/seed_snapshot.h"
#include "engine/protocol/round_summary.h"
#include "engine/protocol/run_checksum.h"
#include "engine/protocol/search_history.h"
#include "engine/round/conversion_policy.h"
#include "engine/round/step_interruption.h"

namespace neroli {
namespace {

// No task reads the goal runs, so a missing one would otherwise go unnoticed.
void add_goal_digests(const RunTable& runs, wire::RoundSummary& report) {
  for (const auto& run : runs[kGoalRole]) {
    add_digest(*report.mutable_read_digests(), kGoalRole, run->get_digest());
  }
}

// Returns the bytes that a member sent in the round, before compression and without relayed bytes.
std::uint64_t estimate_bytes_per_member(const wire::RoundSummary& summary, std::uint32_t width,
                                        bool has_tables, const SearchTuning& tuning) {
  constexpr std::uint64_t kBytesPerSuccessor = 3;
  // These count several times: without a lookahead, every member waits while one relays. In a wide
  // round, that is less than the time of the markers that fewer stages add.
  const std::uint64_t matrix_key_bytes =
      (width > tuning.max_mesh_size ? 2 : 7) * kRecordBytesPerKey;
  return get_sum(summary.counters(), kSentSuccessorCounter) *
         (has_tables ? matrix_key_bytes : kBytesPerSuccessor) / width;
}

}  // namespace

MemberTable::MemberTable(std::shared_ptr<const AttemptContext> context, Slot slot,
                         wire::SearchState state, PartitionPlan partition_plan)
    : context_(std::move(context)),
      slot_(slot),
      state_(std::move(state)),
      partition_plan_(std::move(partition_plan)) {
  release_steppers();
}

void MemberTable::reset_table(wire::SearchState state, PartitionPlan partition_plan,
                              RunTable runs) {
  const TableIdentity earlier_tables = identify_tables();
  state_ = std::move(state);
  release_replaced_tables(earlier_tables);
  partition_plan_ = std::move(partition_plan);
  runs_ = std::move(runs);
  input_checksum_ = sum_run_checksums(sum_run_digests(runs_));
  admitted_runs_.clear();
}

bool MemberTable::has_matrices() const {
  return RepresentationChoice::decode_id(state_.representation_id()).kind ==
         RepresentationKind::kMatrices;
}

MemberTable::TableIdentity MemberTable::identify_tables() const {
  TableIdentity identity{state_.representation_id(), std::nullopt};
  if (state_.phase().has_tables()) identity.second = decode_bound_choice(state_.phase().tables());
  return identity;
}

void MemberTable::release_replaced_tables(const TableIdentity& earlier_tables) {
  if (identify_tables() == earlier_tables) return;
  release_steppers();
  table_loads_ = nullptr;
  unit_prefixes_ = nullptr;
  balancer_ = nullptr;
}

bool MemberTable::may_build_bound() const {
  return state_.action() == wire::ROUND_ACTION_PLAN ||
         (state_.phase().has_tables() && !steppers_->has_loaded_bound()) ||
         (state_.action() == wire::ROUND_ACTION_STEP && is_bound_probe_due(state_, *context_));
}

void MemberTable::plan_bound_tasks(RoundPlan& plan) const {
  if (!may_build_bound()) return;
  const std::size_t thread_count = context_->node.memory.thread_count;
  const bool plans_phase =
      state_.action() == wire::ROUND_ACTION_PLAN || !state_.phase().has_tables();
  if (plans_phase && slot_ == 0) {
    plan.tasks.assign(thread_count, PlanTask{std::make_shared<wire::SearchState>(state_),
                                             std::make_shared<SharedWork>()});
  } else if (state_.phase().has_tables()) {
    plan.tasks.assign(thread_count, BoundTask{});
  }
}

void MemberTable::release_steppers() {
  const NodeResources& node = context_->node;
  steppers_ = std::make_shared<StepperPool>(node.steppers, context_->prepared,
                                            state_.representation_id(), node.memory);
}

std::uint64_t MemberTable::get_task_key_count() const {
  const NodeResources& node = context_->node;
  const std::uint64_t key_count =
      compute_total_load(state_.expected_digests()) / kLoadPerKey / partition_plan_.input_width;
  return plan_task_key_count(node.memory, key_count, state_.output_bytes_per_key(), node.tuning);
}

// Unlike a step's output, that of a task that only passes runs on is no larger than its input.
std::uint64_t MemberTable::get_transfer_key_count() const {
  return context_->node.memory.task_buffer_bytes / (2 * sizeof(KeyWord)) /
         context_->space->get_key_word_count();
}

// A key's worth of packed matrices takes longer than a key of the other representations. In a thin
// depth, each matrix has few keys, and its visit takes most of the time.
std::uint64_t MemberTable::get_min_task_key_count() const {
  constexpr std::uint64_t kMatrixKeyCost = 5;
  constexpr std::uint64_t kMatrixVisitCost = 200;
  const std::uint64_t key_count = context_->node.tuning.min_task_key_count;
  if (!has_matrices()) return key_count;
  const std::uint64_t keys_per_record =
      compute_total_load(state_.expected_digests()) / kLoadPerKey / (expanded_record_count_ + 1);
  return 1 + (key_count / (kMatrixKeyCost + (kMatrixVisitCost / (keys_per_record + 1))));
}

bool MemberTable::is_single_task_round() const {
  const std::uint64_t max_key_count = std::min(2 * get_min_task_key_count(), get_task_key_count());
  const bool is_step =
      state_.action() == wire::ROUND_ACTION_STEP || state_.action() == wire::ROUND_ACTION_START;
  return is_step && !may_build_bound() && !state_.saves_snapshot() && !state_.is_replay() &&
         state_.suspension() == wire::SUSPENSION_NONE && partition_plan_.grid.get_width() == 1 &&
         partition_plan_.target_shares.size() == 1 &&
         compute_total_load(state_.expected_digests()) <= max_key_count * kLoadPerKey;
}

bool MemberTable::has_large_input() const {
  constexpr std::size_t kMaxRunCount = 8192;
  std::size_t run_count = 0;
  for (const RunList& runs : runs_) run_count += runs.size();
  return run_count > kMaxRunCount ||
         compute_load(weight_runs(runs_)) >
             16 * kLoadPerKey * context_->node.tuning.max_task_key_count;
}

bool MemberTable::is_short_round() const {
  constexpr std::uint64_t kMaxSuccessorWordCount = 8 << 20;
  const PositionSpace& space = *context_->space;
  const std::uint64_t key_count = get_digest(state_.expected_digests(), kAcceptedRole).count +
                                  get_digest(state_.expected_digests(), kCandidateRole).count;
  return state_.representation_id() == 0 && !may_build_bound() &&
         key_count <=
             kMaxSuccessorWordCount / (space.get_max_move_count() + 1) / space.get_key_word_count();
}

std::shared_ptr<RoundInput> MemberTable::create_round_input() const {
  auto input = std::make_shared<RoundInput>();
  input->context = context_;
  input->steppers = steppers_;
  input->slot = slot_;
  input->depth = state_.depth();
  input->representation_id = state_.representation_id();
  input->output_map = partition_plan_.output_map;
  input->caches_output = cached_results_.has_value();
  input->keeps_sent_runs.fill(input->caches_output);
  input->keeps_sent_runs[kPreviousRole] |= cuts_step();
  // Gap-coded keys do not compress.
  input->compresses_routed_runs = state_.table_load() > 0 && context_->node.shrinks_sent_records;
  const SearchPhase& phase = get_search_phase(state_);
  input->step_options = phase.get_step_options(state_, context_->puzzle, *context_->space);
  if (state_.is_replay()) return input;
  input->unit_prefixes = unit_prefixes_;
  input->samples_neighbors =
      phase.retains_depths(state_, context_->puzzle) && is_sampling_round(state_);
  const std::uint64_t max_positions = context_->invite.options().max_positions();
  if (max_positions == 0 || is_reversion(state_)) return input;
  if (const auto count = phase.count_limited_positions(state_, state_.depth())) {
    // A step that ends early does not verify its input, which a fault can have enlarged. The end of
    // the step applies the exact limit.
    input->position_limit = std::make_shared<PositionLimit>(
        2 * get_position_limit(max_positions), *count, context_->space->get_key_word_count(),
        context_->node.memory_accountant);
  }
  return input;
}

RoundPlan MemberTable::plan_round() {
  RoundPlan plan;
  update_units();
  plan.input = create_round_input();
  report_.Clear();
  load_ = exchanged_checksum_ = 0;
  if (state_.suspension() == wire::SUSPENSION_BARRIER) return plan;
  RunTable runs = std::exchange(runs_, {});
  plan_entries(plan, runs);
  plan_bound_tasks(plan);
  // The last step of a phase can have looked ahead.
  if (state_.action() != wire::ROUND_ACTION_STEP)
    add_sum(*report_.mutable_counters(), kExpandedCounter,
            get_sum(discard_lookahead(), kExpandedCounter));
  const std::vector<PrefixInterval> intervals =
      list_owned_intervals(*partition_plan_.input_map, slot_);
  kept_intervals_ =
      intersect_intervals(intervals, list_owned_intervals(*partition_plan_.output_map, slot_));
  if (state_.representation_id() != 0 && !table_loads_ && !state_.is_replay())
    plan.tasks.emplace_back(TableLoadTask{});
  if (state_.action() == wire::ROUND_ACTION_STEP) {
    plan_step(plan, runs, intervals);
    plan.has_watermarks = has_watermarks();
    plan.keeps_members = state_.suspension() == wire::SUSPENSION_NONE &&
                         partition_plan_.drain_round_count != 1 &&
                         partition_plan_.grid.get_width() <= partition_plan_.target_shares.size();
    // The round's time says nothing about the speed.
    if (may_build_bound() || state_.has_seeds() || state_.has_partial_results()) load_ = 0;
  } else if (state_.action() == wire::ROUND_ACTION_START_AT_GOALS) {
    add_goal_digests(runs, report_);
    plan_migration(plan, runs[kGoalRole], kCandidateRole,
                   subtract_intervals(intervals, kept_intervals_));
  } else if (state_.action() == wire::ROUND_ACTION_SELECT_HARDEST) {
    for (const auto& run : runs[kOlderRole]) plan.tasks.emplace_back(SelectionTask{run});
  } else if (state_.action() == wire::ROUND_ACTION_START) {
    if (partition_plan_.input_map->owners.front() == slot_) {
      const auto kind = state_.phase().has_tables()
                            ? RepresentationKind::kPositions
                            : static_cast<RepresentationKind>(state_.representation_kind());
      plan.tasks.emplace_back(StartTask{kind, get_machine_count(), state_.is_replay()});
    }
  } else if (state_.action() == wire::ROUND_ACTION_CONVERT) {
    plan_conversion(plan, runs);
  }
  return plan;
}

void MemberTable::update_units() {
  if (get_table_load() == 0 || state_.members_size() <= 1) return;
  const std::size_t unit_count = choose_unit_count(state_.members_size());
  if (unit_prefixes_ && unit_count == unit_count_) return;
  unit_count_ = unit_count;
  unit_prefixes_ =
      std::make_shared<std::vector<KeyWord>>(list_unit_prefixes(*table_loads_, unit_count));
  if (slot_ == 0) balancer_ = std::make_shared<UnitBalancer>(*table_loads_, unit_count);
}

std::size_t MemberTable::get_machine_count() const {
  return state_.share_size() > 0 ? state_.share_size() : context_->node.node_count;
}

void MemberTable::plan_choice(RoundPlan& plan, const RunTable& runs) const {
  if (slot_ == 0 && is_choice_due(state_, *context_)) {
    plan.tasks.emplace_back(
        ChoiceTask{std::make_shared<wire::SearchState>(state_), get_machine_count(),
                   choose_unit_count(state_.members_size()), partition_plan_.target_shares});
  }
  if (!is_reversion_due(state_, context_->node.tuning)) return;
  // Every member receives all samples.
  const std::uint64_t sample_count = 256 + (8 * partition_plan_.input_width);
  plan.tasks.emplace_back(
      SampleTask{runs[kPreviousRole], 1 + (*state_.depth_histogram().rbegin() / sample_count)});
}

void MemberTable::plan_conversion(RoundPlan& plan, const RunTable& runs) {
  kept_intervals_ = list_owned_intervals(*partition_plan_.output_map, slot_);
  if (!is_reversion(state_)) return add_conversion_tasks(runs, context_->node.memory, plan.tasks);
  for (const RunRole role : kRunRoles) {
    for (const auto& run : runs[role]) {
      if (role == kCandidateRole) {
        add_digest(*report_.mutable_read_digests(), role, run->get_digest());
      } else {
        CHECK(role == kOlderRole || role == kPreviousRole, "a reversion has a run in role={}",
              static_cast<int>(role));
        plan.tasks.emplace_back(
            ReversionTask{role, run, get_input_representation_id(state_, state_.step())});
      }
    }
  }
}

void MemberTable::plan_step(RoundPlan& plan, RunTable& runs,
                            const std::vector<PrefixInterval>& intervals) {
  plan_choice(plan, runs);
  if (balancer_ && balancer_->is_plan_due(partition_plan_))
    plan.tasks.emplace_back(BalanceTask{balancer_, partition_plan_});
  add_goal_digests(runs, report_);

  pass_runs_on(plan, runs, subtract_intervals(intervals, kept_intervals_));
  load_ = compute_load(weight_runs(runs));
  const StepResults results = take_finished_results();
  route_results(plan, results);
  if (cuts_step()) plan_cut(plan, runs, results);
  const IntervalSet open_intervals =
      subtract_intervals(plan_step_intervals(plan, runs, intervals), results.intervals);
  Lookahead lookahead = std::exchange(lookahead_, Lookahead());
  add_sums(*report_.mutable_counters(), lookahead.get_counters());
  // A task of matrices reads a slice of hundreds of candidate runs, so fewer tasks are faster.
  // Large ones would delay the routed runs for other members, and load too much of a spilled input.
  constexpr std::uint64_t kLargeTaskFactor = 3;
  const bool has_large_tasks = has_matrices() && partition_plan_.grid.get_width() == 1 &&
                               context_->node.run_store->is_mostly_free();
  std::uint64_t max_load =
      get_task_key_count() * kLoadPerKey * (has_large_tasks ? kLargeTaskFactor : 1);
  if (context_->node.run_store->has_spilled_runs())
    max_load = plan_spilled_task_load(runs, state_, max_load, context_->node.memory);
  // The first step of matrices mostly builds tables, whose cost the load does not predict.
  constexpr std::uint64_t kFirstTasksPerThread = 16;
  const std::size_t thread_count = context_->node.memory.thread_count;
  if (has_matrices() && expanded_record_count_ == 0 && !state_.is_replay() && thread_count > 1) {
    max_load = std::min(max_load, std::max(load_ / thread_count / kFirstTasksPerThread,
                                           get_min_task_key_count() * kLoadPerKey));
  }
  // A running task holds both its input and its output, so all of them get a small part of a depth.
  if (has_matrices()) {
    constexpr std::uint64_t kTasksPerThread = 12;
    const std::uint64_t min_key_count =
        std::max(get_task_key_count() / 16, get_min_task_key_count());
    max_load = std::min(max_load,
                        std::max(compute_load(weight_runs(runs)) / thread_count / kTasksPerThread,
                                 min_key_count * kLoadPerKey));
  }
  if (should_prepare_all_tables()) {
    plan_preparation_tasks(plan);
    unprepared_intervals_.clear();
  }
  add_step_tasks(plan, runs, subtract_intervals(open_intervals, lookahead.list_intervals()),
                 max_load);
  for (CompletionTask& task : std::move(lookahead).create_completion_tasks(runs)) {
    plan.tasks.emplace_back(std::move(task));
  }
}

void MemberTable::pass_runs_on(RoundPlan& plan, RunTable& runs, const IntervalSet& lost_intervals) {
  if (!is_continuation(state_, state_.step())) {
    for (const RunRole role : kRunRoles) {
      if (const std::optional<RunRole> next_role = get_next_role(role))
        plan_migration(plan, runs[role], *next_role, lost_intervals);
    }
    return;
  }
  record_probe(state_.is_replay() ? "engine.replay_continuation" : "engine.continue_step");
  plan_migration(plan, runs[kGoalRole], kGoalRole, lost_intervals);
  const RunTable earlier_output = restore_retained_runs(runs);
  for (const RunRole role : kStepInputRoles) {
    for (const auto& run : earlier_output[role])
      add_digest(*report_.mutable_read_digests(), swap_retention(role), run->get_digest());
    plan_migration(plan, earlier_output[role], role, lost_intervals, get_transfer_key_count());
  }
}

// A task would accept its successors in a finished interval, where it has no depths to compare.
IntervalSet MemberTable::plan_step_intervals(RoundPlan& plan, const RunTable& runs,
                                             IntervalSet intervals) const {
  if (is_continuation(state_, state_.step()))
    intervals = intersect_intervals(intervals, list_continued_intervals(state_, state_.step()));
  if (!is_continuation(state_, state_.step() + 1)) return intervals;
  record_probe("engine.replay_interrupted_step");
  const IntervalSet unfinished_intervals =
      intersect_intervals(intervals, list_continued_intervals(state_, state_.step() + 1));
  add_retention_tasks(runs, unfinished_intervals, get_transfer_key_count(), plan.tasks);
  return subtract_intervals(intervals, unfinished_intervals);
}

void MemberTable::interrupt_step(RoundPlan& plan, std::size_t first_index) {
  for (const PrefixInterval& interval :
       replace_step_tasks(first_index, get_transfer_key_count(), plan.tasks)) {
    report_.mutable_unfinished_intervals()->add_firsts(interval.first);
    report_.mutable_unfinished_intervals()->add_lasts(interval.last);
    load_ = 0;  // The round's time says nothing about the speed.
  }
}

StepResults MemberTable::take_finished_results() {
  StepResults results = std::exchange(cached_results_, std::nullopt).value_or(StepResults());
  if (auto lookahead = std::exchange(sealed_lookahead_, std::nullopt))
    return std::move(lookahead->get_results());
  if (results.intervals.empty()) return {};
  record_probe("engine.reuse_cached_tasks");
  load_ = 0;  // The round's time says nothing about the speed.
  return results;
}

bool MemberTable::cuts_step() const {
  return state_.action() == wire::ROUND_ACTION_STEP && has_matrices() &&
         state_.members_size() > 1 && !state_.is_replay() && !state_.has_partial_results() &&
         !is_step_cached(state_, state_.step()) &&
         get_frontier_size(state_) / partition_plan_.input_width >=
             context_->node.tuning.min_cut_key_count;
}

void MemberTable::plan_cut(RoundPlan& plan, const RunTable& runs,
                           const StepResults& results) const {
  // Each snapshot copies the list of all runs.
  constexpr std::uint64_t kMaxSnapshotCount = 16;
  std::uint64_t key_count = 0;
  for (const RunRole role : kStepInputRoles) key_count += compute_load({{runs[role]}});
  plan.cut.emplace(
      LogEntry{create_entry_header(wire::ENTRY_KIND_SNAPSHOT), {runs}},
      std::max(key_count / kMaxSnapshotCount, context_->node.tuning.min_cut_key_count));
  plan.cut->add_results(results);
  // The cache lacks the results of a lookahead.
  if (plan.input->caches_output) plan.cut->separate_results();
}

void MemberTable::route_results(RoundPlan& plan, const StepResults& results) {
  if (results.intervals.empty()) return;
  merge_summary(report_, results.summary);
  admitted_runs_ = results.output[kPreviousRole];
  const IntervalSet foreign_intervals =
      subtract_intervals(IntervalSet(1), list_owned_intervals(*partition_plan_.output_map, slot_));
  for (const RunRole role : kRunRoles)
    plan_migration(plan, results.output[role], role, foreign_intervals, get_transfer_key_count());
}

void MemberTable::add_step_tasks(RoundPlan& plan, const RunTable& runs,
                                 const std::vector<PrefixInterval>& intervals,
                                 std::uint64_t max_load) const {
  if (intervals.empty()) return;
  const NodeResources& node = context_->node;
  std::vector<WeightedRuns> weighted_runs = weight_runs(runs);
  const std::uint64_t key_load = compute_load(weighted_runs);
  std::vector<std::vector<PrefixInterval>> interval_lists{intervals};
  if (!is_single_task_round() && (node.memory.thread_count > 1 || key_load > max_load)) {
    // The visit of a matrix takes several microseconds, however few positions it has.
    constexpr std::uint64_t kMatrixVisitLoad = 256;
    const bool counts_visits = has_matrices() && node.memory.thread_count > 1;
    if (counts_visits) weighted_runs.push_back({runs[kPreviousRole], kMatrixVisitLoad, true});
    const std::uint64_t load = compute_load(weighted_runs);
    const std::uint64_t min_load =
        get_min_task_key_count() * kLoadPerKey * (load + 1) / (key_load + 1);
    std::uint64_t part_count = load / max_load + 6 * node.memory.thread_count;
    // All threads wait for the samples, and a round of matrices is short.
    if (counts_visits) part_count = std::min(part_count, load / min_load) / 4;
    interval_lists = divide_intervals(LoadProfile(weighted_runs, count_samples(part_count)),
                                      intervals, node.memory.thread_count, min_load, max_load);
  }
  for (StepTask& task : create_step_tasks(runs, std::move(interval_lists))) {
    plan.tasks.emplace_back(std::move(task));
  }
}

void MemberTable::plan_migration(RoundPlan& plan, const RunList& runs, RunRole next_role,
                                 std::span<const PrefixInterval> lost_intervals,
                                 std::uint64_t min_key_count) {
  const std::uint64_t max_key_count = std::max(min_key_count, get_task_key_count() / 2);
  std::uint64_t key_count = max_key_count;
  for (const auto& run : runs) {
    if (!have_overlap({&run->get_bounds(), 1}, lost_intervals)) {
      runs_[next_role].push_back(run);
      continue;
    }
    if (key_count >= max_key_count) {
      plan.tasks.emplace_back(MigrationTask{next_role, {}});
      key_count = 0;
    }
    std::get<MigrationTask>(plan.tasks.back()).runs.push_back(run);
    key_count += run->get_digest().count;
  }
}

wire::EntryHeader MemberTable::create_entry_header(wire::EntryKind kind) const {
  wire::EntryHeader header =
      neroli::create_entry_header(kind, state_, context_->invite.attempt_id(), slot_,
                                  list_owned_intervals(*partition_plan_.input_map, slot_));
  if (kind == wire::ENTRY_KIND_SNAPSHOT && !is_search_ended(state_))
    header.set_content_checksum(input_checksum_);
  return header;
}

std::optional<LogEntry> MemberTable::create_snapshot() const {
  if (has_search_failed(state_)) return std::nullopt;
  LogEntry snapshot{create_entry_header(wire::ENTRY_KIND_SNAPSHOT)};
  snapshot.header.set_has_seeds(state_.has_seeds() || (state_.is_replay() && has_matrices()));
  if (!is_search_ended(state_)) snapshot.content.runs = runs_;
  return snapshot;
}

void MemberTable::plan_entries(RoundPlan& plan, const RunTable& runs) const {
  const auto& layers = state_.trace_layers();
  if (!layers.empty() && layers.rbegin()->step() == state_.step() &&
      slot_ < partition_plan_.input_width) {
    plan.trace_entry = {create_entry_header(wire::ENTRY_KIND_TRACE)};
    plan.trace_entry->content.runs[kPreviousRole] = list_previous_runs(state_, runs);
  }
  if (partition_plan_.grid.get_width() == 1 && !state_.is_replay()) return;
  wire::EntryHeader& header =
      plan.output_header.emplace(create_entry_header(wire::ENTRY_KIND_OUTPUT));
  *header.mutable_kept() =
      encode_intervals(list_owned_intervals(*partition_plan_.output_map, slot_));
  header.set_load(compute_load(weight_runs(runs)));
  header.set_total_load(compute_total_load(state_.expected_digests()));
}

void MemberTable::add_run(RoutedRunTag /*tag*/, RunRole role, std::shared_ptr<StoredRun> run) {
  exchanged_checksum_ += compute_run_checksum(role, run->get_digest());
  runs_[role].push_back(std::move(run));
}

void MemberTable::add_result(TaskResult& result) {
  if (result.tag != kNextRoundTag) return;  // A copied log entry is no part of the step.
  for (const auto& [destination, checksum] : result.routed_checksums)
    exchanged_checksum_ -= checksum;
  for (const RunRole role : kRunRoles) {
    for (auto& run : result.local_runs[role]) runs_[role].push_back(std::move(run));
  }
  admitted_runs_.insert(admitted_runs_.end(), result.admitted_runs.begin(),
                        result.admitted_runs.end());
  if (result.table_loads) table_loads_ = std::move(result.table_loads);
  merge_summary(report_, result.summary);
}

void MemberTable::complete_report(Duration busy_time, Duration lookahead_time,
                                  SpeedEstimate& speed) {
  const std::size_t thread_count = context_->node.memory.thread_count;
  speed.set_representation(state_.representation_id());
  measure_speed((busy_time + lookahead_time) * thread_count, speed);
  add_sum(*report_.mutable_counters(), kLookaheadMicrosecondCounter,
          lookahead_time / std::chrono::microseconds(1));
  report_.add_busy_microseconds(busy_time / std::chrono::microseconds(1));
  report_.add_expanded_counts(get_sum(report_.counters(), kExpandedCounter));
  report_.add_thread_speeds(speed.get_speed());
  report_.add_thread_counts(thread_count);
  // A lookahead cannot know this yet, so all tasks report their units.
  if (!is_unit_report_due(state_)) {
    report_.clear_unit_prefixes();
    report_.clear_unit_microseconds();
    report_.clear_unit_record_bytes();
    report_.clear_unit_candidate_bytes();
    report_.clear_unit_neighbors();
  }
  const bool is_alone =
      partition_plan_.grid.get_width() == 1 && partition_plan_.target_shares.size() == 1;
  const bool has_forecast =
      state_.action() != wire::ROUND_ACTION_SELECT_HARDEST &&
      state_.action() != wire::ROUND_ACTION_START_AT_GOALS && !is_reversion(state_) &&
      state_.suspension() != wire::SUSPENSION_BARRIER && !state_.has_partial_results();
  if (has_forecast && !is_alone && get_table_load() == 0) add_offers();
}

void MemberTable::measure_speed(Duration thread_time, SpeedEstimate& speed) {
  const NodeResources& node = context_->node;
  if (get_table_load() == 0)
    return speed.add_round(load_, thread_time, node.memory.thread_count, node.tuning);
  constexpr std::uint64_t kNanosecondsPerLoad = 8;
  // With less work than this many of the smallest tasks, a member's time goes mostly to messages.
  constexpr std::uint64_t kMinTaskCount = 50;
  // A member receives about as many candidates as it sends.
  const std::uint64_t traffic_nanoseconds = 2 * kNanosecondsPerByte * kRecordBytesPerKey *
                                            get_sum(report_.counters(), kSentSuccessorCounter);
  const std::uint64_t load = (report_.work_nanoseconds() + report_.table_nanoseconds() +
                              traffic_nanoseconds + std::exchange(preparation_nanoseconds_, 0)) /
                             kNanosecondsPerLoad;
  const bool is_small =
      load < kMinTaskCount * node.tuning.min_task_key_count * node.memory.thread_count;
  speed.add_round(load_ == 0 ? 0 : load, thread_time, node.memory.thread_count, node.tuning,
                  is_small);
}

void MemberTable::add_offers() {
  const SearchTuning& tuning = context_->node.tuning;
  const auto count_keys = [&](RunRole role) {
    return std::max(static_cast<double>(get_digest(state_.expected_digests(), role).count), 1.0);
  };
  const double growth = std::clamp(count_keys(kPreviousRole) / count_keys(kOlderRole), 0.5, 2.0);
  const std::size_t segment_count = partition_plan_.target_shares.size() *
                                    tuning.segments_per_member / partition_plan_.input_width;
  const std::size_t sample_count = count_samples(segment_count);
  const double key_count = (count_keys(kPreviousRole) + count_keys(kAcceptedRole)) / 2;
  // The last depths before the second search cost little beside its first one.
  constexpr double kMinGoalsPerKey = 16;
  const bool balances_goals = count_keys(kGoalRole) > kMinGoalsPerKey * key_count;
  const auto offer_by_forecast = [&](const LoadForecast& forecast, double whole_count) {
    offer_ranges(partition_plan_, slot_, kept_intervals_, forecast, whole_count, tuning, report_);
  };
  if (balances_goals) {
    offer_by_forecast(LoadForecast(runs_[kGoalRole], sample_count), count_keys(kGoalRole));
  } else {
    offer_by_forecast(LoadForecast(runs_, admitted_runs_, growth, sample_count), key_count);
  }
}

void MemberTable::verify_held_runs() {
  input_checksum_ = sum_run_checksums(sum_run_digests(runs_));
  verify_run_checksum(
      "the runs that a member holds", state_.step(), input_checksum_,
      sum_run_checksums(compute_output_digests(state_, report_)) + exchanged_checksum_);
}

void MemberTable::end_round(const wire::RoundSummary& summary) {
  // A barrier keeps its input, and a step that exceeds a limit ends the search.
  if (state_.suspension() != wire::SUSPENSION_BARRIER && !summary.exceeds_position_limit() &&
      !summary.has_representation_error())
    verify_held_runs();
  const TableIdentity earlier_tables = identify_tables();
  if (balancer_ && !state_.has_partial_results()) balancer_->add_summary(state_.depth(), summary);
  advance_state(state_, summary, partition_plan_.output_width, *context_);
  if (state_.suspension() == wire::SUSPENSION_COMPLETE) return;
  release_replaced_tables(earlier_tables);
  if (!reads_input(state_.action())) {
    runs_ = {};
    input_checksum_ = 0;
  }
  if (summary.written_digests_size() > 0) {
    expanded_record_count_ = get_sum(summary.counters(), kExpandedRecordCounter);
    state_.set_bytes_per_member(estimate_bytes_per_member(
        summary, partition_plan_.input_width, state_.table_load() > 0, context_->node.tuning));
  }
  const PartitionPlanInput input{.frontier_size = forecast_frontier_size(state_),
                                 .bytes_per_member = state_.bytes_per_member(),
                                 .member_count = static_cast<std::size_t>(state_.members_size()),
                                 .node_count = context_->node.node_count,
                                 .thread_count = state_.thread_count(),
                                 .round_cost_percent = state_.round_cost_percent(),
                                 .is_growing = is_frontier_growing(state_),
                                 .has_tables = expects_tables(state_),
                                 .is_reversion = is_reversion(state_),
                                 .work_nanoseconds = state_.work_nanoseconds()};
  partition_plan_ = advance_partition_plan(partition_plan_, summary, input, context_->node.tuning);
  // A narrowing search has left most tables for good.
  if (state_.table_load() > 0 && partition_plan_.output_width < partition_plan_.input_width)
    unprepared_intervals_.clear();
  draining_slots_ = {summary.draining_slots().begin(), summary.draining_slots().end()};
  if (!is_search_ended(state_)) {
    slot_ = remove_drained_members(summary, input, context_->node.tuning, slot_, state_,
                                   partition_plan_, draining_slots_);
  }
  report_.Clear();
  admitted_runs_.clear();
}

}  // namespace neroli
