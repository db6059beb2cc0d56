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

void compress_parcels(Slot destination, std::string& parcels) {
  // Huffman coding alone shortens sparse bit sets nearly as much as matches do, and is much faster.
  constexpr int kCompressionLevel = -1000;
  if (parcels.size() < kMinUncompressedSize || parcels.size() > kMaxUncompressedSize) return;
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string parcel(ZSTD_compressBound(parcels.size()), 0);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_literalCompressionMode, ZSTD_ps_enable);
  const std::size_t size =
      ZSTD_compress2(context.get(), parcel.data(), parcel.size(), parcels.data(), parcels.size());
  CHECK(ZSTD_isError(size) == 0, "cannot compress {} bytes: {}", parcels.size(),
        ZSTD_getErrorName(size));
  parcel.resize(size);
  append_trailer(parcel, ParcelTrailer{static_cast<std::uint32_t>(size),
                                       static_cast<std::uint16_t>(destination), kCompressedRole});
  parcel.shrink_to_fit();
  parcels = std::move(parcel);
}

void unpack_parcel(const ParcelTrailer& trailer, std::string_view content,
                   const ParcelHandler& handle_parcel) {
  if (trailer.role != kCompressedRole) return handle_parcel(trailer, content);
  const std::size_t size = ZSTD_getFrameContentSize(content.data(), content.size());
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  std::string parcels(size <= kMaxUncompressedSize ? size : 0, 0);
  if (parcels.empty() || ZSTD_decompressDCtx(context.get(), parcels.data(), size, content.data(),
                                             content.size()) != size) {
    throw CorruptDataError(
        fmt::format("a compressed parcel of {} bytes is malformed", content.size()));
  }
  visit_parcels(parcels, [&](const ParcelTrailer& inner_trailer, std::string_view inner_content) {
    if (inner_trailer.role == kCompressedRole)
      throw CorruptDataError("a compressed parcel contains another one");
    handle_parcel(inner_trailer, inner_content);
  });
}

}  // namespace neroli
