#include "engine/member/disk_watchdog.h"

#include <gtest/gtest.h>

#include "testing/simulation/disk.h"

namespace neroli {
namespace {

// Runs work at once. While `is_disk_hung`, work that has accessed the disk never completes.
class HangingExecutor final : public Executor {
 public:
  void submit_work(std::function<void()> work, std::function<void()> completion) override {
    const std::int64_t byte_count = disk.get_transferred_bytes();
    work();
    if (is_disk_hung && disk.get_transferred_bytes() != byte_count) return;
    ++completed_count_;
    completion();
  }
  [[nodiscard]] std::size_t get_thread_count() const override { return 1; }
  [[nodiscard]] std::uint64_t get_completed_count() const override { return completed_count_; }

  simulation::Disk disk;
  bool is_disk_hung = false;

 private:
  std::uint64_t completed_count_ = 0;
};

TEST(DiskWatchdogTest, DetectsAHangAlthoughTheFileThreadHasNoOtherWork) {
  HangingExecutor executor;
  const std::unique_ptr<FileSystem> file_system = executor.disk.mount_file_system();
  DiskWatchdog watchdog(executor, *file_system);
  const auto count_reports = [&] {
    int report_count = 0;
    for (int second = 0; second < 17; ++second) {
      report_count += watchdog.check_progress() ? 1 : 0;
      watchdog.start_probe();
    }
    return report_count;
  };
  EXPECT_EQ(count_reports(), 0);
  EXPECT_EQ(executor.disk.get_used_bytes(), 0);
  executor.disk.set_faulty(true);
  EXPECT_EQ(count_reports(), 0);

  executor.disk.set_faulty(false);
  executor.is_disk_hung = true;
  EXPECT_EQ(count_reports(), 1);
  EXPECT_TRUE(watchdog.is_hung());
}

}  // namespace
}  // namespace neroli
