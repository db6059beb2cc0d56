#pragma once

#include <cstdint>

#include "runtime/environment.h"

namespace neroli {

// Detects a disk that hangs. Its node still answers pings, so no peer would.
class DiskWatchdog {
 public:
  explicit DiskWatchdog(Executor& file_executor) : file_executor_(file_executor) {}

  // Call it about once a second. Returns true once per hang.
  bool check_progress() {
    const std::uint64_t completed_count = file_executor_.get_completed_count();
    stalled_check_count_ =
        is_probing_ && completed_count == completed_count_ ? stalled_check_count_ + 1 : 0;
    completed_count_ = completed_count;
    return stalled_check_count_ == kHungCheckCount;
  }

  // Makes the file thread owe a completion.
  void start_probe() {
    if (is_probing_) return;
    is_probing_ = true;
    file_executor_.submit_work([] {}, [this] { is_probing_ = false; });
  }

  [[nodiscard]] bool is_hung() const {
    return is_probing_ && stalled_check_count_ >= kHungCheckCount;
  }

 private:
  static constexpr std::uint64_t kHungCheckCount = 15;

  Executor& file_executor_;
  std::uint64_t completed_count_ = 0;
  std::uint64_t stalled_check_count_ = 0;
  bool is_probing_ = false;
};

}  // namespace neroli
