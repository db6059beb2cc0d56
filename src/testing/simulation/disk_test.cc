#include "testing/simulation/disk.h"

#include <gmock/gmock.h>

#include "base/errors.h"

namespace neroli::simulation {
namespace {

class DiskTest : public ::testing::Test {
 protected:
  Disk disk;
  std::unique_ptr<FileSystem> file_system = disk.mount_file_system();
};

TEST_F(DiskTest, RemovedFileStaysReadableUntilClosed) {
  std::shared_ptr<File> file = file_system->create_file("run");
  EXPECT_EQ(file->append_bytes("abc"), 0);
  EXPECT_EQ(file->append_bytes("def"), 3);
  file_system->remove_file("run");
  EXPECT_THROW(file_system->open_file("run"), StorageError);
  EXPECT_EQ(file->read_bytes(2, 3), "cde");
  EXPECT_THROW(std::ignore = file->read_bytes(4, 3), CorruptDataError);
  EXPECT_EQ(disk.get_used_bytes(), 6);
  file.reset();
  EXPECT_EQ(disk.get_used_bytes(), 0);
}

TEST_F(DiskTest, FullDiskWritesPrefix) {
  disk.set_capacity(2);
  const std::shared_ptr<File> file = file_system->create_temporary_file();
  EXPECT_THROW(file->append_bytes("abc"), DiskFullError);
  EXPECT_EQ(file->get_size(), 2);
}

TEST_F(DiskTest, FaultyDiskThrows) {
  disk.set_faulty(true);
  EXPECT_THROW(file_system->list_files(), StorageError);
}

TEST_F(DiskTest, UnmountedViewRemovesNothing) {
  file_system->create_file("run");
  disk.unmount_file_systems();
  file_system->remove_file("run");
  EXPECT_THAT(disk.mount_file_system()->list_files(), ::testing::ElementsAre("run"));
}

TEST_F(DiskTest, DamageChangesRestoredSnapshot) {
  const DiskSnapshot snapshot{{"run", "contents"}};
  Random random(1);
  for (int trial = 0; trial < 100; ++trial) {
    disk.restore_snapshot(snapshot);
    EXPECT_EQ(disk.take_snapshot(), snapshot);
    disk.damage_random_file(random);
    EXPECT_NE(disk.take_snapshot(), snapshot);
  }
}

}  // namespace
}  // namespace neroli::simulation
