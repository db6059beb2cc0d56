#pragma once

#include <cstdint>

#include "runtime/environment.h"

namespace neroli {

// Detects a disk that hangs. Its node still answers pings, so no peer would. Either the file thread
// completes nothing, or one operation blocks any thread: tasks spill and read on compute threads.
class DiskWatchdog {
 public:
  DiskWatchdog(Executor& file_executor, const FileSystem& file_system)
      : file_executor_(file_executor), file_system_(file_system) {}

  static constexpr std::uint64_t kUrgentCheckCount = 7;

  // Call it about once a second. Returns true once per hang. With `is_urgent`, a shorter one
  // counts.
  bool check_progress(bool is_urgent = false) {
    const bool was_hung = is_hung();
    const std::uint64_t completed_count = file_executor_.get_completed_count();
    stalled_check_count_ =
        is_probing_ && completed_count == completed_count_ ? stalled_check_count_ + 1 : 0;
    completed_count_ = completed_count;
    const std::uint64_t operation_id = file_system_.get_oldest_operation_id();
    blocked_check_count_ =
        operation_id != 0 && operation_id == operation_id_ ? blocked_check_count_ + 1 : 0;
    operation_id_ = operation_id;
    if (!was_hung) max_check_count_ = is_urgent ? kUrgentCheckCount : kHungCheckCount;
    return is_hung() && !was_hung;
  }

  // Makes the file thread owe a completion.
  void start_probe() {
    if (is_probing_) return;
    is_probing_ = true;
    file_executor_.submit_work([] {},
                               [this] {
                                 is_probing_ = false;
                                 stalled_check_count_ = 0;
                               });
  }

  [[nodiscard]] bool is_hung() const {
    return stalled_check_count_ >= max_check_count_ || blocked_check_count_ >= max_check_count_;
  }

 private:
  static constexpr std::uint64_t kHungCheckCount = 15;

  Executor& file_executor_;
  const FileSystem& file_system_;
  std::uint64_t max_check_count_ = kHungCheckCount;
  std::uint64_t completed_count_ = 0;
  std::uint64_t stalled_check_count_ = 0;
  bool is_probing_ = false;
  std::uint64_t operation_id_ = 0;
  std::uint64_t blocked_check_count_ = 0;
};

}  // namespace neroli
