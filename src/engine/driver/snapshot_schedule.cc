#include "engine/driver/snapshot_schedule.h"

#include <algorithm>
#include <cmath>

#include "engine/log/log_entry.h"
#include "runtime/roster.h"
#include "search/runs/record_run.h"

namespace neroli {
namespace {

Duration get_search_time(const wire::SearchState& state) {
  return std::chrono::microseconds(get_sum(state.counters(), kElapsedMicrosecondCounter));
}

std::uint64_t count_node_failures(const wire::SearchState& state) {
  const std::uint64_t recovery_count = get_sum(state.counters(), kRecoveryCounter);
  return recovery_count -
         std::min(recovery_count, get_sum(state.counters(), kWorkerFailureCounter));
}

// The search is half done on average, and expects one failure more than it has had.
Seconds estimate_failure_interval(Duration search_time, std::uint64_t failure_count) {
  return 2 * Seconds(search_time) / static_cast<double>(failure_count + 1);
}

// Returns the time for the copy of one member's snapshot.
Seconds estimate_copy_time(const wire::SearchState& state, std::uint64_t byte_count,
                           const SearchTuning& tuning) {
  constexpr std::uint64_t kPassCount = 3;  // Encoding, sending and receiving.
  const auto timed_bytes = static_cast<double>(get_sum(state.counters(), kTimedCopyByteCounter));
  if (timed_bytes == 0) return std::chrono::nanoseconds(kPassCount * tuning.byte_cost * byte_count);
  const Seconds timed_duration =
      std::chrono::microseconds(get_sum(state.counters(), kCopyMicrosecondCounter));
  return timed_duration * (static_cast<double>(byte_count) / timed_bytes);
}

// Sending and receiving a copy take a thread each from the search.
Seconds compute_copy_cost(Seconds copy_time, const wire::SearchState& state) {
  return copy_time * 2 / std::max(state.thread_count(), 2U);
}

// Returns a replay's time over the original's. It has a part per round, and spreads one member's
// work unevenly over all.
double estimate_replay_share(const wire::SearchState& state) {
  constexpr double kRoundShare = 0.15;
  constexpr double kImbalance = 1.6;
  return std::min(kRoundShare + (kImbalance / std::max(state.width(), 1U)), 1.0);
}

// Returns the interval at which checkpoints cost as much time as they are expected to save.
Seconds compute_young_interval(Seconds checkpoint_cost, Seconds failure_interval) {
  return Seconds(std::sqrt(2 * checkpoint_cost.count() * failure_interval.count()));
}

}  // namespace

bool is_checkpoint_useful(const wire::SearchState& state, const SearchTuning& tuning) {
  constexpr std::uint64_t kMinDepthCount = 16;
  return state.checkpoint_step() > 0 ||
         state.progress() >= kMinDepthCount * tuning.positions_per_thread;
}

bool is_significant_share(std::size_t member_count, std::size_t width, const SearchTuning& tuning) {
  return member_count > 0 && member_count * tuning.significant_share_divisor >= width;
}

bool is_checkpoint_after_replay_repaid(const wire::SearchState& state, const SearchTuning& tuning) {
  const std::uint64_t part_bytes = (get_digest(state.expected_digests(), kPreviousRole).count +
                                    get_digest(state.expected_digests(), kOlderRole).count) *
                                   kRecordBytesPerKey / std::max(state.width(), 1U);
  if (part_bytes < tuning.large_checkpoint_part_bytes || state.checkpoint_step() == 0) return true;
  const Duration search_time = get_search_time(state);
  const Seconds cost = compute_copy_cost(estimate_copy_time(state, part_bytes, tuning), state);
  return search_time >=
         compute_young_interval(
             cost / estimate_replay_share(state),
             estimate_failure_interval(search_time, get_sum(state.counters(), kRecoveryCounter)));
}

void SnapshotSchedule::add_round(const wire::SearchState& state,
                                 const wire::RoundSummary& summary) {
  const int width = std::max(summary.busy_microseconds_size(), 1);
  write_time_ +=
      std::chrono::microseconds(get_sum(summary.counters(), kSaveMicrosecondCounter) / width);
  has_spilled_ |= get_sum(summary.counters(), kSpilledByteCounter) > 0;
  has_full_log_ = get_sum(summary.counters(), kFullLogCounter) > 0;
  gap_count_ = get_sum(summary.counters(), kLogGapCounter);
  snapshot_bytes_ = get_sum(summary.counters(), kOutputByteCounter) / width;
  free_disk_bytes_ = get_sum(summary.counters(), kFreeDiskByteCounter) / width;
  node_free_disk_bytes_ = UINT64_MAX;
  worker_count_ = 0;
  for (int slot = 0; slot < std::min(width, state.members_size()); ++slot) {
    const std::uint64_t capacity_bytes = get_sum(summary.disk_capacity_bytes(), slot);
    if (!environment_.configuration->contains(state.members(slot).node_id())) {
      ++worker_count_;
    } else {
      node_free_disk_bytes_ = std::min(
          node_free_disk_bytes_,
          capacity_bytes - std::min(capacity_bytes, get_sum(summary.disk_used_bytes(), slot)));
    }
  }
  // A replacement makes workers copy to each other instead of to the nodes.
  is_copying_ = state.pending_checkpoint_step() != 0 && worker_count_ == 0 &&
                (gap_count_ > 0 || has_full_log_) &&
                get_sum(summary.counters(), kCopyingCounter) > 0;
  if (checkpoint_bytes_ == 0 && width > 1) checkpoint_bytes_ = snapshot_bytes_;
  step_count_ += width > 1 ? 1 : 0;
  if (!state.saves_snapshot()) return;
  snapshot_time_ = environment_.clock->get_time();
  if (state.pending_checkpoint_step() == state.step()) {
    checkpoint_step_count_ = step_count_;
    checkpoint_time_ = snapshot_time_;
    checkpoint_gap_count_ = gap_count_;
    checkpoint_bytes_ = snapshot_bytes_;
  }
  write_time_ = {};
  has_spilled_ = false;
}

Duration SnapshotSchedule::estimate_node_copy_time(const wire::SearchState& state) const {
  // A compressed seed has about a third of the bytes that its step has written.
  const std::uint64_t part_bytes = snapshot_bytes_ / (state.table_load() > 0 ? 3 : 1);
  return std::chrono::round<Duration>(std::chrono::nanoseconds(
      tuning_.byte_cost * part_bytes * worker_count_ / environment_.get_node_count()));
}

// The nodes' links and disks limit such a checkpoint. See journal/rented-workers.md.
bool SnapshotSchedule::is_node_checkpoint_due(const wire::SearchState& state) const {
  const std::size_t node_count = environment_.get_node_count();
  if (!has_space_for_snapshot(node_free_disk_bytes_, snapshot_bytes_ * worker_count_ / node_count,
                              state.table_load() > 0))
    return false;
  constexpr std::size_t kMaxWorkersPerNode = 4;
  if (worker_count_ <= kMaxWorkersPerNode * node_count) return true;

  const Duration search_time = get_search_time(state);
  const std::uint64_t loss_count = get_sum(state.counters(), kMassLossCounter);
  const Seconds failure_time = loss_count == 0
                                   ? std::max<Seconds>(2 * search_time, std::chrono::hours(1))
                                   : estimate_failure_interval(search_time, loss_count);
  const Seconds cost = compute_copy_cost(estimate_node_copy_time(state), state);
  constexpr double kMaxIntervalsPerCost = 20;
  return search_time - std::chrono::microseconds(state.node_checkpoint_microseconds()) >=
         std::min(kMaxIntervalsPerCost * cost, compute_young_interval(cost, failure_time));
}

// Two copies are lost together if a failure comes before the last one's copies are replaced. Among
// fewer nodes, that is a loss of their majority.
bool SnapshotSchedule::needs_third_copy(const wire::SearchState& state) const {
  constexpr std::size_t kMinNodeCount = 5;
  constexpr double kMaxRepairsPerFailure = 10;
  const std::uint64_t failure_count = count_node_failures(state);
  const Seconds repair_time =
      tuning_.silence_timeout + estimate_copy_time(state, snapshot_bytes_, tuning_);
  return environment_.get_node_count() >= kMinNodeCount && failure_count > 2 &&
         get_search_time(state) <
             kMaxRepairsPerFailure * static_cast<double>(failure_count) * repair_time;
}

bool SnapshotSchedule::is_wide_search(const wire::SearchState& state) const {
  return worker_count_ == 0 && !is_significant_share(1, state.width(), tuning_);
}

// A replay ends with an empty summary, by which a snapshot would cost nothing.
bool SnapshotSchedule::awaits_snapshot_size(const wire::SearchState& state) const {
  return step_count_ == 0 && is_wide_search(state);
}

bool SnapshotSchedule::must_expect_failure(const wire::SearchState& state, double unsaved_share,
                                           double cost_share) const {
  // Workers vanish together, and only copies on the nodes outlast them.
  const std::size_t lost_count =
      worker_count_ > 0 && is_node_checkpoint_due(state) ? worker_count_ : 1;
  // Among many nodes, one failure is too little evidence for an expensive checkpoint.
  constexpr double kMaxCostShare = 0.01;
  const bool ignores_first_failure = is_wide_search(state) && cost_share > kMaxCostShare;
  return get_sum(state.counters(), kRecoveryCounter) > (ignores_first_failure ? 1U : 0U) ||
         unsaved_share * static_cast<double>(lost_count * tuning_.significant_share_divisor) >=
             state.width();
}

// See journal/checkpoint-bytes.md and journal/logging-and-leaving.md.
bool SnapshotSchedule::is_checkpoint_due(const wire::SearchState& state) const {
  if (!is_checkpoint_useful(state, tuning_)) return false;
  // The replay of a conversion takes as long as that of dozens of steps.
  if (state.action() == wire::ROUND_ACTION_CONVERT) return true;
  if (is_copying_ || awaits_snapshot_size(state)) return false;
  const TimePoint now = environment_.clock->get_time();
  const Duration search_time = std::max(now - start_time_, get_search_time(state));
  const Seconds unsaved_time =
      std::max(now - checkpoint_time_,
               get_search_time(state) - std::chrono::microseconds(state.checkpoint_microseconds()));
  const std::uint64_t recovery_count =
      worker_count_ == 0 ? count_node_failures(state) : get_sum(state.counters(), kRecoveryCounter);
  const Seconds failure_time = estimate_failure_interval(search_time, recovery_count);
  const Seconds copy_cost =
      compute_copy_cost(estimate_copy_time(state, snapshot_bytes_, tuning_), state);
  // The slowest member's copy also delays a round.
  const Seconds cost = copy_cost + std::chrono::nanoseconds(tuning_.slot_cost * state.width());
  const double replay_share = estimate_replay_share(state);
  const Seconds min_interval = tuning_.min_checkpoint_interval;
  const bool is_pending = state.pending_checkpoint_step() != 0;
  if (!is_pending && state.checkpoint_step() > 0) {
    const Seconds ordinary_interval = compute_young_interval(
        cost / replay_share, tuning_.machine_failure_interval / std::max(state.width(), 1U));
    if (unsaved_time >= std::max(min_interval, ordinary_interval)) return true;
    if (!must_expect_failure(state, unsaved_time / search_time, copy_cost / search_time))
      return false;
  }

  // The intervals grow with the search, so the number of these checkpoints is logarithmic in its
  // length. They also replace a pending one that cannot be copied. Few nodes need longer for the
  // parts of many workers.
  const Seconds break_even_interval = compute_young_interval(cost / replay_share, failure_time);
  const int divisor = is_pending && worker_count_ > environment_.get_node_count() ? 2 : 5;
  if (unsaved_time >= std::max<Seconds>({min_interval, search_time / divisor, break_even_interval}))
    return true;
  if (is_pending) return false;

  // While the depths grow, that interval can grow faster than the time passes.
  if (snapshot_bytes_ >= 2 * checkpoint_bytes_ &&
      unsaved_time >= std::max<Seconds>({min_interval, search_time / 2, 2 * cost / replay_share}))
    return true;

  // While failures repeat, a replay must fit between two of them.
  constexpr std::uint64_t kMinStepCount = 3;
  return recovery_count > 1 &&
         step_count_ - checkpoint_step_count_ >= std::max(kMinStepCount, step_count_ / 3) &&
         unsaved_time >= std::min(break_even_interval, failure_time / 6);
}

// Until then, a failure would replay whole steps. A pending checkpoint can precede a member's gap,
// or be too large for the disks.
bool SnapshotSchedule::is_gap_checkpoint_due(const wire::SearchState& state) const {
  return gap_count_ > 0 &&
         (state.pending_checkpoint_step() == 0 || gap_count_ > checkpoint_gap_count_ ||
          (2 * snapshot_bytes_ < checkpoint_bytes_ && !is_copying_));
}

bool SnapshotSchedule::is_snapshot_due(const wire::SearchState& state) const {
  if (awaits_snapshot_size(state)) return false;
  // A search that spills waits for the disk. Any other loses one of its threads to the compression.
  constexpr int kMaxIntervalsPerWriteTime = 30;
  const int thread_count = has_spilled_ ? 1 : std::max(static_cast<int>(state.thread_count()), 1);
  const int intervals_per_write_time = std::max(kMaxIntervalsPerWriteTime / thread_count, 4);
  const Duration interval =
      state.members_size() == 1 ? tuning_.solo_snapshot_interval : tuning_.snapshot_interval;
  // While the depths grow, the last write says little about the next. The compression takes about
  // 4 ns per byte of a step's output, and may take 1% of a distributed search's threads.
  constexpr std::chrono::nanoseconds kIntervalPerByte(400);
  const std::uint64_t compressed_bytes =
      state.table_load() > 0 && state.width() > 1 && !has_full_log_ ? snapshot_bytes_ : 0;
  return environment_.clock->get_time() - snapshot_time_ >=
         std::max<Seconds>({interval, write_time_ * intervals_per_write_time,
                            kIntervalPerByte * compressed_bytes / thread_count});
}

void SnapshotSchedule::add_directives(const wire::SearchState& state,
                                      wire::RoundSummary& directives) const {
  directives.set_requests_snapshot(is_snapshot_due(state));
  // No other member logs the output of a search with a width of 1.
  const bool needs_copy = directives.requests_snapshot() && (has_full_log_ || state.width() <= 1) &&
                          state.pending_checkpoint_step() == 0;
  // A checkpoint that the disks refuse would stay in memory. A sole member's copy goes elsewhere.
  const bool has_space =
      state.width() <= 1 ||
      has_space_for_snapshot(free_disk_bytes_, snapshot_bytes_, state.table_load() > 0);
  directives.set_requests_checkpoint(
      directives.requests_checkpoint() ||
      (environment_.roster->get_size() > 1 && has_space &&
       (needs_copy || is_gap_checkpoint_due(state) || is_checkpoint_due(state))));
  directives.set_keeps_third_copy(needs_third_copy(state));
  // Nodes that are too slow for the copies must not keep every checkpoint from being confirmed.
  const bool replaces_pending =
      directives.requests_checkpoint() && state.pending_checkpoint_step() != 0;
  directives.set_copies_to_nodes(!replaces_pending && is_node_checkpoint_due(state));
}

}  // namespace neroli
