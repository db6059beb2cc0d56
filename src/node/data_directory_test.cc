#include "node/data_directory.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <tuple>

#include "base/errors.h"
#include "tests/support/test_directory.h"

namespace neroli {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(DataDirectoryTest, IsLockedWhileInUseAndBoundToItsNode) {
  const TestDirectory parent;
  const std::filesystem::path path = parent.get_path() / "data";
  const auto open_directory = [&](std::uint64_t cluster_id, NodeId node_id) {
    return [=] { const DataDirectory directory(path, cluster_id, node_id); };
  };
  {
    const DataDirectory directory(path, 7, 1);
    EXPECT_THAT(open_directory(7, 1), ThrowsMessage<StorageError>(HasSubstr("in use")));
  }
  EXPECT_THAT(open_directory(7, 2), ThrowsMessage<InputError>(HasSubstr("belongs to")));
  EXPECT_THAT(open_directory(8, 1), ThrowsMessage<InputError>(HasSubstr("belongs to")));
  EXPECT_NO_THROW(open_directory(7, 1)());
}

TEST(DataDirectoryTest, WorkerStartsWithoutADirectoryIdThatItCannotWrite) {
  const TestDirectory directory;
  const auto read_directory_id = [&] {
    return DataDirectory(directory.get_path(), 7, std::nullopt).get_worker_directory_id();
  };
  ASSERT_NE(read_directory_id(), "");
  std::filesystem::remove(directory.get_path() / "directory-id");  // As release 0.5.0 left it.
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit zero_limit{0, limit.rlim_max};
  ::setrlimit(RLIMIT_FSIZE, &zero_limit);
  EXPECT_NO_THROW(EXPECT_EQ(read_directory_id(), ""));
  ::setrlimit(RLIMIT_FSIZE, &limit);
  EXPECT_NE(read_directory_id(), "");
}

// A process on another NFS host holds no lock on the directory itself.
TEST(DataDirectoryTest, IsRefusedWhileOnlyItsLockFileIsHeld) {
  const TestDirectory directory;
  const FileDescriptor lock(directory.get_path() / "lock", O_RDWR | O_CREAT);
  ASSERT_TRUE(lock.try_lock());
  EXPECT_THAT([&] { DataDirectory(directory.get_path(), 7, std::nullopt); },
              ThrowsMessage<StorageError>(HasSubstr("in use")));
}

TEST(DataDirectoryTest, IsLockedAndBoundAgainAfterItsDeletion) {
  const TestDirectory parent;
  const std::filesystem::path path = parent.get_path() / "data";
  {
    DataDirectory directory(path, 7, 1);
    directory.restore_directory();
    std::filesystem::remove_all(path);
    directory.restore_directory();
    EXPECT_THAT([&] { DataDirectory(path, 7, 1); },
                ThrowsMessage<StorageError>(HasSubstr("in use")));
  }
  EXPECT_THAT([&] { DataDirectory(path, 7, 2); },
              ThrowsMessage<InputError>(HasSubstr("belongs to")));
}

TEST(DataDirectoryTest, IsNotRestoredWithoutItsParentOrOverAnotherClustersDirectory) {
  const TestDirectory root;
  const std::filesystem::path path = root.get_path() / "cluster" / "data";
  DataDirectory directory(path, 7, 1);
  std::filesystem::rename(path.parent_path(), root.get_path() / "previous");
  EXPECT_THROW(directory.restore_directory(), StorageError);
  EXPECT_FALSE(std::filesystem::exists(path.parent_path()));

  std::ignore = DataDirectory(path, 8, 1);
  EXPECT_THAT([&] { directory.restore_directory(); },
              ThrowsMessage<StorageError>(HasSubstr("belongs to")));
  EXPECT_NO_THROW(DataDirectory(path, 8, 1));
}

TEST(DataDirectoryTest, RepairsAFlippedBitInItsIdentity) {
  const TestDirectory parent;
  const std::filesystem::path path = parent.get_path() / "data";
  std::ignore = DataDirectory(path, 7, 1);
  const std::string identity = read_small_file(path / "identity", 256);
  for (const char* name : {"identity", "identity.copy"}) {
    for (std::size_t index = 0; index < identity.size(); ++index) {
      std::string damaged_identity = identity;
      damaged_identity[index] ^= 1;
      std::ofstream(path / name) << damaged_identity;
      EXPECT_NO_THROW(DataDirectory(path, 7, 1)) << damaged_identity;
      EXPECT_EQ(read_small_file(path / name, 256), identity);
    }
  }
}

}  // namespace
}  // namespace neroli
