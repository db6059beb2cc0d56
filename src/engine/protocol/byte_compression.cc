#include "engine/protocol/byte_compression.h"

#include <fmt/core.h>
#define ZSTD_STATIC_LINKING_ONLY  // For ZSTD_c_literalCompressionMode.
#include <zstd.h>

#include <memory>

#include "base/check.h"
#include "base/errors.h"

namespace neroli {
namespace {

// Levels of Zstandard. The first finds almost no matches.
constexpr int kHuffmanLevel = -1000;
constexpr int kMatchingLevel = 1;

void append_zstandard_frame(std::string_view bytes, int level, std::string& output) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  // A repeated line of a sparse matrix takes only a few bytes.
  constexpr int kMinMatchSize = 5;
  const std::size_t offset = output.size();
  output.resize(offset + ZSTD_compressBound(bytes.size()));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, kMinMatchSize);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_literalCompressionMode, ZSTD_ps_enable);
  const std::size_t size = ZSTD_compress2(context.get(), output.data() + offset,
                                          output.size() - offset, bytes.data(), bytes.size());
  CHECK(ZSTD_isError(size) == 0, "cannot compress {} bytes: {}", bytes.size(),
        ZSTD_getErrorName(size));
  output.resize(offset + size);
}

// Matches take twice as long. They save up to 40% of some designs' bytes, and nothing of others',
// so a sample decides if it is cheap enough.
int choose_compression_level(std::string_view bytes) {
  constexpr std::size_t kSampleSize = 6 << 10;
  constexpr std::size_t kMinSampleCount = 5;
  constexpr std::size_t kMaxSizePercent = 97;
  if (bytes.size() < kMinSampleCount * kSampleSize) return kMatchingLevel;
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

void compress_bytes(std::string_view bytes, std::string& output) {
  append_zstandard_frame(bytes, choose_compression_level(bytes), output);
}

std::size_t bound_decompressed_size(std::string_view frame) {
  return ZSTD_getFrameContentSize(frame.data(), frame.size());
}

std::string decompress_bytes(std::string_view frame, std::size_t max_size) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::size_t size = bound_decompressed_size(frame);
  std::string bytes(size <= max_size ? size : 0, 0);
  if (bytes.empty() ||
      ZSTD_decompressDCtx(context.get(), bytes.data(), size, frame.data(), frame.size()) != size) {
    throw CorruptDataError(fmt::format("compressed data of {} bytes is malformed", frame.size()));
  }
  return bytes;
}

}  // namespace neroli
