#include "engine/protocol/bit_set_compression.h"

#include <gtest/gtest.h>

#include <random>

#include "base/errors.h"

namespace neroli {
namespace {

// Each bit of the i-th 256 bytes is set with probability 2^-(1 + i % density_count).
std::string create_bit_sets(std::size_t size, std::size_t density_count) {
  std::mt19937 generator(size);
  std::string bytes(size, 0);
  for (std::size_t index = 0; index < size; ++index) {
    std::uint32_t bits = generator();
    for (std::size_t count = index / 256 % density_count; count > 0; --count) bits &= generator();
    bytes[index] = static_cast<char>(bits);
  }
  return bytes;
}

TEST(BitSetCompressionTest, RoundTripKeepsAllSizesAroundTheFirstPieces) {
  for (std::size_t size = 8100; size < 8400; ++size) {
    const std::string bytes = create_bit_sets(size, 4);
    ASSERT_EQ(decompress_bit_sets(compress_bit_sets(bytes), size), bytes) << "size=" << size;
  }
}

TEST(BitSetCompressionTest, EachDensityHasItsOwnCode) {
  // The four densities have a mean entropy of 0.673 bits, and their mixture has 0.78.
  const std::string bytes = create_bit_sets(100'000, 4);
  const std::string frames = compress_bit_sets(bytes);
  EXPECT_LT(frames.size(), 72'000);
  EXPECT_EQ(decompress_bit_sets(frames, bytes.size()), bytes);
}

TEST(BitSetCompressionTest, RepeatedLinesBecomeMatches) {
  std::string bytes;
  for (std::size_t size = 200; size < 300; ++size) {
    for (int count = 0; count < 4; ++count) bytes += create_bit_sets(size, 1);
  }
  const std::string frames = compress_bit_sets(bytes);
  EXPECT_LT(frames.size(), bytes.size() / 2);
  EXPECT_EQ(decompress_bit_sets(frames, bytes.size()), bytes);
}

TEST(BitSetCompressionTest, RejectsTruncatedOrOversizedDataAndAnUnknownClass) {
  const std::string frames = compress_bit_sets(create_bit_sets(20'000, 4));
  EXPECT_THROW(decompress_bit_sets(frames, 19'999), CorruptDataError);
  EXPECT_THROW(decompress_bit_sets(frames.substr(0, frames.size() - 1), 20'000), CorruptDataError);
  EXPECT_THROW(decompress_bit_sets("", 20'000), CorruptDataError);
  EXPECT_THROW(decompress_bit_sets(frames + compress_bit_sets("\xff"), 30'000), CorruptDataError);
}

// AddressSanitizer checks the accesses.
TEST(BitSetCompressionTest, ChangedByteGivesAnErrorOrAResultWithinMaxSize) {
  constexpr std::size_t kMaxSize = 20'000;
  const std::string frames = compress_bit_sets(create_bit_sets(9000, 4));
  std::size_t error_count = 0;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    std::string changed_frames = frames;
    changed_frames[index] = static_cast<char>(frames[index] ^ (1 << (index % 8)));
    try {
      EXPECT_LE(decompress_bit_sets(changed_frames, kMaxSize).size(), kMaxSize);
    } catch (const CorruptDataError&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace neroli
