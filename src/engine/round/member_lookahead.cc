// The work that a MemberTable does for later rounds, while it waits for the end of the current one.

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "engine/algorithm/search_state.h"
#include "engine/round/conversion_policy.h"
#include "engine/round/member_table.h"

namespace neroli {

// A task that builds tables takes several times as long as its load predicts, while the other
// threads wait. A search without limits that has converted probably visits almost all bands.
bool MemberTable::should_prepare_all_tables() const {
  constexpr std::size_t kMinThreadCount = 8;
  constexpr std::uint64_t kMaxLoadPerThread = 150'000;  // About half a second.
  const std::size_t thread_count = context_->node.memory.thread_count;
  const auto& options = context_->invite.options();
  return has_matrices() && table_loads_ && !state_.is_replay() && !is_single_task_round() &&
         static_cast<RepresentationKind>(state_.representation_kind()) ==
             RepresentationKind::kAuto &&
         state_.members_size() == 1 && thread_count >= kMinThreadCount &&
         get_table_load() <= kMaxLoadPerThread * thread_count && options.max_positions() == 0 &&
         !options.solution_only();
}

void MemberTable::plan_preparation_tasks(RoundPlan& plan) const {
  // The next round waits for the running tasks, which take a few milliseconds.
  constexpr std::uint64_t kTaskLoad = 500;
  for (IntervalSet& intervals : divide_intervals(
           *table_loads_,
           intersect_intervals(unprepared_intervals_,
                               list_owned_intervals(*partition_plan_.output_map, slot_)),
           1, kTaskLoad, kTaskLoad)) {
    plan.tasks.emplace_back(PreparationTask{std::move(intervals)});
  }
}

RoundPlan MemberTable::plan_preparation() const {
  if (state_.action() != wire::ROUND_ACTION_STEP ||
      partition_plan_.target_shares.size() != partition_plan_.output_width)
    return {};
  RoundPlan plan;
  plan_preparation_tasks(plan);
  plan.input = create_round_input();
  return plan;
}

void MemberTable::add_lookahead_result(RoundTask task, TaskResult result) {
  auto* const step = std::get_if<StepTask>(&task);
  if (step != nullptr && sealed_lookahead_) {
    record_probe("engine.sealed_lookahead");
    sealed_lookahead_->add_result(*step, result);
  } else if (step != nullptr) {
    lookahead_.add_step(std::move(step->intervals), std::move(result));
  } else if (std::holds_alternative<SourceTask>(task)) {
    sealed_lookahead_->set_sources(std::move(result.sources));
  } else {
    preparation_nanoseconds_ += result.summary.table_nanoseconds();
    unprepared_intervals_ =
        subtract_intervals(unprepared_intervals_, std::get<PreparationTask>(task).intervals);
  }
}

SumList MemberTable::discard_lookahead() {
  SumList counters = std::exchange(lookahead_, Lookahead()).get_counters();
  if (auto lookahead = std::exchange(sealed_lookahead_, std::nullopt))
    add_sums(counters, lookahead->get_results().summary.counters());
  return counters;
}

// A search on one member can be suspended before its next round, which would repeat the lookahead.
bool MemberTable::can_look_ahead() const {
  return state_.action() == wire::ROUND_ACTION_STEP && partition_plan_.output_width > 1 &&
         !is_choice_due(state_, *context_) && !is_reversion_due(state_, context_->node.tuning) &&
         !is_step_cached(state_, state_.step() + 1) && state_.suspension() == wire::SUSPENSION_NONE;
}

bool MemberTable::has_watermarks() const {
  return has_matrices() && !state_.is_replay() && can_look_ahead() &&
         get_frontier_size(state_) >= context_->node.tuning.min_lookahead_key_count *
                                          state_.thread_count() * partition_plan_.input_width;
}

std::shared_ptr<RoundInput> MemberTable::create_lookahead_input() const {
  std::shared_ptr<RoundInput> input = create_round_input();
  input->is_lookahead = true;
  ++input->depth;
  return input;
}

void MemberTable::plan_sealed_lookahead(RoundPlan& plan) {
  CHECK(slot_ < partition_plan_.input_width, "slot={} has just joined, and has no input map",
        slot_);
  // The next round waits for the running tasks, and each task reads the indices of all candidates.
  constexpr std::uint64_t kTasksPerLookaheadStep = 3;
  constexpr std::uint64_t kMaxTaskLoadRatio = 4;
  const NodeResources& node = context_->node;
  const std::vector<WeightedRuns> weighted_runs = weight_runs(runs_);
  const std::uint64_t load = compute_load(weighted_runs);
  const std::uint64_t task_count =
      kTasksPerLookaheadStep * node.tuning.lookahead_step_count * node.memory.thread_count;
  const std::uint64_t task_load =
      std::clamp<std::uint64_t>(load / task_count, 1, get_task_key_count() * kLoadPerKey);
  sealed_lookahead_.emplace(LoadProfile(weighted_runs, count_samples(load / task_load)),
                            SealedLookahead::Limits{.min_task_load = task_load / kMaxTaskLoadRatio,
                                                    .max_task_load = task_load,
                                                    .total_load = load});
  plan.input = create_lookahead_input();
  plan.tasks.emplace(plan.tasks.begin(),
                     SourceTask{list_owned_intervals(*partition_plan_.output_map, slot_),
                                partition_plan_.input_map});
}

std::optional<StepTask> MemberTable::take_sealed_task(const std::vector<bool>& sealed_slots) {
  if (!sealed_lookahead_ || !context_->node.run_store->is_mostly_free()) return std::nullopt;
  return sealed_lookahead_->take_task(runs_, sealed_slots);
}

RoundPlan MemberTable::plan_lookahead() {
  if (get_table_load() > 0) {
    // The first round after a replay has only just computed table_loads_. A lookahead without units
    // would be missing from the balancer's first report. See journal/faults-on-499-machines.md.
    if (state_.width() > context_->node.tuning.significant_share_divisor) update_units();
    RoundPlan plan = plan_preparation();
    // A member that has just joined does not know the input map, and therefore no sources.
    if (has_watermarks() && slot_ < partition_plan_.input_width) plan_sealed_lookahead(plan);
    return plan;
  }
  const NodeResources& node = context_->node;
  // Accepted keys prove that a next round exists. A completion task reads all late candidates of
  // its intervals, so they must fit in memory. They are about as large as this member's output.
  const std::uint64_t accepted_count = compute_load({{runs_[kAcceptedRole]}});
  if (accepted_count < node.tuning.min_lookahead_key_count * node.memory.thread_count ||
      !can_look_ahead() || !node.run_store->is_mostly_free() ||
      get_sum(report_.counters(), kOutputByteCounter) >
          node.memory.task_bytes * node.memory.thread_count * node.tuning.lookahead_step_count) {
    return {};
  }
  RoundPlan plan;
  plan.input = create_lookahead_input();
  lookahead_ = Lookahead(runs_[kCandidateRole].size());
  // The next round waits for the running steps, so they are small.
  const std::uint64_t step_load = compute_load(weight_runs(runs_)) /
                                  node.tuning.lookahead_step_count / node.memory.thread_count;
  add_step_tasks(plan, runs_, kept_intervals_,
                 std::clamp<std::uint64_t>(step_load, 1, get_task_key_count() * kLoadPerKey));
  return plan;
}

}  // namespace neroli
