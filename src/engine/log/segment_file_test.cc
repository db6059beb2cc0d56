#include "engine/log/segment_file.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "testing/simulation/disk.h"

namespace neroli {
namespace {

class SegmentFileTest : public ::testing::Test {
 protected:
  SegmentFileTest() {
    append_entry("first block");
    first_entry_size = disk.get_used_bytes();
    append_entry("second block");
    bytes = disk.take_snapshot().at("log");
  }

  void append_entry(const std::string& content) {
    const std::string buffer = SegmentFile::create_buffer();
    std::vector<LogBlock> blocks{
        {.offset = buffer.size(), .size = static_cast<std::uint32_t>(content.size())}};
    file.append_blocks(buffer + content, blocks);
    file.append_footer({}, blocks);
  }

  // Returns the blocks that a new process reads from a file of `contents`.
  std::vector<std::string> read_blocks(const std::string& contents) {
    disk.restore_snapshot({{"log", contents}});
    SegmentFile reopened(*file_system, "log");
    std::vector<std::string> blocks;
    for (const SegmentFile::Footer& footer : reopened.read_footers())
      blocks.push_back(reopened.read_block(footer.blocks.at(0)));
    return blocks;
  }

  simulation::Disk disk;
  std::unique_ptr<FileSystem> file_system = disk.mount_file_system();
  SegmentFile file{*file_system, "log"};
  std::size_t first_entry_size = 0;
  std::string bytes;
};

TEST_F(SegmentFileTest, ReadsTheEntriesOfAnEarlierProcess) {
  EXPECT_EQ(read_blocks(bytes), (std::vector<std::string>{"first block", "second block"}));
}

TEST_F(SegmentFileTest, KeepsTheEntriesBeforeATruncation) {
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(read_blocks(bytes.substr(0, size)).size(), size < first_entry_size ? 0 : 1)
        << "size=" << size;
  }
}

TEST_F(SegmentFileTest, OmitsAnEntryWithACorruptFooter) {
  bytes.back() ^= 1;
  EXPECT_EQ(read_blocks(bytes).size(), 1);
}

TEST_F(SegmentFileTest, RejectsACorruptBlock) {
  bytes[bytes.find("second")] ^= 1;
  EXPECT_THROW(read_blocks(bytes), CorruptDataError);
}

TEST_F(SegmentFileTest, AppendsNothingAfterAPartialWrite) {
  disk.set_capacity(bytes.size() + 1);
  EXPECT_THROW(append_entry("third block"), DiskFullError);
  disk.set_capacity(simulation::Disk::kUnlimitedCapacity);
  EXPECT_THROW(append_entry("fourth block"), StorageError);
}

}  // namespace
}  // namespace neroli
