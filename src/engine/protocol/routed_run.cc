#include "engine/protocol/routed_run.h"
#define ZSTD_STATIC_LINKING_ONLY  // For ZSTD_c_literalCompressionMode.
#include <zstd.h>
#include <memory>
#include <utility>
#include "base/check.h"

namespace neroli {

namespace {

constexpr std::size_t kMinUncompressedSize = 512;
constexpr std::size_t kMaxUncompressedSize = std::size_t{64} << 20;

}  // namespace

void compress_routed_runs(Slot destination, std::string& routed_runs) {
  // Huffman coding alone shortens sparse bit sets nearly as much as matches do, and is much faster.
  constexpr int kCompressionLevel = -1000;
  if (routed_runs.size() < kMinUncompressedSize || routed_runs.size() > kMaxUncompressedSize)
    return;
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string routed_run(ZSTD_compressBound(routed_runs.size()), 0);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_literalCompressionMode, ZSTD_ps_enable);
  const std::size_t size = ZSTD_compress2(context.get(), routed_run.data(), routed_run.size(),
                                          routed_runs.data(), routed_runs.size());
  CHECK(ZSTD_isError(size) == 0, "cannot compress {} bytes: {}", routed_runs.size(),
        ZSTD_getErrorName(size));
  routed_run.resize(size);
  append_trailer(routed_run,
                 RoutedRunTrailer{static_cast<std::uint32_t>(size),
                                  static_cast<std::uint16_t>(destination), kCompressedRole});
  routed_run.shrink_to_fit();
  routed_runs = std::move(routed_run);
}

void unpack_routed_run(const RoutedRunTrailer& trailer, std::string_view content,
                       const RoutedRunHandler& handle_routed_run) {
  if (trailer.role != kCompressedRole) return handle_routed_run(trailer, content);
  const std::size_t size = ZSTD_getFrameContentSize(content.data(), content.size());
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  std::string routed_runs(size <= kMaxUncompressedSize ? size : 0, 0);
  if (routed_runs.empty() || ZSTD_decompressDCtx(context.get(), routed_runs.data(), size,
                                                 content.data(), content.size()) != size) {
    throw CorruptDataError(
        fmt::format("a compressed routed run of {} bytes is malformed", content.size()));
  }
  visit_routed_runs(routed_runs,
                    [&](const RoutedRunTrailer& inner_trailer, std::string_view inner_content) {
                      if (inner_trailer.role == kCompressedRole)
                        throw CorruptDataError("a compressed routed run contains another one");
                      handle_routed_run(inner_trailer, inner_content);
                    });
}

}  // namespace neroli
