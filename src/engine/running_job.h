#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "design/forecast/job_forecaster.h"
#include "engine/driver/job_driver.h"

namespace neroli {

// A job that this node drives: its search with a forecast, and then each large removal of its
// analysis as a further search.
class RunningJob {
 public:
  // `handle_end` runs just before the host learns the outcome, and may destroy this object.
  RunningJob(SearchNode& node, SearchHost& host, ExclusionList& exclusions, SearchRequest request,
             std::function<void()> handle_end);

  void start_job();
  [[nodiscard]] std::shared_ptr<JobDriver> get_driver() const { return driver_; }
  [[nodiscard]] SearchProgress get_progress() const;
  [[nodiscard]] bool has_used_share() const { return has_used_share_ || driver_->has_used_share(); }

 private:
  [[nodiscard]] SearchProgress get_search_progress() const;
  [[nodiscard]] wire::JobTotals get_job_totals() const;
  // Fails the job once it has searched for `max_seconds` in all.
  void enforce_time_limit(double max_seconds, const std::function<std::string()>& describe_error);
  void limit_removal_time(const wire::AnalysisProgress& analysis);
  void create_driver(SearchRequest request, std::optional<wire::AnalysisProgress> analysis);
  void start_removal(wire::AnalysisProgress analysis);
  void end_job(JobEnd outcome);

  SearchNode& node_;
  Environment& environment_;
  SearchHost& host_;
  ExclusionList& exclusions_;
  SearchRequest request_;
  std::function<void()> handle_end_;
  std::uint64_t job_digest_;
  std::shared_ptr<JobDriver> driver_;
  JobForecaster forecaster_;
  // During a removal: the counts of the job's own search, and the time of all earlier searches.
  std::optional<SearchProgress> earlier_progress_;
  bool has_used_share_ = false;  // By those.
  std::string removed_label_;    // Empty during the job's own search.
  std::unique_ptr<Timer> time_limit_timer_;
};

}  // namespace neroli
