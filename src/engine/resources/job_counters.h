#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "engine/protocol/round_summary.h"
#include "engine/resources/speed_estimate.h"
#include "engine/resources/thread_wait_time.h"
#include "runtime/environment.h"

namespace neroli {

// A node's failures to store the runs that exceed its memory, and its persistent read errors.
struct StorageFailures {
  void record_failure(const wire::Failure& failure, std::uint64_t progress) {
    last = failure;
    if (failure.is_disk_full()) ++full_disk_count;
    // A return is no retry: the job has not waited for space.
    has_failed_return = std::exchange(has_returned, false) && progress <= max_progress;
    if (!has_failed_return) count = progress > max_progress ? 1 : count + 1;
    max_progress = std::max(progress, max_progress);
  }

  // The node takes no work until a driver clears it, or it returns with fewer ranges.
  std::optional<wire::Failure> last;
  // When any member's full disk ended this node's last attempt, until the search continues.
  std::optional<wire::StorageLoad> load = std::nullopt;
  std::uint64_t failed_run_bytes = 0;  // Its run_bytes at the last such time.
  std::uint32_t full_disk_count = 0;   // Since a driver has last cleared `last`.
  std::uint32_t count = 0;             // Those at no greater progress than max_progress.
  std::uint32_t retry_count = 0;       // How often a driver has cleared `last` after a wait.
  Duration wait_search_time{};         // The search's time when this node last made it wait.
  std::uint64_t max_progress = 0;
  bool has_returned = false;                    // With fewer ranges, since the last failure.
  bool has_failed_return = false;               // The last failure followed that, without progress.
  std::optional<TimePoint> first_decline_time;  // When one first kept this node from driving.
};

// A node's failures to read its position files.
class ReadErrors {
 public:
  void record_error(TimePoint now) {
    previous_time_ = std::exchange(last_time_, now);
    has_resumed_ = false;
  }
  // For an error that recurs in each attempt while the disk is unreadable. Several such attempts
  // without progress in between become a failure in `storage`. It takes more of them while
  // `verified_read_count`, which is that of the node's RunStore, grows between the errors.
  void record_recurring_error(TimePoint now, std::uint64_t attempt_id, const wire::Failure& error,
                              std::uint64_t verified_read_count, StorageFailures& storage) {
    record_error(now);
    if (std::exchange(last_attempt_id_, attempt_id) == attempt_id) return;
    if (std::exchange(verified_read_count_, verified_read_count) < verified_read_count)
      consecutive_count_ = 0;
    ++consecutive_count_;
    ++recurring_count_;
    const bool is_persistent =
        consecutive_count_ >= kPersistentErrorCount || recurring_count_ >= kMaxSporadicErrorCount;
    if (is_persistent && !storage.last) storage.record_failure(error, max_progress_);
  }
  // `progress` is SearchState.progress after a round.
  void record_progress(std::uint64_t progress) {
    if (progress <= max_progress_) return;
    max_progress_ = progress;
    recurring_count_ = 0;
    consecutive_count_ = 0;
  }
  void record_resumption() { has_resumed_ = true; }

  // A single read error can be a bad sector, whose file is not read again.
  [[nodiscard]] bool is_disk_unreadable(TimePoint now) const {
    return previous_time_ > now - kErrorLifetime;
  }
  // Until the search has resumed, each copy on an unreadable disk would fail another replay.
  [[nodiscard]] bool refuses_copies(TimePoint now) const {
    return !has_resumed_ && is_disk_unreadable(now);
  }

 private:
  static constexpr Duration kErrorLifetime = std::chrono::minutes(10);
  static constexpr std::uint32_t kPersistentErrorCount = 3;
  static constexpr std::uint32_t kMaxSporadicErrorCount = 16;

  TimePoint last_time_ = TimePoint::min();
  TimePoint previous_time_ = TimePoint::min();
  std::uint64_t max_progress_ = 0;
  std::uint64_t last_attempt_id_ = 0;
  std::uint64_t verified_read_count_ = 0;  // At the last recurring error.
  std::uint32_t recurring_count_ = 0;
  std::uint32_t consecutive_count_ = 0;  // The recurring errors since the last verified read.
  bool has_resumed_ = true;              // Since the last error.
};

// One node's counters for one job, across its attempts. The lists are indexed by Counter.
struct JobCounters {
  // A machine that stays slow would otherwise cost a handover after each `duration`.
  void record_retirement(TimePoint now, Duration duration) {
    constexpr int kMaxDoublingCount = 6;
    retired_until = now + duration * (1 << std::min(retirement_count++, kMaxDoublingCount));
  }

  // Returns what the timeouts of the job's peers grow by. A false suspicion costs more than a step,
  // and long steps delay messages by seconds, also in a replay and between two attempts.
  [[nodiscard]] Duration get_extra_timeout() const {
    constexpr int kStepsPerExtraTimeout = 2;
    return std::min<Duration>(step_duration / kStepsPerExtraTimeout, std::chrono::seconds(10));
  }

  SumList pending;     // Not yet in any report.
  SumList totals;      // The whole job's, at the last round that this node completed.
  SumList unreported;  // This node's report on the round after that, if that round was aborted.
  std::uint64_t next_epoch = 0;  // This and the next two fields are those of InviteReply.
  bool has_planned_end = false;
  bool has_aborted_tasks = false;
  SpeedEstimate speed;
  std::shared_ptr<ThreadWaitTime> thread_wait_time = std::make_shared<ThreadWaitTime>();
  Duration reported_wait_time{};  // Its wait_time at the last report.
  StorageFailures storage_failures;
  // True if the search has lost a machine or data since its start, or since Invite.discards_search,
  // or if a node's process has first heard of it in a recovery. Its disks can then have filled
  // although an undisturbed search would fit. Unset until the node hears of the search.
  std::optional<bool> is_disturbed;
  std::uint64_t discarding_attempt_id = 0;  // The last one with Invite.discards_search.
  ReadErrors read_errors;
  // This driver has found failed links between live nodes, which must not relay its calls.
  bool has_partial_cut = false;
  bool is_disk_excluded = false;               // By the last invitation, for its read errors.
  TimePoint retired_until = TimePoint::min();  // The node was a straggler, and takes no work.
  std::map<NodeId, int> stall_report_counts;   // By suspect; see AttemptLinks::check_deliveries.
  int retirement_count = 0;
  Duration step_duration{};  // Of the last whole step, or of any longer round since.
  // Not yet in any report. By the driver's process, because a concurrent submission starts a second
  // search, as does one that is repeated after the driver has lost its uncommitted record.
  std::map<BootId, std::uint64_t> late_expansion_counts;
};

}  // namespace neroli
