#include "engine/driver/snapshot_schedule.h"

#include <algorithm>
#include <cmath>

#include "engine/log/log_entry.h"
#include "runtime/roster.h"

namespace neroli {

bool is_checkpoint_useful(const wire::SearchState& state, const SearchTuning& tuning) {
  constexpr std::uint64_t kMinDepthCount = 16;
  return state.checkpoint_step() > 0 ||
         state.progress() >= kMinDepthCount * tuning.positions_per_thread;
}

void SnapshotSchedule::add_round(const wire::SearchState& state,
                                 const wire::RoundSummary& summary) {
  const int width = std::max(summary.busy_microseconds_size(), 1);
  write_time_ +=
      std::chrono::microseconds(get_sum(summary.counters(), kSaveMicrosecondCounter) / width);
  has_spilled_ |= get_sum(summary.counters(), kSpilledByteCounter) > 0;
  has_full_log_ = get_sum(summary.counters(), kFullLogCounter) > 0;
  snapshot_bytes_ = get_sum(summary.counters(), kOutputByteCounter) / width;
  free_disk_bytes_ = get_sum(summary.counters(), kFreeDiskByteCounter) / width;
  step_count_ += width > 1 ? 1 : 0;
  if (!state.saves_snapshot()) return;
  snapshot_time_ = environment_.clock->get_time();
  if (state.pending_checkpoint_step() == state.step()) {
    checkpoint_step_count_ = step_count_;
    checkpoint_time_ = snapshot_time_;
  }
  write_time_ = {};
  has_spilled_ = false;
}

// Young's formula, sqrt(2 * cost * time between failures), for a failure that costs only a share of
// the interval. See journal/checkpoint-bytes.md.
Duration SnapshotSchedule::compute_break_even_interval(const wire::SearchState& state,
                                                       Duration search_time) const {
  using Seconds = std::chrono::duration<double>;
  const auto get_total = [&](Counter counter) {
    return static_cast<double>(get_sum(state.counters(), counter));
  };
  if (get_total(kTimedCopyByteCounter) == 0) return {};
  const double copy_seconds = 1e-6 * get_total(kCopyMicrosecondCounter) *
                              static_cast<double>(snapshot_bytes_) /
                              get_total(kTimedCopyByteCounter);
  // Sending and receiving a copy take a thread each from the search.
  const double cost_seconds = copy_seconds * 2 / std::max(state.thread_count(), 2U);
  // The search is half done on average, and expects one failure more than it has had.
  const double failure_seconds =
      2 * Seconds(search_time).count() / (get_total(kRecoveryCounter) + 1);
  // A replay has a part per round, and spreads one member's work unevenly over all.
  constexpr double kRoundShare = 0.15;
  constexpr double kImbalance = 1.6;
  const double replay_share =
      std::min(kRoundShare + (kImbalance / std::max(state.width(), 1U)), 1.0);
  return std::chrono::round<Duration>(
      Seconds(std::sqrt(2 * cost_seconds * failure_seconds / replay_share)));
}

// The intervals grow with the search, so the number of checkpoints is logarithmic in its length.
bool SnapshotSchedule::is_checkpoint_due(const wire::SearchState& state) const {
  if (!is_checkpoint_useful(state, tuning_)) return false;
  const TimePoint now = environment_.clock->get_time();
  const Duration search_time = std::max<Duration>(
      now - start_time_,
      std::chrono::microseconds(get_sum(state.counters(), kElapsedMicrosecondCounter)));
  const Duration interval = std::max({tuning_.min_checkpoint_interval, search_time / 5,
                                      compute_break_even_interval(state, search_time)});
  // This also replaces a pending checkpoint that cannot be copied.
  if (now - checkpoint_time_ >= interval) return true;
  // The replay of a conversion takes as long as that of dozens of steps.
  if (state.action() == wire::ROUND_ACTION_CONVERT) return true;

  // While failures repeat, a replay must fit between two of them.
  constexpr std::uint64_t kMinStepCount = 3;
  return get_sum(state.counters(), kRecoveryCounter) > 1 && state.pending_checkpoint_step() == 0 &&
         step_count_ - checkpoint_step_count_ >= std::max(kMinStepCount, step_count_ / 3);
}

void SnapshotSchedule::add_directives(const wire::SearchState& state,
                                      wire::RoundSummary& directives) const {
  // Only a search that spills waits for the disk.
  const int intervals_per_write_time = has_spilled_ ? 30 : 4;
  const Duration interval =
      state.members_size() == 1 ? tuning_.solo_snapshot_interval : tuning_.snapshot_interval;
  const bool is_snapshot_due = environment_.clock->get_time() - snapshot_time_ >=
                               std::max(interval, write_time_ * intervals_per_write_time);
  directives.set_requests_snapshot(is_snapshot_due);
  // No other member logs the output of a search with a width of 1.
  const bool needs_copy = is_snapshot_due && (has_full_log_ || state.width() <= 1) &&
                          state.pending_checkpoint_step() == 0;
  // A checkpoint that the disks refuse would stay in memory. A sole member's copy goes elsewhere.
  const bool has_space =
      state.width() <= 1 ||
      has_space_for_snapshot(free_disk_bytes_, snapshot_bytes_, state.table_load() > 0);
  directives.set_requests_checkpoint(environment_.roster->get_size() > 1 && has_space &&
                                     (needs_copy || is_checkpoint_due(state)));
}

}  // namespace neroli
