#include "engine/protocol/routed_run.h"
#include <gtest/gtest.h>
#include <vector>
#include "search/runs/record_run.h"

namespace neroli {

namespace {

std::vector<std::string> unpack_payloads(std::string_view parcels) {
  std::vector<std::string> payloads;
  visit_parcels(parcels, [&](const ParcelTrailer& trailer, std::string_view content) {
    unpack_parcel(trailer, content, [&](const ParcelTrailer& /*trailer*/, std::string_view run) {
      payloads.push_back(parse_run(run).payload);
    });
  });
  return payloads;
}

TEST(RoutedRunTest, CompressedParcelKeepsItsRunsAndRejectsADamagedFrame) {
  std::string parcels;
  for (const char byte : {'a', 'b'}) {
    neroli::Run run;
    run.append_chunk({7, 7}, std::string(1000, byte), {1, 1});
    append_parcel(run, kCandidateRole, 3, kNextRoundTag, parcels);
  }
  compress_parcels(3, parcels);
  EXPECT_LT(parcels.size(), 1000);
  EXPECT_EQ(unpack_payloads(parcels),
            std::vector({std::string(1000, 'b'), std::string(1000, 'a')}));
  parcels[0] ^= 1;
  EXPECT_THROW(unpack_payloads(parcels), CorruptDataError);
}

TEST(RoutedRunTest, TrailerDoesNotReallocateALargeParcel) {
  neroli::Run run;
  run.append_chunk({7, 7}, std::string(2 << 20, 'a'), {1, 1});
  std::string parcels;
  append_parcel(run, kCandidateRole, 3, kNextRoundTag, parcels);
  EXPECT_LT(parcels.capacity(), parcels.size() + 1000);
}

}  // namespace

}  // namespace neroli
