#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "jobs/search_service.h"
#include "runtime/environment.h"

namespace neroli {

// Samples a search's progress, and adds its elapsed time and its estimates. A job that ends before
// the first sample costs one timer. Use it only on the event thread.
class JobForecaster {
 public:
  // `request` must outlive this object.
  JobForecaster(const Environment& environment, const SearchRequest& request,
                std::function<SearchProgress()> get_search_progress);
  JobForecaster(const JobForecaster&) = delete;
  JobForecaster& operator=(const JobForecaster&) = delete;

  [[nodiscard]] SearchProgress get_progress() const;
  // Returns the elapsed_seconds of get_progress(). `progress` is the search's current one.
  [[nodiscard]] double get_elapsed_seconds(const SearchProgress& progress) const;

 private:
  struct Sample {
    double elapsed_seconds = 0;
    double position_count = 0;  // Of both searches.
    double output_bytes = 0;
  };

  void schedule_sample();
  void record_sample();
  void request_placement_count();
  void add_storage_forecast(SearchProgress& progress) const;
  [[nodiscard]] std::optional<double> estimate_remaining_seconds(double position_count,
                                                                 double elapsed_seconds) const;

  const Environment& environment_;
  const SearchRequest& request_;
  std::function<SearchProgress()> get_search_progress_;
  std::unique_ptr<Timer> timer_;
  TimePoint sample_time_;
  double elapsed_seconds_ = 0;  // At sample_time_.
  double idle_seconds_ = 0;     // Likewise.
  // The samples in which the count changed, back to the last with at most half of the current
  // count.
  std::deque<Sample> samples_;
  std::shared_ptr<std::optional<double>> placement_count_;  // Null until it is requested.
};

}  // namespace neroli
