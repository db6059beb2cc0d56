#include "engine/protocol/routed_run.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "engine/protocol/byte_compression.h"

namespace neroli {

namespace {

// Building and reading the Huffman table of fewer bytes takes longer than sending the saved ones.
constexpr std::size_t kMinUncompressedSize = 1536;
constexpr std::size_t kMaxCompressedGroupSize = std::size_t{1} << 20;
// A group can be one record.
constexpr std::size_t kMaxUncompressedSize = std::size_t{64} << 20;

}  // namespace

std::uint64_t count_unpacked_bytes(const RoutedRunTrailer& trailer, std::string_view content) {
  if (trailer.role != kCompressedRole) return content.size() + sizeof(trailer);
  return std::min(bound_decompressed_size(content), kMaxUncompressedSize);
}

std::string_view take_routed_runs(std::string_view& routed_runs, std::uint64_t max_bytes) {
  const std::string_view all_runs = routed_runs;
  std::uint64_t byte_count = 0;
  for (std::string_view rest = routed_runs; !rest.empty(); routed_runs = rest) {
    const auto trailer = take_trailer<RoutedRunTrailer>(rest);
    byte_count += count_unpacked_bytes(trailer, take_suffix(rest, trailer.size));
    if (byte_count > max_bytes && routed_runs.size() < all_runs.size()) break;
  }
  return all_runs.substr(routed_runs.size());
}

void compress_routed_runs(Slot destination, std::string& routed_runs) {
  if (routed_runs.size() < kMinUncompressedSize) return;
  std::vector<std::string_view> groups;
  for (std::string_view rest = routed_runs; !rest.empty();)
    groups.push_back(take_routed_runs(rest, kMaxCompressedGroupSize));
  std::string compressed_runs;
  for (const std::string_view group : groups | std::views::reverse) {
    const std::size_t start = compressed_runs.size();
    compress_bytes(group, compressed_runs);
    append_trailer(compressed_runs,
                   RoutedRunTrailer{static_cast<std::uint32_t>(compressed_runs.size() - start),
                                    static_cast<std::uint16_t>(destination), kCompressedRole});
  }
  compressed_runs.shrink_to_fit();
  routed_runs = std::move(compressed_runs);
}

void unpack_routed_run(const RoutedRunTrailer& trailer, std::string_view content,
                       const RoutedRunHandler& handle_routed_run) {
  if (trailer.role != kCompressedRole) return handle_routed_run(trailer, content);
  const std::string routed_runs = decompress_bytes(content, kMaxUncompressedSize);
  visit_routed_runs(routed_runs,
                    [&](const RoutedRunTrailer& inner_trailer, std::string_view inner_content) {
                      if (inner_trailer.role == kCompressedRole)
                        throw CorruptDataError("a compressed routed run contains another one");
                      handle_routed_run(inner_trailer, inner_content);
                    });
}

}  // namespace neroli
