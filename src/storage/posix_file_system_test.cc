#include "storage/posix_file_system.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <thread>

#include "base/errors.h"
#include "storage/file_descriptor.h"
#include "tests/support/test_directory.h"

namespace neroli {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class PosixFileSystemTest : public ::testing::Test {
 protected:
  TestDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "new" / "positions";
  std::unique_ptr<FileSystem> file_system_ = create_posix_file_system(path_);
};

TEST_F(PosixFileSystemTest, AppendsReadsAndReopens) {
  const std::shared_ptr<File> file = file_system_->create_file("b");
  EXPECT_EQ(file->append_bytes("abc"), 0);
  EXPECT_EQ(file->append_bytes("def"), 3);
  EXPECT_EQ(file->read_bytes(2, 3), "cde");
  EXPECT_EQ(file_system_->open_file("b")->get_size(), 6);
  file_system_->create_file("a");
  EXPECT_THAT(file_system_->list_files(), ElementsAre("a", "b"));
}

TEST_F(PosixFileSystemTest, ReportsAnOperationOfAnotherThreadWhileItRuns) {
  const std::shared_ptr<File> file = file_system_->create_file("a");
  file->append_bytes(std::string(1 << 20, 'x'));
  EXPECT_EQ(file_system_->get_oldest_operation_id(), 0);
  {
    const std::jthread reader([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) std::ignore = file->read_bytes(0, file->get_size());
    });
    while (file_system_->get_oldest_operation_id() == 0) std::this_thread::yield();
  }
  EXPECT_THROW(std::ignore = file->read_bytes(1, file->get_size()), CorruptDataError);
  EXPECT_EQ(file_system_->get_oldest_operation_id(), 0);
}

TEST_F(PosixFileSystemTest, CreatesItsDirectoryAgainAfterADeletion) {
  std::filesystem::remove_all(path_.parent_path());
  EXPECT_EQ(file_system_->list_files().size(), 0);
  file_system_->create_file("a");
  EXPECT_THAT(file_system_->list_files(), ElementsAre("a"));
  std::filesystem::remove_all(path_);
  EXPECT_EQ(file_system_->create_temporary_file()->append_bytes("abc"), 0);
}

TEST_F(PosixFileSystemTest, RejectsARangeBeyondTheEndWithoutAllocatingIt) {
  const std::shared_ptr<File> file = file_system_->create_file("a");
  file->append_bytes("abc");
  EXPECT_THROW(std::ignore = file->read_bytes(1, 3), CorruptDataError);
  EXPECT_THROW(std::ignore = file->read_bytes(2, SIZE_MAX), CorruptDataError);
  EXPECT_THROW(std::ignore = file->read_bytes(UINT64_MAX, 2), CorruptDataError);
}

TEST_F(PosixFileSystemTest, OpenFileSurvivesReplacementAndRemoval) {
  const std::shared_ptr<File> file = file_system_->create_file("a");
  file->append_bytes("old");
  EXPECT_EQ(file_system_->create_file("a")->get_size(), 0);
  file_system_->remove_file("a");
  file_system_->remove_file("a");
  EXPECT_EQ(file->read_bytes(0, 3), "old");
  EXPECT_THROW(file_system_->open_file("a"), StorageError);
}

TEST_F(PosixFileSystemTest, RemovesTemporaryFilesWithTheirLastReference) {
  directory_.write_file("new/positions/.temporary-7", "left by a crash");
  std::shared_ptr<File> file = create_posix_file_system(path_)->create_temporary_file();
  file->append_bytes("abc");
  EXPECT_EQ(file->read_bytes(0, 3), "abc");
  EXPECT_THAT(file_system_->list_files(), IsEmpty());
  file = nullptr;
  EXPECT_TRUE(std::filesystem::is_empty(path_));
}

TEST_F(PosixFileSystemTest, KeepsFewDescriptorsForManyFiles) {
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto initial_count = count_descriptors();
  std::vector<std::shared_ptr<File>> files;
  for (int index = 0; index < 900; ++index) {
    const std::string name = std::to_string(index);
    files.push_back(index % 3 == 0 ? file_system_->create_temporary_file()
                                   : file_system_->create_file(name));
    files.back()->append_bytes(name);
    if (index % 3 == 1) file_system_->remove_file(name);
  }
  for (int index = 0; index < 900; ++index) {
    EXPECT_EQ(files[index]->read_bytes(0, files[index]->get_size()), std::to_string(index));
  }
  EXPECT_LE(count_descriptors(), initial_count + 64);
  files.clear();
  file_system_ = nullptr;
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(path_), {}), 300);
}

TEST_F(PosixFileSystemTest, LeavesFreeSpaceForTheJobStore) {
  const auto file_system =
      create_posix_file_system(path_, {.min_free_bytes = std::filesystem::space(path_).capacity});
  EXPECT_THROW(file_system->create_temporary_file()->append_bytes("x"), DiskFullError);
}

TEST_F(PosixFileSystemTest, LimitsAllFilesToMaxBytes) {
  file_system_->create_file("earlier")->append_bytes("1234");
  const auto file_system = create_posix_file_system(path_, {.max_bytes = 10});
  EXPECT_EQ(file_system->get_usage().capacity_bytes, 10);
  EXPECT_EQ(file_system->get_free_bytes(), 6) << "a file of an earlier process counts";

  std::shared_ptr<File> temporary_file = file_system->create_temporary_file();
  temporary_file->append_bytes("12345");
  const std::shared_ptr<File> named_file = file_system->create_file("named");
  EXPECT_THROW(named_file->append_bytes("12"), DiskFullError);
  EXPECT_EQ(file_system->get_usage().used_bytes, 9);
  temporary_file = nullptr;
  named_file->append_bytes("123456");

  std::shared_ptr<File> earlier_file = file_system->open_file("earlier");
  file_system->remove_file("earlier");
  EXPECT_THROW(named_file->append_bytes("7"), DiskFullError) << "an open file keeps its space";
  EXPECT_EQ(earlier_file->read_bytes(1, 3), "234");
  earlier_file = nullptr;
  named_file->append_bytes("7890");
  const DiskUsage usage = file_system->get_usage();
  EXPECT_EQ(usage.used_bytes, 10);
  EXPECT_EQ(usage.read_bytes, 3);
  EXPECT_EQ(usage.written_bytes, 15);
}

TEST_F(PosixFileSystemTest, CountsMemoryBackedFilesAsMemory) {
  std::string directory = "/dev/shm/neroli-test-XXXXXX";
  if (!is_memory_backed("/dev/shm") || mkdtemp(directory.data()) == nullptr) GTEST_SKIP();
  const MemoryAccountant accountant(5);
  std::shared_ptr<File> file =
      create_posix_file_system(directory, {accountant})->create_temporary_file();
  file->append_bytes("abc");
  EXPECT_THROW(file->append_bytes("def"), DiskFullError);
  file = nullptr;
  EXPECT_EQ(accountant.get_reserved_bytes(), 0);
  std::filesystem::remove(directory);
}

TEST_F(PosixFileSystemTest, RejectsNamesOutsideTheDirectory) {
  for (const char* name : {"", ".", "..", "../a", "a/b"}) {
    EXPECT_THROW(file_system_->create_file(name), StorageError) << name;
  }
}

TEST(FileDescriptorTest, ReportsAFullDisk) {
  EXPECT_THROW(FileDescriptor("/dev/full", O_WRONLY).write_bytes(0, "x"), DiskFullError);
}

}  // namespace
}  // namespace neroli
