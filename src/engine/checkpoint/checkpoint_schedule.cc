#include "engine/checkpoint/checkpoint_schedule.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "engine/algorithm/search_state.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

// Returns a low estimate of the final `progress`. The depths after the widest one usually hold 38
// to 55% of the positions.
std::uint64_t forecast_progress(const wire::SearchState& state) {
  const SumList& histogram = state.depth_histogram();
  const auto widest = std::ranges::max_element(histogram);
  if (widest == histogram.end()) return 0;
  const std::uint64_t rising_count = std::accumulate(histogram.begin(), widest, *widest);
  return std::max(state.progress(), rising_count * 8 / 5);
}

}  // namespace

CheckpointSchedule::CheckpointSchedule(const SearchTuning& tuning, TimePoint start_time)
    : tuning_(tuning), start_time_(start_time), checkpoint_time_(start_time) {}

void CheckpointSchedule::add_round(const wire::SearchState& state,
                                   const wire::RoundSummary& summary, TimePoint now) {
  width_ = std::max(summary.busy_microseconds_size(), 1);
  reported_cost_ +=
      std::chrono::microseconds(get_sum(summary.counters(), kCheckpointCostCounter) / width_);
  const bool is_confirmed = !state.has_pending_checkpoint() || state.saves_checkpoint();
  if (is_confirmed && reported_cost_ > Duration::zero()) {
    last_cost_ = std::exchange(reported_cost_, {});
    total_cost_ += last_cost_;
  }
  if (!state.saves_checkpoint()) return;
  checkpoint_time_ = now;
  checkpoint_progress_ = state.progress();
}

bool CheckpointSchedule::is_checkpoint_due(const wire::SearchState& state, TimePoint now) const {
  const Duration interval = now - checkpoint_time_;
  const Duration attempt_duration = now - start_time_;
  if (interval < tuning_.min_checkpoint_interval +
                     tuning_.checkpoint_interval_factor * (std::lround(std::sqrt(width_)) - 1)) {
    return false;
  }
  // However frequent the failures are, each attempt then keeps about half of its work.
  const bool has_repeated_failures = get_sum(state.counters(), kRecoveryCounter) > 1;
  if (has_repeated_failures && 2 * interval >= attempt_duration) return true;
  if (state.members_size() == 1 && interval < tuning_.solo_checkpoint_interval) return false;
  // If this checkpoint is omitted, a failure can also repeat the previous one's last depth, the
  // current depth and the next one. All are taken to be as wide as the frontier.
  const std::uint64_t repeated_count =
      state.progress() - checkpoint_progress_ + 3 * get_frontier_size(state);
  const Duration cost = total_cost_ + (state.has_pending_checkpoint() ? last_cost_ : Duration());
  return repeated_count * 100 >= forecast_progress(state) * tuning_.max_repeated_percent &&
         cost * 100 <= attempt_duration * tuning_.max_checkpoint_cost_percent;
}

}  // namespace neroli
