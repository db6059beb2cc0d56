#include "search/runs/record_run.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "base/errors.h"

namespace neroli {
namespace {

Run write_single_record(std::string_view payload, std::string_view payload_tail = {}) {
  const PartitionMap map;
  std::vector<OwnedRun> runs;
  RecordWriter writer(map, runs);
  writer.append_record(7, payload, payload_tail);
  writer.finish_runs();
  return runs.at(0).run;
}

TEST(RecordRunTest, RefusesARecordThatFitsInNoMessage) {
  EXPECT_THROW(write_single_record(std::string(kMaxSearchRecordBytes, 'a'), "b"),
               RepresentationError);
}

TEST(RecordRunTest, InterleavedOwnersGetTheirRecordsInAscendingRuns) {
  const PartitionMap map{{0, 10, 20, 30}, {1, 0, 1, 2}};
  const auto create_payload = [](KeyWord prefix) {
    return std::string(prefix == 25 ? 200'000 : 500 * prefix, static_cast<char>(prefix));
  };
  std::vector<OwnedRun> runs;
  RecordWriter writer(map, runs);
  for (KeyWord prefix = 0; prefix < 60; ++prefix)
    writer.append_record(prefix, create_payload(prefix));
  writer.finish_runs();
  std::vector<KeyWord> prefixes;
  for (const auto& [owner, run] : runs) {
    EXPECT_TRUE(std::ranges::is_sorted(run.chunks, {}, &Chunk::first_prefix));
    KeyDigest digest;
    for (const Chunk& chunk : run.chunks) {
      const KeyWord prefix = prefixes.emplace_back(chunk.first_prefix);
      EXPECT_EQ(owner, map.find_owner(prefix));
      EXPECT_EQ(chunk.key_offset, digest.count);
      EXPECT_EQ(get_chunk_slice(run, chunk).payload, create_payload(prefix));
      digest += compute_record_digest({prefix, create_payload(prefix)});
    }
    EXPECT_EQ(run.digest, digest);
  }
  std::ranges::sort(prefixes);
  EXPECT_TRUE(std::ranges::equal(prefixes, std::views::iota(KeyWord{0}, KeyWord{60})));
}

TEST(RecordRunTest, DigestCoversThePayload) {
  const KeyDigest digest = write_single_record("abcd").digest;
  EXPECT_EQ(write_single_record("ab", "cd").digest, digest);
  const KeyDigest other_digest = write_single_record("abce").digest;
  EXPECT_NE(other_digest, digest);
  EXPECT_EQ(other_digest.checksum & kRecordSizeChecksumMask,
            digest.checksum & kRecordSizeChecksumMask);
}

TEST(RecordRunTest, ReadersDetectAChangedPayload) {
  neroli::Run run = write_single_record("abcd");
  const auto compute_read_digest = [&] {
    const RunSlice slice{run.chunks, run.payload};
    const PrefixInterval all_prefixes;
    std::vector<RecordView> records;
    return list_records({&slice, 1}, {&all_prefixes, 1}, records);
  };
  EXPECT_EQ(compute_read_digest(), run.digest);
  EXPECT_NO_THROW(split_record_run(run, {}));
  run.payload[1] = 'x';
  EXPECT_NE(compute_read_digest(), run.digest);
  EXPECT_THROW(split_record_run(run, {}), CorruptDataError);
}

}  // namespace
}  // namespace neroli
