#include "base/count.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

TEST(CountTest, ParsesWithoutRounding) {
  EXPECT_EQ(parse_exact_count("1e9"), 1'000'000'000U);
  EXPECT_EQ(parse_exact_count("2.50E+1"), 25U);
  EXPECT_EQ(parse_exact_count("9.007199254740993e15"), (std::uint64_t{1} << 53) + 1);
  EXPECT_EQ(parse_exact_count("9223372036854775807"), kMaxCount);
}

TEST(CountTest, RefusesFractionsAndValuesOutOfRange) {
  for (const char* text : {"", "e1", "1e", "1.5", "1.25e1", "1e-1", "-1", "1e19", "1e999", "1.0.0",
                           "9223372036854775808", "18446744073709551617"}) {
    EXPECT_EQ(parse_exact_count(text), std::nullopt) << text;
  }
}

TEST(CountTest, FormatsByteCounts) {
  EXPECT_EQ(format_byte_count(1023), "1023 B");
  EXPECT_EQ(format_byte_count(1536U << 20U), "1.5 GiB");
  EXPECT_EQ(format_byte_count(1e30), "8.7e+11 EiB");
}

}  // namespace
}  // namespace neroli
