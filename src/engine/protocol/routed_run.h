#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/check.h"
#include "engine/protocol/exchange_grid.h"
#include "engine/protocol/message_codec.h"
#include "search/runs/run.h"
#include "search/runs/run_role.h"

namespace neroli {

// The owner of the prefixes that a replay leaves out. Routed runs for it are logged, but not sent.
inline constexpr Slot kNoOwner = 0xffff;

// What a routed run is for. Tags between these two number the steps of a replay, from 1.
using RoutedRunTag = std::uint32_t;
inline constexpr RoutedRunTag kNextRoundTag = 0;
inline constexpr RoutedRunTag kFirstCopyTag = 1U << 20;  // Each copied log entry has its own.
inline constexpr RoutedRunTag kDirectTotalTag = ~0U;     // See DirectExchange.

// Returns the tag of the copy with `copy_index` among those that `slot` sends in one round. The
// tags of a round's `slot_count` members are distinct.
inline RoutedRunTag get_copy_tag(Slot slot, std::uint64_t slot_count, std::uint64_t copy_index) {
  const std::uint64_t tag = kFirstCopyTag + (copy_index * slot_count) + slot;
  CHECK(slot < slot_count && tag < kDirectTotalTag,
        "copy_index={} of slot={} has no tag with slot_count={}", copy_index, slot, slot_count);
  return static_cast<RoutedRunTag>(tag);
}

// The role of a routed run that holds the EntryHeader of a copy instead of a run.
inline constexpr std::uint16_t kHeaderRole = kRunRoles.size();
// The role of a routed run that holds other routed runs for its destination, as the result of
// compress_bytes.
inline constexpr std::uint16_t kCompressedRole = 0xffff;

// A routed run is one serialized run on its way to another slot, followed by this trailer.
struct RoutedRunTrailer {
  std::uint32_t size = 0;
  std::uint16_t destination = 0;
  std::uint16_t role = 0;
  RoutedRunTag tag = kNextRoundTag;
};

inline void append_routed_run(const Run& run, RunRole role, Slot destination, RoutedRunTag tag,
                              std::string& routed_runs) {
  const std::size_t start = routed_runs.size();
  serialize_run(run, routed_runs);
  append_trailer(routed_runs,
                 RoutedRunTrailer{static_cast<std::uint32_t>(routed_runs.size() - start),
                                  static_cast<std::uint16_t>(destination), role, tag});
}

// Calls visit(trailer, content) for each routed run, the last one first. Throws CorruptDataError.
void visit_routed_runs(std::string_view routed_runs, const auto& visit) {
  while (!routed_runs.empty()) {
    const auto trailer = take_trailer<RoutedRunTrailer>(routed_runs);
    if (trailer.role != kCompressedRole &&
        trailer.role >= kRunRoles.size() + (trailer.tag >= kFirstCopyTag ? 1 : 0)) {
      throw CorruptDataError(fmt::format("a routed run has role={}", trailer.role));
    }
    visit(trailer, take_suffix(routed_runs, trailer.size));
  }
}

// Returns the size of a routed run with its trailer, or about that of those inside it if it has
// kCompressedRole.
std::uint64_t count_unpacked_bytes(const RoutedRunTrailer& trailer, std::string_view content);

// Removes and returns the last of `routed_runs`: those that fit in `max_bytes` when they are
// unpacked, but at least one. Throws CorruptDataError.
std::string_view take_routed_runs(std::string_view& routed_runs, std::uint64_t max_bytes);

// Replaces `routed_runs` with routed runs in kCompressedRole, unless their size makes that useless.
// Each has one of them or at most 1 MiB, so that a receiver with little memory can unpack it.
void compress_routed_runs(Slot destination, std::string& routed_runs);

using RoutedRunHandler = std::function<void(const RoutedRunTrailer&, std::string_view content)>;

// Passes the routed run to `handle_routed_run`, or those inside it if it has kCompressedRole.
// Throws CorruptDataError.
void unpack_routed_run(const RoutedRunTrailer& trailer, std::string_view content,
                       const RoutedRunHandler& handle_routed_run);

}  // namespace neroli
