#include "api/time_range.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <string>
#include <tuple>

namespace neroli {
namespace {

TEST(TimeRangeTest, CoversOneUnitOfTheLastField) {
  constexpr std::int64_t kSecondUs = 1'000'000;
  constexpr std::int64_t kLeapDayUs = 1'709'164'800 * kSecondUs;
  for (const auto& [text, offset_us, length_us] :
       std::initializer_list<std::tuple<const char*, std::int64_t, std::int64_t>>{
           {"2024-02-29", 0, 86'400 * kSecondUs},
           {"2024-02-29T00:01", 60 * kSecondUs, 60 * kSecondUs},
           {"2024-02-29 01:00:02Z", 3602 * kSecondUs, kSecondUs},
           {"2024-02-29T00:00:00.025Z", 25'000, 1000},
           {"2024-02-29T05:30+05:30", 0, 60 * kSecondUs},
           {"2024-02-28T16:00:00.000001-08:00", 1, 1}}) {
    const TimeRange range = parse_time_range(text).value();
    EXPECT_EQ(range.first.time_since_epoch().count(), kLeapDayUs + offset_us) << text;
    EXPECT_EQ((range.last - range.first).count() + 1, length_us) << text;
  }
}

TEST(TimeRangeTest, RejectsOtherText) {
  for (const char* text : {"", "yesterday", "2023-02-29", "2024-13-01", "2024-01-00", "2024-1-1",
                           "01/02/2024", "2024-01-01T", "2024-01-01T24:00", "2024-01-01Z"}) {
    EXPECT_FALSE(parse_time_range(text)) << text;
  }
  EXPECT_FALSE(parse_time_range("2024-01-01T00:00:00." + std::string(100'000, '1')));
}

}  // namespace
}  // namespace neroli
