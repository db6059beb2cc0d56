#include "cli/quantities.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace neroli::cli {
namespace {

TEST(QuantitiesTest, ParsesBinaryAndDecimalUnits) {
  EXPECT_EQ(parse_byte_size("1048576"), 1048576U);
  EXPECT_EQ(parse_byte_size("512MiB"), 512U << 20U);
  EXPECT_EQ(parse_byte_size("1.5 g"), 1536U << 20U);
  EXPECT_EQ(parse_byte_size("2GB"), 2'000'000'000U);
}

TEST(QuantitiesTest, RejectsMalformedSizes) {
  for (const char* text : {"", "MiB", "0", "-1GiB", "1XB", "nan", "inf", "1e9", "9999999TiB"}) {
    EXPECT_THROW(parse_byte_size(text), InputError) << text;
  }
}

TEST(QuantitiesTest, ParsesOnlyDecimalCountsInRange) {
  EXPECT_EQ(parse_count("010", 1, 10), 10U);
  for (const char* text : {"", "0", "11", "-1", "0x2", "1.5", "18446744073709551617"}) {
    EXPECT_THROW(parse_count(text, 1, 10), InputError) << text;
  }
}

TEST(QuantitiesTest, ParsesSizesInMillimetersAndInches) {
  EXPECT_EQ(parse_millimeter_size("63x88", 30), std::pair(63.0, 88.0));
  EXPECT_EQ(parse_millimeter_size("63.5x88mm", 30), std::pair(63.5, 88.0));
  EXPECT_EQ(parse_millimeter_size("2x4in", 30), std::pair(50.8, 101.6));
  EXPECT_EQ(parse_millimeter_size("63mmx4in", 30), std::pair(63.0, 101.6));
  for (const char* text :
       {"", "63", "x", "63x", "29x88", "-63x88", "63x88cm", "infx88", "nanx88"}) {
    EXPECT_THROW(parse_millimeter_size(text, 30), InputError) << text;
  }
}

}  // namespace
}  // namespace neroli::cli
