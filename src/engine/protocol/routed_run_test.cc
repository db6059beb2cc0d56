#include "engine/protocol/routed_run.h"
#include <gtest/gtest.h>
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

TEST(RoutedRunTest, TrailerDoesNotReallocateALargeRoutedRun) {
  neroli::Run run;
  run.append_chunk({7, 7}, std::string(2 << 20, 'a'), {1, 1});
  std::string routed_runs;
  append_routed_run(run, kCandidateRole, 3, kNextRoundTag, routed_runs);
  EXPECT_LT(routed_runs.capacity(), routed_runs.size() + 1000);
}

}  // namespace

}  // namespace neroli
