#pragma once

#include <cstdint>
#include <memory>

#include "engine/resources/attempt_context.h"
#include "runtime/environment.h"

namespace neroli {

inline constexpr const char* kHungDiskDetail = "the disk does not respond";

// Detects a disk that hangs. Its node still answers pings, so no peer would.
class DiskWatchdog {
 public:
  DiskWatchdog(Executor& file_executor, FileSystem& file_system)
      : file_executor_(file_executor), file_system_(file_system) {}

  // Call it about once a second. Returns true once per hang.
  bool check_progress() {
    const std::uint64_t completed_count = file_executor_.get_completed_count();
    stalled_check_count_ =
        is_probing_ && completed_count == completed_count_ ? stalled_check_count_ + 1 : 0;
    completed_count_ = completed_count;
    return stalled_check_count_ == kHungCheckCount;
  }

  // Makes the file thread owe a completion that needs the disk. Tasks spill on the compute threads,
  // so the file thread can be idle while they hang. A disk that reports an error does not hang.
  void start_probe() {
    if (is_probing_) return;
    is_probing_ = true;
    file_executor_.submit_work(
        [&file_system = file_system_] {
          capture_failure([&] {
            const std::shared_ptr<File> file = file_system.create_temporary_file();
            file->append_bytes("\n");
            file->sync_file();
          });
        },
        [this] { is_probing_ = false; });
  }

  [[nodiscard]] bool is_hung() const {
    return is_probing_ && stalled_check_count_ >= kHungCheckCount;
  }

 private:
  static constexpr std::uint64_t kHungCheckCount = 15;

  Executor& file_executor_;
  FileSystem& file_system_;
  std::uint64_t completed_count_ = 0;
  std::uint64_t stalled_check_count_ = 0;
  bool is_probing_ = false;
};

}  // namespace neroli
