#include "storage/posix_file_system.h"

#include <fcntl.h>
#include <gmock/gmock.h>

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

TEST_F(PosixFileSystemTest, TemporaryFilesLeaveNoName) {
  directory_.write_file("new/positions/.temporary-7", "left by a crash");
  const std::shared_ptr<File> file = create_posix_file_system(path_)->create_temporary_file();
  file->append_bytes("abc");
  EXPECT_EQ(file->read_bytes(0, 3), "abc");
  EXPECT_THAT(file_system_->list_files(), IsEmpty());
  EXPECT_TRUE(std::filesystem::is_empty(path_));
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
