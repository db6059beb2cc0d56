// How a JobDriver continues the earlier searches and drivers of its job, and gets from the end of
// its search to the next removal of an analysis.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "design/analysis/piece_removal.h"
#include "engine/algorithm/search_outcome.h"
#include "engine/algorithm/search_state.h"
#include "engine/driver/job_driver.h"
#include "engine/log/copy_placement.h"
#include "engine/protocol/job_totals.h"
#include "jobs/outcome_codec.h"

namespace neroli {
namespace {

// A merge detects the position limit among the successors of a few positions.
constexpr std::uint64_t kRemovalMergeThresholdBytes = 4 << 20;

JobEnd create_analysis_end(SearchOutcome outcome, const PieceRemovals& removals,
                           Duration search_time, const wire::JobTotals& totals) {
  outcome.analysis->removable_pieces = removals.removable_labels;
  std::ranges::sort(outcome.analysis->removable_pieces);
  if (removals.untested_pieces.empty()) return outcome;
  wire::AnalysisProgress progress;
  *progress.mutable_outcome() = encode_outcome(outcome);
  progress.set_own_search_microseconds(search_time / std::chrono::microseconds(1));
  progress.set_start_microseconds(totals.search_microseconds());
  for (const UntestedPiece& piece : removals.untested_pieces) {
    wire::Removal& removal = *progress.add_removals();
    removal.set_label(piece.label);
    removal.set_keeps_solution(piece.keeps_solution);
    if (outcome.result.optimal_moves) removal.set_optimal_moves(*outcome.result.optimal_moves);
  }
  return progress;
}

}  // namespace

void JobDriver::begin_removals(SearchOutcome outcome) {
  const auto searched = std::make_shared<SearchOutcome>(std::move(outcome));
  const auto removals = std::make_shared<std::optional<PieceRemovals>>();
  // The attempt can end its tasks before the driver ends, such as after the loss of a member.
  attempt_->removal_stopper = std::make_unique<TaskStopper>(node_.get_resources().shutdown_token);
  environment_.compute_executor->submit_short_work(
      [searched, removals, context = attempt_->member->get_context(),
       stop_token = attempt_->removal_stopper->get_token(),
       task_time = search_time_.get_task_time(), &clock = *environment_.clock] {
        task_time->run_task(clock, [&] {
          try {
            *removals = test_small_removals(
                context->puzzle, searched->result,
                {.max_positions = context->node.tuning.max_local_removal_positions,
                 .memory_accountant = context->node.memory_accountant,
                 .stop_token = stop_token,
                 .merge_threshold_bytes = kRemovalMergeThresholdBytes});
          } catch (const TaskStoppedError&) {
            removals->reset();
          }
        });
      },
      bind_to_attempt([this, searched, removals] {
        if (!*removals) return;
        end_job(create_analysis_end(std::move(*searched), **removals,
                                    get_reported_search_time(state_), get_job_totals_()));
      }));
}

void JobDriver::complete_removal() {
  wire::AnalysisProgress progress = *analysis_;
  stored::Outcome& outcome = *progress.mutable_outcome();
  if (state_.is_removable()) {
    auto& labels = *outcome.mutable_analysis()->mutable_removable_pieces();
    *labels.Add() = progress.removals(0).label();
    std::ranges::sort(labels);
  }
  stored::Statistics& statistics = *outcome.mutable_statistics();
  statistics.set_recoveries(statistics.recoveries() + get_sum(state_.counters(), kRecoveryCounter));
  statistics.set_peak_node_memory_bytes(
      std::max(statistics.peak_node_memory_bytes(), state_.peak_memory_bytes()));
  progress.set_start_microseconds(get_job_totals_().search_microseconds());
  progress.mutable_removals()->DeleteSubrange(0, 1);
  progress.removals().empty() ? end_job(decode_outcome(outcome)) : end_job(std::move(progress));
}

wire::JobTotals JobDriver::describe_totals() const {
  wire::JobTotals totals = get_job_totals_();
  if (analysis_) *totals.mutable_analysis() = *analysis_;
  totals.set_recovery_count(get_sum(state_.counters(), kRecoveryCounter));
  totals.set_expanded_count(get_sum(state_.counters(), kExpandedCounter));
  totals.set_new_start_count(get_sum(state_.counters(), kNewStartCounter));
  *totals.mutable_mismatches() = failure_policy_.describe_mismatches();
  return totals;
}

void JobDriver::publish_totals() {
  // The driver's loss then omits an eighth of the search, within these bounds.
  constexpr int kIntervalsPerSearchTime = 8;
  constexpr Duration kMinInterval = std::chrono::milliseconds(250);
  constexpr Duration kMaxInterval = std::chrono::seconds(2);
  constexpr std::size_t kHolderCount = 2;
  const TimePoint now = environment_.clock->get_time();
  if (now < next_totals_time_ || is_search_ended(state_)) return;
  wire::SearchCall call;
  call.set_job_id(request_.job_id);
  const wire::JobTotals& totals = *call.mutable_totals() = describe_totals();
  const Duration search_time = std::chrono::microseconds(totals.search_microseconds());
  next_totals_time_ =
      now + std::clamp(search_time / kIntervalsPerSearchTime, kMinInterval, kMaxInterval);
  // The rounds' time lacks that of replays, of failed attempts and of single-task rounds.
  SumList& pending = node_.get_counters(request_.job_id)->pending;
  const std::uint64_t counted_microseconds = totals.analysis().start_microseconds() +
                                             get_sum(state_.counters(), kSearchMicrosecondCounter) +
                                             get_sum(pending, kSearchMicrosecondCounter);
  add_sum(pending, kSearchMicrosecondCounter,
          std::max(totals.search_microseconds(), counted_microseconds) - counted_microseconds);
  if (state_.width() > 1) return;
  node_.record_totals(request_.job_id, totals, /*saves_progress=*/true);
  std::vector<NodeId> holder_ids = list_copy_receivers(environment_, /*prefers_nodes=*/true);
  std::erase_if(holder_ids, [this](NodeId node_id) { return !host_.is_node_ready(node_id); });
  if (holder_ids.size() > kHolderCount) holder_ids.resize(kHolderCount);
  if (!holder_ids.empty())
    node_.call_nodes(call, std::move(holder_ids), [](const GatherReplies& /*replies*/) {});
}

std::optional<wire::JobTotals> JobDriver::adopt_totals(const InviteReplies& replies) {
  const wire::JobTotals& own_totals = attempt_->member->get_invite().totals();
  wire::JobTotals totals = own_totals;
  for (const auto& [node_id, reply] : replies) merge_totals(totals, reply.totals());
  if (!is_later_search(totals, own_totals)) {
    failure_policy_.adopt_mismatches(totals.mismatches());
    node_.record_totals(request_.job_id, totals);
    return totals;
  }
  // Unlike end_job, this keeps the log, from which the next driver resumes that removal.
  record_probe("engine.adopt_analysis");
  const std::shared_ptr<JobDriver> self = shared_from_this();
  stop_job();
  handle_end_(totals.analysis());
  return std::nullopt;
}

}  // namespace neroli
