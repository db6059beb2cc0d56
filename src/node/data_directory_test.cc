#include "node/data_directory.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace neroli
