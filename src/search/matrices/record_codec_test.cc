#define HWY_WANT_AVX3_DL

#include "search/matrices/record_codec.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "base/errors.h"

namespace neroli {

namespace {

using namespace std::string_literals;

void visit_vector_targets(const auto& visit) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    visit();
    hwy::SetSupportedTargetsForTest(0);
  }
}

std::string pack_addresses(MatrixIndex matrix, const std::vector<std::uint32_t>& addresses) {
  RecordBuffer buffer;
  WordArray payload_buffer;
  return std::string(pack_record(matrix, collect_addresses(addresses, buffer), payload_buffer));
}

std::string pack_sent_addresses(MatrixIndex matrix, const std::vector<std::uint32_t>& addresses) {
  RecordBuffer buffer;
  WordArray payload_buffer;
  return std::string(
      pack_sent_record(matrix, collect_addresses(addresses, buffer), payload_buffer));
}

std::vector<std::uint32_t> unpack_addresses(std::string_view payload, PanelRange range = {}) {
  RecordBuffer buffer;
  std::vector<std::uint32_t> addresses;
  unpack_record(payload, buffer, range)
      .visit_words([&](std::uint32_t first_address, std::uint32_t word) {
        for (; word != 0; word &= word - 1)
          addresses.push_back(first_address + std::countr_zero(word));
      });
  return addresses;
}

TEST(RecordCodecTest, WritesTheDocumentedFormat) {
  const std::vector<std::uint32_t> addresses{(3 * 512) + 1, (3 * 512) + 41, (300 * 512) + 511};
  const std::string expected_payload =
      "\x0A\0\0\0"            // 2 panels of matrix 2.
      "\xE5"                  // The bitmap of the headers 0x00030003 and 0x01298000.
      "\x03\x03\x80\x29\x01"  // Their bytes.
      "\x21\x08"              // The bitmap of the words 0x2, 0x200 and 0x80000000.
      "\x02\x02\x80"s;
  visit_vector_targets([&] {
    EXPECT_EQ(pack_addresses(6, addresses), expected_payload);
    EXPECT_EQ(unpack_addresses(expected_payload), addresses);
  });
  EXPECT_EQ(read_index_in_band(expected_payload), 2);
}

TEST(RecordCodecTest, WritesTheDocumentedGapForm) {
  const std::vector<std::uint32_t> addresses{5, 6, 507, 100'508, 2};
  const std::string expected_payload =
      "\x16\0\0\xC0"        // 5 positions of matrix 2, after an exclusive move.
      "\x05\0\xC1\xFF\xFF"  // The codes of the gaps 5, 0, 500, 100,000 and 2^25 - 100,507.
      "\x34"                // The low byte of 500 - 192.
      "\xA0\x86\x01\0"      // The long gaps.
      "\x65\x77\xFE\x01"s;
  visit_vector_targets([&] {
    EXPECT_EQ(pack_sent_addresses(6 + kArrivalFlag, addresses), expected_payload);
    EXPECT_EQ(unpack_addresses(expected_payload), addresses);
  });
  EXPECT_EQ(read_index_in_band(expected_payload), 2);
  EXPECT_TRUE(has_arrival_flag(expected_payload));
}

TEST(RecordCodecTest, GapFormKeepsEveryGapAroundTheLimitsOfItsCodes) {
  std::vector<std::uint32_t> addresses{0};
  for (const std::uint32_t first_gap : {0, 16'200}) {
    for (std::uint32_t gap = first_gap; gap < first_gap + 500; ++gap)
      addresses.push_back(addresses.back() + gap + 1);
  }
  addresses.push_back((kHeaderUnit * kPanelBitCount) - 1);
  visit_vector_targets(
      [&] { EXPECT_EQ(unpack_addresses(pack_sent_addresses(0, addresses)), addresses); });
}

TEST(RecordCodecTest, GapFormKeepsPanelsThatRepeatAtOnce) {
  std::vector<std::uint32_t> headers{0x70002, 0x70002, 0x70002, 0x70001, 0x70004};
  std::vector<std::uint32_t> words{0x4, 0x4, 0x3, 0x1, 0x1};
  for (auto* array : {&headers, &words}) array->resize(5 + kPanelWordCount);
  const PanelRecord record{std::span(headers).first(5), std::span(words).first(5)};
  constexpr std::uint32_t kFirst = 7 * kPanelBitCount;
  const std::vector expected_addresses{kFirst + 34, kFirst + 34, kFirst + 32,
                                       kFirst + 33, kFirst,      kFirst + 64};
  visit_vector_targets([&] {
    WordArray buffer;
    EXPECT_EQ(unpack_addresses(pack_sent_record(0, record, buffer)), expected_addresses);
  });
}

TEST(RecordCodecTest, RandomRecordsHaveTheSameBytesOnEveryTarget) {
  std::mt19937 random(1);
  for (std::size_t round = 0; round < 300; ++round) {
    // Descending gaps between panels are those of candidates.
    std::vector<std::uint32_t> addresses;
    const std::uint32_t max_gap = 1U << (round % 13);
    for (std::size_t batch = 0; batch <= round % 3; ++batch) {
      std::uint32_t address = (60'000 - (batch * 20'000)) * kPanelBitCount;
      for (std::size_t count = 1 + (random() % 400); count > 0; --count)
        addresses.push_back(address += 1 + (random() % max_gap));
    }
    for (const auto pack : {pack_addresses, pack_sent_addresses}) {
      const std::string expected_payload = pack(0, addresses);
      visit_vector_targets([&] {
        EXPECT_EQ(pack(0, addresses), expected_payload) << "round=" << round;
        EXPECT_EQ(unpack_addresses(expected_payload), addresses) << "round=" << round;
      });
    }
  }
}

TEST(RecordCodecTest, FullMatrixTakesLittleMoreThanABitPerPosition) {
  std::vector<std::uint32_t> addresses;
  while (addresses.size() < 100'000) addresses.push_back(addresses.size());
  EXPECT_LT(pack_addresses(0, addresses).size() * 8, addresses.size() * 6 / 5);
  EXPECT_EQ(pack_sent_addresses(0, addresses), pack_addresses(0, addresses));
}

TEST(RecordCodecTest, RejectsEveryTruncationAndExtension) {
  std::vector<std::uint32_t> addresses;
  while (addresses.size() < 200) addresses.push_back(addresses.size() * addresses.size() * 77);
  for (const std::string& payload :
       {pack_addresses(0, addresses), pack_sent_addresses(0, addresses)}) {
    visit_vector_targets([&] {
      for (std::size_t size = 0; size < payload.size(); ++size)
        EXPECT_THROW(unpack_addresses(payload.substr(0, size)), CorruptDataError) << size;
      EXPECT_THROW(unpack_addresses(payload + 'x'), CorruptDataError);
    });
  }
}

TEST(RecordCodecTest, RejectsAPanelOutsideItsMatrix) {
  for (const auto pack : {pack_addresses, pack_sent_addresses}) {
    const std::string payload = pack(0, {9 * kPanelBitCount, 2 * kPanelBitCount});
    visit_vector_targets([&] {
      EXPECT_EQ(unpack_addresses(payload, {2, 10}).size(), 2);
      EXPECT_THROW(unpack_addresses(payload, {2, 9}), CorruptDataError);
      EXPECT_THROW(unpack_addresses(payload, {3, 10}), CorruptDataError);
    });
  }
}

}  // namespace

}  // namespace neroli
