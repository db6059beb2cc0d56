#include "engine/member/disk_watchdog.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

class IdleFileExecutor final : public Executor {
 public:
  void submit_work(std::function<void()> work, std::function<void()> completion) override {
    work();
    ++completed_count_;
    completion();
  }
  [[nodiscard]] std::size_t get_thread_count() const override { return 1; }
  [[nodiscard]] std::uint64_t get_completed_count() const override { return completed_count_; }

 private:
  std::uint64_t completed_count_ = 0;
};

class BlockedFileSystem final : public FileSystem {
 public:
  std::shared_ptr<File> create_file(const std::string& /*name*/) override { return nullptr; }
  std::shared_ptr<File> create_temporary_file() override { return nullptr; }
  std::shared_ptr<File> open_file(const std::string& /*name*/) override { return nullptr; }
  void remove_file(const std::string& /*name*/) override {}
  std::vector<std::string> list_files() override { return {}; }
  std::uint64_t get_free_bytes() override { return 0; }
  [[nodiscard]] std::uint64_t get_oldest_operation_id() const override { return operation_id; }

  std::uint64_t operation_id = 0;
};

TEST(DiskWatchdogTest, DetectsABlockedOperationAlthoughTheFileThreadWorks) {
  IdleFileExecutor executor;
  BlockedFileSystem file_system;
  DiskWatchdog watchdog(executor, file_system);
  const auto count_reports = [&](int second_count) {
    int report_count = 0;
    for (; second_count > 0; --second_count) {
      report_count += watchdog.check_progress() ? 1 : 0;
      watchdog.start_probe();
    }
    return report_count;
  };
  EXPECT_EQ(count_reports(60), 0);
  for (file_system.operation_id = 1; file_system.operation_id < 5; ++file_system.operation_id)
    EXPECT_EQ(count_reports(14), 0);

  EXPECT_EQ(count_reports(16), 1);
  EXPECT_EQ(count_reports(60), 0);
  EXPECT_TRUE(watchdog.is_hung());
  file_system.operation_id = 0;
  EXPECT_EQ(count_reports(1), 0);
  EXPECT_FALSE(watchdog.is_hung());
}

}  // namespace
}  // namespace neroli
