#include "engine/protocol/routed_run.h"

#include <utility>

#include "engine/protocol/bit_set_compression.h"

namespace neroli {

namespace {

constexpr std::size_t kMinUncompressedSize = 512;
constexpr std::size_t kMaxUncompressedSize = std::size_t{64} << 20;

}  // namespace

void compress_routed_runs(Slot destination, std::string& routed_runs) {
  if (routed_runs.size() < kMinUncompressedSize || routed_runs.size() > kMaxUncompressedSize)
    return;
  std::string routed_run = compress_bit_sets(routed_runs);
  const std::size_t size = routed_run.size();
  append_trailer(routed_run,
                 RoutedRunTrailer{static_cast<std::uint32_t>(size),
                                  static_cast<std::uint16_t>(destination), kCompressedRole});
  routed_run.shrink_to_fit();
  routed_runs = std::move(routed_run);
}

void unpack_routed_run(const RoutedRunTrailer& trailer, std::string_view content,
                       const RoutedRunHandler& handle_routed_run) {
  if (trailer.role != kCompressedRole) return handle_routed_run(trailer, content);
  const std::string routed_runs = decompress_bit_sets(content, kMaxUncompressedSize);
  visit_routed_runs(routed_runs,
                    [&](const RoutedRunTrailer& inner_trailer, std::string_view inner_content) {
                      if (inner_trailer.role == kCompressedRole)
                        throw CorruptDataError("a compressed routed run contains another one");
                      handle_routed_run(inner_trailer, inner_content);
                    });
}

}  // namespace neroli
