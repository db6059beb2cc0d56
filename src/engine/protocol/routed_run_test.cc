#include "engine/protocol/routed_run.h"
#include <gtest/gtest.h>
#include <set>
#include <vector>
#include "search/runs/record_run.h"

namespace neroli {

namespace {

std::vector<std::string> unpack_payloads(std::string_view routed_runs) {
  std::vector<std::string> payloads;
  visit_routed_runs(routed_runs, [&](const RoutedRunTrailer& trailer, std::string_view content) {
    unpack_routed_run(trailer, content,
                      [&](const RoutedRunTrailer& /*trailer*/, std::string_view run) {
                        payloads.push_back(parse_run(run).payload);
                      });
  });
  return payloads;
}

TEST(RoutedRunTest, CompressedRoutedRunKeepsItsRunsAndRejectsADamagedFrame) {
  std::string routed_runs;
  for (const char byte : {'a', 'b'}) {
    neroli::Run run;
    run.append_chunk({7, 7}, std::string(1000, byte), {1, 1});
    append_routed_run(run, kCandidateRole, 3, kNextRoundTag, routed_runs);
  }
  compress_routed_runs(3, routed_runs);
  EXPECT_LT(routed_runs.size(), 1000);
  EXPECT_EQ(unpack_payloads(routed_runs),
            std::vector({std::string(1000, 'b'), std::string(1000, 'a')}));
  routed_runs[0] ^= 1;
  EXPECT_THROW(unpack_payloads(routed_runs), CorruptDataError);
}

TEST(RoutedRunTest, CompressesALargeOutputInBoundedGroups) {
  std::string routed_runs;
  for (char byte = 'a'; byte <= 'z'; ++byte) {
    neroli::Run run;
    run.append_chunk({7, 7}, std::string(200'000, byte), {1, 1});
    append_routed_run(run, kCandidateRole, 3, kNextRoundTag, routed_runs);
  }
  const std::vector<std::string> expected_payloads = unpack_payloads(routed_runs);
  compress_routed_runs(3, routed_runs);
  EXPECT_EQ(unpack_payloads(routed_runs), expected_payloads);
  visit_routed_runs(routed_runs, [](const RoutedRunTrailer& trailer, std::string_view content) {
    EXPECT_EQ(trailer.role, kCompressedRole);
    EXPECT_LE(count_unpacked_bytes(trailer, content), 1 << 20);
  });
}

TEST(RoutedRunTest, TrailerDoesNotReallocateALargeRoutedRun) {
  neroli::Run run;
  run.append_chunk({7, 7}, std::string(2 << 20, 'a'), {1, 1});
  std::string routed_runs;
  append_routed_run(run, kCandidateRole, 3, kNextRoundTag, routed_runs);
  EXPECT_LT(routed_runs.capacity(), routed_runs.size() + 1000);
}

TEST(RoutedRunTest, CopiesOfTheWidestRoundHaveDistinctCopyTags) {
  std::set<RoutedRunTag> tags;
  for (Slot slot = 0; slot < kNoOwner; ++slot) {
    for (const std::uint64_t copy_index : {0, 1, 60'000})
      tags.insert(get_copy_tag(slot, kNoOwner, copy_index));
  }
  EXPECT_EQ(tags.size(), 3 * kNoOwner);
  EXPECT_GE(*tags.begin(), kFirstCopyTag);
}

}  // namespace

}  // namespace neroli
