#include "base/deflate.h"

#include <gtest/gtest.h>

#include <random>

#include "base/errors.h"

namespace neroli {
namespace {

TEST(DeflateTest, RoundTripsRandomBytes) {
  std::mt19937 random(1);
  for (const std::size_t size : {0, 1, 100, 4096, 65'535, 65'536, 3'000'000}) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    EXPECT_TRUE(inflate_bytes(deflate_bytes(bytes), size) == bytes) << "size=" << size;
  }
}

TEST(DeflateTest, RejectsATruncatedStreamAndAnotherSize) {
  const std::string stream = deflate_bytes(std::string(1000, 'a'));
  EXPECT_LT(stream.size(), 500);
  EXPECT_EQ(inflate_bytes(stream, 1000), std::string(1000, 'a'));
  EXPECT_THROW(inflate_bytes(stream.substr(0, stream.size() / 2), 1000), CorruptDataError);
  EXPECT_THROW(inflate_bytes(stream, 999), CorruptDataError);
  EXPECT_THROW(inflate_bytes(stream, 1001), CorruptDataError);
}

}  // namespace
}  // namespace neroli
