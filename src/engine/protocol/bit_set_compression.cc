#include "engine/protocol/bit_set_compression.h"

#include <fmt/core.h>
#define ZSTD_STATIC_LINKING_ONLY  // For ZSTD_c_literalCompressionMode and
                                  // ZSTD_findDecompressedSize.
#include <zstd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <numeric>

#include "base/bytes.h"
#include "base/check.h"
#include "base/errors.h"

namespace neroli {
namespace {

// Levels of Zstandard. The first finds almost no matches.
constexpr int kHuffmanLevel = -1000;
constexpr int kMatchingLevel = 1;
constexpr std::size_t kBitSetPieceSize = 64;
// Fewer pieces do not repay the tables of their classes.
constexpr std::size_t kMinBitSetPieceCount = 128;
// The set bits of a piece from which each further class starts.
constexpr std::array kDensityClassLimits{88, 116, 148, 204};
constexpr std::size_t kDensityClassCount = kDensityClassLimits.size() + 1;

// By class, the offset of its first piece, and then the end of all pieces.
using ClassOffsets = std::array<std::size_t, kDensityClassCount + 1>;

// Returns the number of pieces of `size` bytes, in which each takes `piece_size`.
std::size_t count_bit_set_pieces(std::size_t size, std::size_t piece_size) {
  return size / piece_size < kMinBitSetPieceCount ? 0 : size / piece_size;
}

char find_density_class(const char* piece) {
  int bit_count = 0;
  for (std::size_t offset = 0; offset < kBitSetPieceSize; offset += sizeof(std::uint64_t))
    bit_count += std::popcount(load_unaligned<std::uint64_t>(piece + offset));
  return static_cast<char>(
      std::ranges::count_if(kDensityClassLimits, [&](int limit) { return bit_count >= limit; }));
}

// Throws CorruptDataError.
ClassOffsets compute_class_offsets(std::string_view classes) {
  ClassOffsets offsets{};
  for (const unsigned char density_class : classes) {
    if (density_class >= kDensityClassCount)
      throw CorruptDataError(fmt::format("a compressed piece has density_class={}", density_class));
    offsets[density_class + 1] += kBitSetPieceSize;
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  return offsets;
}

void append_zstandard_frame(std::string_view bytes, int level, std::string& frames) {
  if (bytes.empty()) return;
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const std::size_t offset = frames.size();
  frames.resize(offset + ZSTD_compressBound(bytes.size()));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_literalCompressionMode, ZSTD_ps_enable);
  const std::size_t size = ZSTD_compress2(context.get(), frames.data() + offset,
                                          frames.size() - offset, bytes.data(), bytes.size());
  CHECK(ZSTD_isError(size) == 0, "cannot compress {} bytes: {}", bytes.size(),
        ZSTD_getErrorName(size));
  frames.resize(offset + size);
}

// Matches take three times as long. They save a tenth of the bytes of numbered tiles, but almost
// nothing of a tray's, so a sample decides.
int choose_compression_level(std::string_view bytes) {
  constexpr std::size_t kSampleSize = 8 << 10;
  constexpr std::size_t kMinSampleCount = 6;
  constexpr std::size_t kMaxSizePercent = 96;
  if (bytes.size() < kMinSampleCount * kSampleSize) return kHuffmanLevel;
  const auto measure_sample = [&](int level) {
    std::string frame;
    append_zstandard_frame(bytes.substr(bytes.size() / 2, kSampleSize), level, frame);
    return frame.size();
  };
  return 100 * measure_sample(kMatchingLevel) <= kMaxSizePercent * measure_sample(kHuffmanLevel)
             ? kMatchingLevel
             : kHuffmanLevel;
}

}  // namespace

std::string compress_bit_sets(std::string_view bytes) {
  std::string classes(count_bit_set_pieces(bytes.size(), kBitSetPieceSize), 0);
  for (std::size_t index = 0; index < classes.size(); ++index)
    classes[index] = find_density_class(&bytes[index * kBitSetPieceSize]);
  const ClassOffsets offsets = compute_class_offsets(classes);
  std::string pieces(offsets.back(), 0);
  ClassOffsets next_offsets = offsets;
  for (const unsigned char density_class : classes) {
    std::memcpy(&pieces[next_offsets[density_class]], bytes.data(), kBitSetPieceSize);
    next_offsets[density_class] += kBitSetPieceSize;
    bytes.remove_prefix(kBitSetPieceSize);
  }
  const int level = choose_compression_level(pieces);
  std::string frames;
  frames.reserve(ZSTD_compressBound(pieces.size() + bytes.size() + classes.size()));
  for (std::size_t index = 0; index < kDensityClassCount; ++index) {
    append_zstandard_frame(
        std::string_view(pieces).substr(offsets[index], offsets[index + 1] - offsets[index]), level,
        frames);
  }
  append_zstandard_frame(bytes, kHuffmanLevel, frames);
  append_zstandard_frame(classes, kHuffmanLevel, frames);
  return frames;
}

std::size_t bound_decompressed_size(std::string_view frames) {
  return ZSTD_findDecompressedSize(frames.data(), frames.size());
}

std::string decompress_bit_sets(std::string_view frames, std::size_t max_size) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::size_t size = bound_decompressed_size(frames);
  const std::size_t piece_count = count_bit_set_pieces(size, kBitSetPieceSize + 1);
  std::string content(size - piece_count <= max_size ? size : 0, 0);
  if (content.empty() || ZSTD_decompressDCtx(context.get(), content.data(), size, frames.data(),
                                             frames.size()) != size) {
    throw CorruptDataError(fmt::format("compressed data of {} bytes is malformed", frames.size()));
  }
  if (piece_count == 0) return content;
  const std::string_view classes = std::string_view(content).substr(size - piece_count);
  ClassOffsets offsets = compute_class_offsets(classes);
  std::string bytes;
  bytes.reserve(size - piece_count);
  for (const unsigned char density_class : classes) {
    bytes.append(&content[offsets[density_class]], kBitSetPieceSize);
    offsets[density_class] += kBitSetPieceSize;
  }
  bytes.append(content, offsets.back(), size - piece_count - offsets.back());
  return bytes;
}

}  // namespace neroli
