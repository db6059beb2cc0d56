#include "engine/driver/snapshot_schedule.h"

#include <algorithm>

namespace neroli {

void SnapshotSchedule::add_round(const wire::SearchState& state, const wire::RoundSummary& summary,
                                 TimePoint now) {
  const int width = std::max(summary.busy_microseconds_size(), 1);
  write_time_ +=
      std::chrono::microseconds(get_sum(summary.counters(), kSaveMicrosecondCounter) / width);
  has_spilled_ |= get_sum(summary.counters(), kSpilledByteCounter) > 0;
  has_full_log_ = get_sum(summary.counters(), kFullLogCounter) > 0;
  step_count_ += width > 1 ? 1 : 0;
  if (!state.saves_snapshot()) return;
  if (state.pending_checkpoint_step() == state.step() || state.follows_cluster_restart())
    checkpoint_step_count_ = step_count_;
  snapshot_time_ = now;
  write_time_ = {};
  has_spilled_ = false;
}

void SnapshotSchedule::add_directives(const wire::SearchState& state, TimePoint now,
                                      wire::RoundSummary& directives) const {
  // A replayed step can take as long as the original, so while failures repeat, at most a third of
  // an attempt's steps may lack a checkpoint. Their number grows only with the logarithm of its
  // length. Against restarts of the whole cluster, a snapshot without a copy suffices.
  constexpr std::uint64_t kMinCheckpointStepCount = 4;
  if (get_sum(state.counters(), kRecoveryCounter) > 1 &&
      step_count_ - checkpoint_step_count_ >= std::max(kMinCheckpointStepCount, step_count_ / 3)) {
    directives.set_requests_snapshot(true);
    directives.set_requests_checkpoint(!state.follows_cluster_restart() || has_full_log_);
    return;
  }

  // Only a search that spills waits for the disk.
  const int intervals_per_write_time = has_spilled_ ? 30 : 4;
  const Duration interval =
      state.members_size() == 1 ? tuning_.solo_snapshot_interval : tuning_.snapshot_interval;
  if (now - snapshot_time_ < std::max(interval, write_time_ * intervals_per_write_time)) return;
  directives.set_requests_snapshot(true);
  directives.set_requests_checkpoint(has_full_log_);
}

}  // namespace neroli
