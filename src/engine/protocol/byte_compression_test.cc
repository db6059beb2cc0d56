#include "engine/protocol/byte_compression.h"

#include <gtest/gtest.h>

#include <random>

#include "base/errors.h"

namespace neroli {
namespace {

// Each bit is set with probability 1/4.
std::string create_sparse_bytes(std::size_t size) {
  std::mt19937 generator(size);
  std::string bytes(size, 0);
  for (char& byte : bytes) {
    const std::uint32_t bits = generator();
    byte = static_cast<char>(bits & (bits >> 8));
  }
  return bytes;
}

std::string create_frame(std::string_view bytes) {
  std::string frame;
  compress_bytes(bytes, frame);
  return frame;
}

TEST(ByteCompressionTest, BytesWithoutRepetitionsGetAHuffmanCode) {
  for (const std::size_t size : {10'000, 100'000}) {
    const std::string bytes = create_sparse_bytes(size);
    const std::string frame = create_frame(bytes);
    // The entropy is 0.811.
    EXPECT_LT(frame.size(), size * 84 / 100);
    EXPECT_EQ(decompress_bytes(frame, size), bytes);
  }
}

TEST(ByteCompressionTest, RepeatedLinesBecomeMatches) {
  std::string bytes;
  for (std::size_t size = 200; size < 300; ++size) {
    for (int count = 0; count < 4; ++count) bytes += create_sparse_bytes(size);
  }
  const std::string frame = create_frame(bytes);
  EXPECT_LT(frame.size(), bytes.size() / 2);
  EXPECT_EQ(decompress_bytes(frame, bytes.size()), bytes);
}

TEST(ByteCompressionTest, RejectsTruncatedExtendedOrOversizedData) {
  const std::string frame = create_frame(create_sparse_bytes(20'000));
  EXPECT_THROW(decompress_bytes(frame, 19'999), CorruptDataError);
  EXPECT_THROW(decompress_bytes(frame.substr(0, frame.size() - 1), 20'000), CorruptDataError);
  EXPECT_THROW(decompress_bytes("", 20'000), CorruptDataError);
  EXPECT_THROW(decompress_bytes(frame + create_frame("\xff"), 30'000), CorruptDataError);
}

// AddressSanitizer checks the accesses.
TEST(ByteCompressionTest, ChangedByteGivesAnErrorOrAResultWithinMaxSize) {
  constexpr std::size_t kMaxSize = 20'000;
  const std::string frame = create_frame(create_sparse_bytes(9000));
  std::size_t error_count = 0;
  for (std::size_t index = 0; index < frame.size(); ++index) {
    std::string changed_frame = frame;
    changed_frame[index] = static_cast<char>(frame[index] ^ (1 << (index % 8)));
    try {
      EXPECT_LE(decompress_bytes(changed_frame, kMaxSize).size(), kMaxSize);
    } catch (const CorruptDataError&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace neroli
