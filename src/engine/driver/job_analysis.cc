// How a JobDriver gets from the end of its search to the next removal of an analysis.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "design/analysis/piece_removal.h"
#include "engine/algorithm/search_outcome.h"
#include "engine/driver/job_driver.h"
#include "engine/protocol/analysis_progress.h"
#include "jobs/outcome_codec.h"

namespace neroli {
namespace {

// A merge detects the position limit among the successors of a few positions.
constexpr std::uint64_t kRemovalMergeThresholdBytes = 4 << 20;

JobEnd create_analysis_end(SearchOutcome outcome, const PieceRemovals& removals,
                           Duration search_time) {
  outcome.analysis->removable_pieces = removals.removable_labels;
  std::ranges::sort(outcome.analysis->removable_pieces);
  if (removals.untested_pieces.empty()) return outcome;
  wire::AnalysisProgress progress;
  *progress.mutable_outcome() = encode_outcome(outcome);
  progress.set_own_search_microseconds(search_time / std::chrono::microseconds(1));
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
                                    get_reported_search_time(state_)));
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
  progress.mutable_removals()->DeleteSubrange(0, 1);
  progress.removals().empty() ? end_job(decode_outcome(outcome)) : end_job(std::move(progress));
}

// Unlike end_job, this keeps the log, from which the next driver resumes that removal.
bool JobDriver::adopt_later_analysis(const InviteReplies& replies) {
  const wire::AnalysisProgress* latest = &attempt_->member->get_invite().analysis();
  bool is_later = false;
  for (const auto& [node_id, reply] : replies) {
    if (!is_further_advanced(reply.analysis(), *latest)) continue;
    latest = &reply.analysis();
    is_later = true;
  }
  if (!is_later) return false;
  record_probe("engine.adopt_analysis");
  const std::shared_ptr<JobDriver> self = shared_from_this();
  stop_job();
  handle_end_(*latest);
  return true;
}

}  // namespace neroli
