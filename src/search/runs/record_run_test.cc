#include "search/runs/record_run.h"

#include <gtest/gtest.h>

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
