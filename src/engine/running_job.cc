#include "engine/running_job.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "design/analysis/puzzle_analyzer.h"

namespace neroli {
namespace {

// The search must not run to its end for an analysis that will be refused.
SearchRequest apply_analysis_limit(SearchRequest request) {
  JobOptions& options = request.options;
  if (options.analyze &&
      (options.max_positions == 0 || options.max_positions > kMaxAnalysisPositions)) {
    options.max_positions = kMaxAnalysisPositions;
  }
  return request;
}

}  // namespace

RunningJob::RunningJob(SearchNode& node, SearchHost& host, ExclusionList& exclusions,
                       SearchRequest request, std::function<void()> handle_end)
    : environment_(node.get_environment()),
      host_(host),
      request_(apply_analysis_limit(std::move(request))),
      handle_end_(std::move(handle_end)),
      driver_(std::make_shared<JobDriver>(node, host, exclusions, request_,
                                          std::bind_front(&RunningJob::handle_search_end, this))),
      forecaster_(environment_, request_, [this] { return get_search_progress(); }) {
  if (request_.options.max_seconds > 0) {
    time_limit_timer_ = environment_.clock->start_timer({}, [this] { enforce_time_limit(); });
  }
}

void RunningJob::start_job() {
  request_.searched_outcome ? start_analysis() : driver_->start_job();
}

SearchProgress RunningJob::get_search_progress() const {
  SearchProgress progress = driver_->get_progress();
  if (analysis_ && progress.depth_histogram.empty()) {
    progress.depth_histogram = request_.searched_outcome->result.depth_histogram;
    progress.positions_so_far = request_.searched_outcome->result.reachable_positions;
  }
  if (analysis_ && analysis_->is_waiting()) progress.waiting_reason = kAdmissionReason;
  return progress;
}

// The search time stops while the job waits, so the timer can expire early. It also jumps when this
// driver learns the time of an earlier one.
void RunningJob::enforce_time_limit() {
  constexpr Duration kMinCheckInterval = std::chrono::milliseconds(20);
  constexpr Duration kMaxCheckInterval = std::chrono::milliseconds(500);
  const double max_seconds = request_.options.max_seconds;
  const std::chrono::duration<double> remaining(max_seconds - get_progress().elapsed_seconds);
  if (remaining.count() > 0) {
    time_limit_timer_ = environment_.clock->start_timer(
        std::clamp(std::chrono::ceil<Duration>(remaining), kMinCheckInterval, kMaxCheckInterval),
        [this] { enforce_time_limit(); });
    return;
  }
  driver_->stop_job();
  end_job(fmt::format("the search needs more than max_seconds={}; raise or remove that limit",
                      max_seconds));
}

SearchProgress RunningJob::get_progress() const {
  SearchProgress progress = forecaster_.get_progress();
  if (analysis_) {
    progress.node_count = 1;
    progress.estimated_positions = static_cast<double>(progress.positions_so_far);
    progress.estimated_remaining_seconds.reset();
  }
  return progress;
}

void RunningJob::handle_search_end(JobEnd outcome) {
  SearchOutcome* const searched = std::get_if<SearchOutcome>(&outcome);
  if (searched == nullptr || !request_.options.analyze) return end_job(std::move(outcome));
  request_.searched_outcome = std::make_shared<SearchOutcome>(std::move(*searched));
  start_analysis();
}

void RunningJob::start_analysis() {
  auto complete_job = [this](PuzzleAnalysis analysis) {
    SearchOutcome analyzed = *request_.searched_outcome;
    analyzed.analysis = std::move(analysis);
    end_job(std::move(analyzed));
  };
  auto run_slice = [task_time = driver_->get_task_time(), &clock = *environment_.clock](
                       const std::function<void()>& work) { task_time->run_task(clock, work); };
  auto release_thread = [claim = request_.claim] {
    claim->update_grant(
        {claim->get_demand().phase, claim->get_demand().memory_bytes, 0, /*is_idle=*/true});
  };
  analysis_.emplace(
      environment_, host_.get_admission_queue(), request_.rank, request_.canonical_puzzle,
      request_.searched_outcome->result,
      AnalysisTask::Callbacks{std::move(complete_job),
                              std::bind_front(&RunningJob::handle_analysis_failure, this),
                              std::move(release_thread), std::move(run_slice)});
}

// An analysis that still runs stays, because its successor would start it again.
void RunningJob::hand_over_blocked_analysis() {
  constexpr int kMinBlockedCheckCount = 5;
  if (!analysis_) return;
  const Duration running_time =
      driver_->get_task_time()->get_totals(environment_.clock->get_time()).running_time;
  if (std::exchange(checked_running_time_, running_time) != running_time) blocked_check_count_ = 0;
  if (++blocked_check_count_ >= kMinBlockedCheckCount) hand_over_analysis();
}

// After a fault, or in a pack, the driver can have less memory than the node that accepted the job.
void RunningJob::handle_analysis_failure(const std::string& error) {
  if (!analysis_->lacks_memory()) return end_job(error);
  end_job(MemoryShortage{environment_.memory_accountant.get_capacity_bytes() + 1, error,
                         request_.searched_outcome});
}

void RunningJob::end_job(JobEnd outcome) {
  SearchHost& host = host_;
  const std::string job_id = request_.job_id;
  auto* const searched = std::get_if<SearchOutcome>(&outcome);
  SearchProgress progress = searched == nullptr ? get_progress() : SearchProgress{};
  std::exchange(handle_end_, nullptr)();
  if (searched != nullptr) return host.complete_search(job_id, std::move(*searched));
  if (auto* const shortage = std::get_if<MemoryShortage>(&outcome))
    return host.report_oversized_job(job_id, std::move(*shortage), std::move(progress));
  host.fail_search(job_id, std::get<std::string>(std::move(outcome)), progress);
}

}  // namespace neroli
