#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "design/analysis/analysis_task.h"
#include "design/forecast/job_forecaster.h"
#include "engine/driver/job_driver.h"

namespace neroli {

// A job that this node drives: its search with a forecast, then the analysis if that is requested.
class RunningJob {
 public:
  // `handle_end` runs just before the host learns the outcome, and may destroy this object.
  RunningJob(SearchNode& node, SearchHost& host, ExclusionList& exclusions, SearchRequest request,
             std::function<void()> handle_end);

  void start_job();
  [[nodiscard]] std::shared_ptr<JobDriver> get_driver() const { return driver_; }
  [[nodiscard]] SearchProgress get_progress() const;
  [[nodiscard]] bool is_analyzing_distributed_search() const {
    return analysis_ && request_.searched_outcome->statistics.bytes_sent > 0;
  }
  // Precondition: the analysis has started.
  void hand_over_analysis() {
    host_.hand_over_job(request_.job_id, {}, request_.searched_outcome.get());
  }
  // Call it once a second while the disk hangs: a spill can then block every compute thread.
  void hand_over_blocked_analysis();

 private:
  [[nodiscard]] SearchProgress get_search_progress() const;
  void enforce_time_limit();
  void handle_search_end(JobEnd outcome);
  void start_analysis();
  void handle_analysis_failure(const std::string& error);
  void end_job(JobEnd outcome);

  Environment& environment_;
  SearchHost& host_;
  SearchRequest request_;
  std::function<void()> handle_end_;
  std::shared_ptr<JobDriver> driver_;
  JobForecaster forecaster_;
  std::optional<AnalysisTask> analysis_;
  Duration checked_running_time_{};  // At the last hand_over_blocked_analysis.
  int blocked_check_count_ = 0;      // Its calls since that time has changed.
  std::unique_ptr<Timer> time_limit_timer_;
};

}  // namespace neroli
