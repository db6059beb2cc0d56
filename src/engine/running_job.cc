#include "engine/running_job.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "design/analysis/puzzle_edit.h"
#include "engine/algorithm/search_outcome.h"
#include "engine/protocol/search_history.h"
#include "jobs/job_record.h"
#include "jobs/outcome_codec.h"
#include "puzzle/canonical_form.h"

namespace neroli {
namespace {

std::uint64_t compute_request_digest(const SearchRequest& request) {
  wire::Invite invite;
  invite.set_canonical_puzzle(request.canonical_puzzle);
  encode_options(request.options, *invite.mutable_options());
  return compute_job_digest(invite);
}

double convert_microseconds(std::uint64_t microseconds) {
  return std::chrono::duration<double>(std::chrono::microseconds(microseconds)).count();
}

}  // namespace

RunningJob::RunningJob(SearchNode& node, SearchHost& host, ExclusionList& exclusions,
                       SearchRequest request, std::function<void()> handle_end)
    : node_(node),
      environment_(node.get_environment()),
      host_(host),
      exclusions_(exclusions),
      request_(std::move(request)),
      handle_end_(std::move(handle_end)),
      job_digest_(compute_request_digest(request_)),
      forecaster_(environment_, request_, [this] { return get_search_progress(); }) {
  create_driver(request_, std::nullopt);
  const double max_seconds = request_.options.max_seconds;
  if (max_seconds <= 0) return;
  const auto describe_error = [this, max_seconds] {
    // The progress is that of the job's own search, which can have very few positions.
    const std::string search_name =
        removed_label_.empty() ? "the search" : "the analysis without piece " + removed_label_;
    return fmt::format("{} needs more than max_seconds={}; raise or remove that limit", search_name,
                       max_seconds);
  };
  time_limit_timer_ = environment_.clock->start_timer(
      {}, [=, this] { enforce_time_limit(max_seconds, describe_error); });
}

void RunningJob::create_driver(SearchRequest request,
                               std::optional<wire::AnalysisProgress> analysis) {
  driver_ = std::make_shared<JobDriver>(node_, host_, exclusions_, std::move(request),
                                        std::move(analysis),
                                        std::bind_front(&RunningJob::get_job_totals, this),
                                        std::bind_front(&RunningJob::end_job, this));
}

void RunningJob::start_job() { driver_->start_job(); }

SearchProgress RunningJob::get_search_progress() const {
  SearchProgress progress = driver_->get_progress();
  if (earlier_progress_) {
    SearchProgress removal = std::exchange(progress, *earlier_progress_);
    progress.node_count = removal.node_count;
    progress.replayed_depth = removal.replayed_depth;
    progress.waiting_reason = std::move(removal.waiting_reason);
    progress.elapsed_seconds += removal.elapsed_seconds;
    progress.idle_seconds += removal.idle_seconds;
  }
  if (const wire::JobTotals& totals = node_.get_totals(request_.job_id);
      totals.job_digest() == job_digest_) {
    progress.elapsed_seconds =
        std::max(progress.elapsed_seconds, convert_microseconds(totals.search_microseconds()));
  }
  return progress;
}

wire::JobTotals RunningJob::get_job_totals() const {
  wire::JobTotals totals;
  totals.set_job_digest(job_digest_);
  totals.set_search_microseconds(
      static_cast<std::uint64_t>(1e6 * forecaster_.get_elapsed_seconds(get_search_progress())));
  return totals;
}

// The search time stops while the job waits, so the timer can expire early. It also jumps when this
// driver learns the time of an earlier one.
void RunningJob::enforce_time_limit(double max_seconds,
                                    const std::function<std::string()>& describe_error) {
  constexpr Duration kMinCheckInterval = std::chrono::milliseconds(20);
  constexpr Duration kMaxCheckInterval = std::chrono::milliseconds(500);
  const std::chrono::duration<double> remaining(max_seconds - get_progress().elapsed_seconds);
  if (remaining.count() > 0) {
    time_limit_timer_ = environment_.clock->start_timer(
        std::clamp(std::chrono::ceil<Duration>(remaining), kMinCheckInterval, kMaxCheckInterval),
        [=, this] { enforce_time_limit(max_seconds, describe_error); });
    return;
  }
  driver_->stop_job();
  end_job(describe_error());
}

// Without a piece, a design of a few positions can have more than any cluster can search.
void RunningJob::limit_removal_time(const wire::AnalysisProgress& analysis) {
  if (request_.options.max_seconds > 0 || request_.options.max_positions > 0) return;
  const SearchTuning& tuning = node_.get_resources().tuning;
  const std::chrono::duration<double> limit =
      tuning.min_removal_time_limit +
      (tuning.removal_time_factor * std::chrono::microseconds(analysis.own_search_microseconds()));
  const auto describe_error = [this, limit] {
    return fmt::format(
        "analyze cannot decide within {:.0f} s whether piece {} is removable, because the puzzle "
        "is far larger without it; set max_seconds to search longer, or omit analyze",
        limit.count(), removed_label_);
  };
  time_limit_timer_ = environment_.clock->start_timer(
      {},
      [=, this, max_seconds = convert_microseconds(analysis.start_microseconds()) + limit.count()] {
        enforce_time_limit(max_seconds, describe_error);
      });
}

SearchProgress RunningJob::get_progress() const {
  SearchProgress progress = forecaster_.get_progress();
  if (earlier_progress_) {
    progress.estimated_positions = static_cast<double>(progress.positions_so_far);
    progress.estimated_remaining_seconds.reset();
    progress.estimated_peak.reset();
    progress.capacity_warning.clear();
  }
  return progress;
}

void RunningJob::start_removal(wire::AnalysisProgress analysis) {
  has_used_share_ = has_used_share();
  limit_removal_time(analysis);
  add_analyzed_counts(analysis, earlier_progress_.emplace(get_search_progress()));
  earlier_progress_->elapsed_seconds = convert_microseconds(analysis.start_microseconds());
  removed_label_ = analysis.removals(0).label();
  SearchRequest request = request_;
  request.canonical_puzzle = serialize_puzzle(
      remove_piece(deserialize_puzzle(request_.canonical_puzzle), removed_label_).value());
  request.options = {.max_positions = request_.options.max_positions, .solution_only = true};
  if (const auto& solution = analysis.outcome().result(); solution.has_solution())
    host_.report_solution(request_.job_id, decode_solution(solution.solution()));
  create_driver(std::move(request), std::move(analysis));
  start_job();
}

void RunningJob::end_job(JobEnd outcome) {
  if (auto* const analysis = std::get_if<wire::AnalysisProgress>(&outcome))
    return start_removal(std::move(*analysis));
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
