#include "design/forecast/job_forecaster.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "design/forecast/growth_model.h"
#include "design/forecast/placement_count.h"
#include "design/forecast/resource_forecast.h"
#include "puzzle/canonical_form.h"

namespace neroli {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(250);
// The count takes about 60 ms of one thread, so a shorter job omits it.
constexpr double kPlacementCountDelaySeconds = 0.5;
constexpr std::size_t kJobStateBudget = 100'000;
// A search has stalled if its count is unchanged for both this time and this many steps.
constexpr double kMinStallSeconds = 5;
constexpr double kStallStepCount = 4;
// By this time, a large search has its representation and its machines.
constexpr double kMinWarningSeconds = 5;
// Thin depths take more bytes per position, so until a search has this share of its positions, its
// peak can be overestimated by that factor.
constexpr double kMinReliableShare = 0.01;
constexpr double kMaxEarlyOverestimate = 6;

}  // namespace

JobForecaster::JobForecaster(const Environment& environment, const SearchRequest& request,
                             std::function<SearchProgress()> get_search_progress)
    : environment_(environment),
      request_(request),
      get_search_progress_(std::move(get_search_progress)) {
  schedule_sample();
}

SearchProgress JobForecaster::get_progress() const {
  SearchProgress progress = get_search_progress_();
  progress.elapsed_seconds = get_elapsed_seconds(progress);
  if (!progress.distance_histogram.empty()) {
    progress.estimated_positions = static_cast<double>(progress.positions_so_far);
  } else {
    progress.estimated_positions = extrapolate_position_count(
        progress.depth_histogram, placement_count_ ? *placement_count_ : std::nullopt);
  }
  if (!progress.estimated_positions || progress.is_bounded) return progress;
  const int search_count = request_.options.find_hardest_start ? 2 : 1;
  progress.estimated_remaining_seconds = estimate_remaining_seconds(
      search_count * *progress.estimated_positions, progress.elapsed_seconds);
  add_storage_forecast(progress);
  return progress;
}

// The bytes per position are measured, because they differ a hundredfold between designs.
void JobForecaster::add_storage_forecast(SearchProgress& progress) const {
  if (samples_.size() < 2 || progress.positions_so_far == 0 || request_.options.solution_only ||
      progress.capacity.memory_bytes == 0)
    return;
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  const double bytes_per_position =
      (last.output_bytes - first.output_bytes) / (last.position_count - first.position_count);
  if (bytes_per_position <= 0) return;
  const double widest_count =
      extrapolate_widest_depth(progress.depth_histogram, progress.estimated_positions.value());
  progress.estimated_peak =
      estimate_peak_storage(bytes_per_position * widest_count, progress.capacity);
  const bool is_early = static_cast<double>(progress.positions_so_far) <
                        kMinReliableShare * progress.estimated_positions.value();
  const double capacity_bytes = progress.capacity.memory_bytes + progress.capacity.disk_bytes;
  if (is_early && progress.estimated_peak->memory_bytes < kMaxEarlyOverestimate * capacity_bytes)
    return;
  if (progress.elapsed_seconds >= kMinWarningSeconds)
    progress.capacity_warning =
        format_capacity_warning(*progress.estimated_peak, progress.capacity);
}

void JobForecaster::schedule_sample() {
  sample_time_ = environment_.clock->get_time();
  timer_ = environment_.clock->start_timer(kSampleInterval, [this] { record_sample(); });
}

void JobForecaster::record_sample() {
  const SearchProgress progress = get_search_progress_();
  elapsed_seconds_ = get_elapsed_seconds(progress);
  idle_seconds_ = progress.idle_seconds;
  schedule_sample();
  if (!placement_count_ && elapsed_seconds_ >= kPlacementCountDelaySeconds &&
      progress.positions_so_far > 0)
    request_placement_count();
  const double position_count =
      std::accumulate(progress.distance_histogram.begin(), progress.distance_histogram.end(),
                      static_cast<double>(progress.positions_so_far));
  // A recovery can lower the count, and a new driver starts at 0 until it has found a checkpoint.
  // A bounded search takes time and bytes without raising it.
  if (progress.is_bounded || (!samples_.empty() && position_count < samples_.back().position_count))
    samples_.clear();
  if (position_count > (samples_.empty() ? 0 : samples_.back().position_count)) {
    samples_.push_back(
        {elapsed_seconds_, position_count, static_cast<double>(progress.output_bytes)});
  }
  while (samples_.size() > 2 && 2 * samples_[1].position_count <= position_count) {
    samples_.pop_front();
  }
}

void JobForecaster::request_placement_count() {
  placement_count_ = std::make_shared<std::optional<double>>();
  const auto count = std::make_shared<std::optional<double>>();
  environment_.compute_executor->submit_short_work(
      [count, text = request_.canonical_puzzle, accountant = environment_.memory_accountant] {
        const MemoryReservation reservation = accountant.charge_bytes(kEstimateMemoryBytes);
        *count = count_placements(deserialize_puzzle(text), kJobStateBudget);
      },
      [count, published_count = placement_count_] { *published_count = *count; });
}

double JobForecaster::get_elapsed_seconds(const SearchProgress& progress) const {
  if (!progress.waiting_reason.empty()) return elapsed_seconds_;
  const std::chrono::duration<double> interval = environment_.clock->get_time() - sample_time_;
  const double wait_seconds =
      std::clamp(progress.idle_seconds - idle_seconds_, 0.0, interval.count());
  // The search also knows the time of the other members and of the earlier drivers.
  return std::max(progress.elapsed_seconds, elapsed_seconds_ + interval.count() - wait_seconds);
}

// The count changes in steps, so the estimate counts down between them, but only until the next
// step is due. It is unknown during a stall.
std::optional<double> JobForecaster::estimate_remaining_seconds(double position_count,
                                                                double elapsed_seconds) const {
  if (samples_.size() < 2) return std::nullopt;
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  const double step_seconds = last.elapsed_seconds - samples_[samples_.size() - 2].elapsed_seconds;
  const double unchanged_seconds = elapsed_seconds - last.elapsed_seconds;
  if (unchanged_seconds > std::max(kMinStallSeconds, kStallStepCount * step_seconds))
    return std::nullopt;
  const double end_seconds = std::lerp(
      first.elapsed_seconds, last.elapsed_seconds,
      (position_count - first.position_count) / (last.position_count - first.position_count));
  return std::max(0.0,
                  end_seconds - last.elapsed_seconds - std::min(unchanged_seconds, step_seconds));
}

}  // namespace neroli
