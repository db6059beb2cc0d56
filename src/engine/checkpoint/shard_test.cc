#include "engine/checkpoint/shard.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "base/errors.h"
#include "engine/resources/test_helpers.h"
#include "puzzle/canonical_form.h"
#include "puzzle/formats/puzzle_file.h"

namespace neroli {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using ::testing::UnorderedElementsAre;
using KeysByRole = std::map<RunRole, std::vector<KeyWord>>;

std::string serialize_shard(const Shard& shard, std::size_t block_size = 64) {
  ShardSerializer serializer(std::make_shared<Shard>(shard));
  std::string bytes;
  while (!serializer.is_finished()) bytes += serializer.read_block(block_size);
  return bytes;
}

KeysByRole read_keys(const Shard& shard) {
  KeysByRole keys;
  visit_shard_runs(
      shard, [](const PrefixInterval& /*bounds*/) { return true; },
      [&](RunRole role, const Run& run) {
        decode_slice({run.chunks, run.payload}, 1, keys[role]);
      });
  return keys;
}

class ShardTest : public ::testing::Test {
 protected:
  ShardTest() {
    shard.footer.set_format_version(kShardFormatVersion);
    shard.footer.set_key_encoding_version(kKeyEncodingVersion);
    shard.footer.set_job_id("ab12");
    shard.footer.mutable_description()->mutable_set()->set_id(255);
    shard.footer.mutable_description()->set_index(3);
    for (const auto& [role, keys] : expected_keys) shard.runs[role] = {store.add_keys(keys)};
  }

  Shard open_bytes(std::string_view bytes) const {
    std::shared_ptr<File> file = store.file_system->create_temporary_file();
    file->append_bytes(bytes);
    return open_shard(std::move(file));
  }

  TestRunStore store;
  KeysByRole expected_keys{{kPreviousRole, create_keys(0, 6000, 10)},
                           {kAcceptedRole, create_keys(5, 20, 10)}};
  Shard shard;
};

TEST_F(ShardTest, FileNameIdentifiesJobSetAndIndex) {
  EXPECT_EQ(get_shard_file_name(shard.footer), "ab12-00000000000000ff-3.shard");
  EXPECT_EQ(get_shard_job_id(get_shard_file_name(shard.footer)), "ab12");
}

TEST_F(ShardTest, FilePreservesRunsForAnyBlockSize) {
  const std::string bytes = serialize_shard(shard, 1);
  EXPECT_EQ(serialize_shard(shard, 1 << 20), bytes);
  const Shard opened = open_bytes(bytes);
  EXPECT_EQ(read_keys(opened), expected_keys);
  EXPECT_EQ(serialize_shard(opened), bytes);
}

TEST_F(ShardTest, SplitsALargeFooterIntoBlocks) {
  shard.runs = {};
  for (KeyWord key = 0; key < 5000; ++key)
    shard.runs[kGoalRole].push_back(store.add_keys(create_keys(key, 1, 1)));
  ShardSerializer serializer(std::make_shared<Shard>(shard));
  std::string bytes;
  while (!serializer.is_finished()) {
    const std::string block = serializer.read_block(1000);
    EXPECT_LE(block.size(), 2100U);
    bytes += block;
  }
  EXPECT_EQ(open_bytes(bytes).footer.runs_size(), 5000);
}

TEST_F(ShardTest, CompressesOnlyLargeRepetitiveRuns) {
  std::mt19937 random(1);
  std::vector<KeyWord>& random_keys = expected_keys[kGoalRole] = {0};
  while (random_keys.size() < 6000) random_keys.push_back(random_keys.back() + 1 + random() % 255);
  shard.runs[kGoalRole] = {store.add_keys(random_keys)};
  const Shard opened = open_bytes(serialize_shard(shard));
  EXPECT_EQ(read_keys(opened), expected_keys);
  ASSERT_EQ(opened.footer.runs_size(), 3);
  EXPECT_GT(opened.footer.runs(0).inflated_size(), 4 * opened.footer.runs(0).size());
  EXPECT_EQ(opened.footer.runs(1).inflated_size(), 0);
  EXPECT_EQ(opened.footer.runs(2).inflated_size(), 0);
}

TEST_F(ShardTest, FindsKeysInMemoryAndInFile) {
  PreparedPuzzle puzzle(
      serialize_puzzle(
          read_single_puzzle(NEROLI_SOURCE_DIRECTORY "/examples/huarong-dao.toml").puzzle),
      MemoryAccountant());
  const std::vector<KeyWord> query{0, 1, 15, 2560, 59990, 60000};
  for (const Shard& source : {shard, open_bytes(serialize_shard(shard))}) {
    EXPECT_THAT(find_shard_keys(source, query, puzzle), UnorderedElementsAre(0, 15, 2560, 59990));
  }
}

TEST_F(ShardTest, DetectsEveryTruncation) {
  const std::string bytes = serialize_shard(shard);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(open_bytes(bytes.substr(0, size)), CorruptDataError) << "size=" << size;
  }
}

TEST_F(ShardTest, DetectsBitFlipInEveryByte) {
  std::string bytes = serialize_shard(shard);
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    bytes[offset] ^= 1;
    EXPECT_THROW(read_keys(open_bytes(bytes)), CorruptDataError) << "offset=" << offset;
    bytes[offset] ^= 1;
  }
}

TEST_F(ShardTest, DetectsZeroedFile) {
  EXPECT_THROW(open_bytes(std::string(4096, '\0')), CorruptDataError);
}

TEST_F(ShardTest, RejectsOtherVersions) {
  const auto is_version_error = ThrowsMessage<CorruptDataError>(HasSubstr("format_version="));
  const auto reopen_shard = [&] { open_bytes(serialize_shard(shard)); };
  shard.footer.set_format_version(kShardFormatVersion + 1);
  EXPECT_THAT(reopen_shard, is_version_error);
  shard.footer.set_format_version(kShardFormatVersion);
  shard.footer.set_key_encoding_version(kKeyEncodingVersion + 1);
  EXPECT_THAT(reopen_shard, is_version_error);
}

}  // namespace
}  // namespace neroli
