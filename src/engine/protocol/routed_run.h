#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "engine/protocol/exchange_grid.h"
#include "engine/protocol/message_codec.h"
#include "search/runs/run.h"
#include "search/runs/run_role.h"

namespace neroli {

// The owner of the prefixes that a replay leaves out. Parcels for it are logged, but not sent.
inline constexpr Slot kNoOwner = 0xffff;

// What a parcel is for. Tags between these two number the steps of a replay, from 1.
using ParcelTag = std::uint32_t;
inline constexpr ParcelTag kNextRoundTag = 0;
inline constexpr ParcelTag kFirstCopyTag = 1U << 20;  // Each copied log entry has its own.

// The role of a parcel that holds the EntryHeader of a copy instead of a run.
inline constexpr std::uint16_t kHeaderRole = kRunRoles.size();
// The role of a parcel that holds other parcels for its destination, as one Zstandard frame.
inline constexpr std::uint16_t kCompressedRole = 0xffff;

// A parcel is one serialized run on its way to another slot, followed by this trailer.
struct ParcelTrailer {
  std::uint32_t size = 0;
  std::uint16_t destination = 0;
  std::uint16_t role = 0;
  ParcelTag tag = kNextRoundTag;
};

inline void append_parcel(const Run& run, RunRole role, Slot destination, ParcelTag tag,
                          std::string& parcels) {
  const std::size_t start = parcels.size();
  serialize_run(run, parcels);
  append_trailer(parcels, ParcelTrailer{static_cast<std::uint32_t>(parcels.size() - start),
                                        static_cast<std::uint16_t>(destination), role, tag});
}

// Calls visit(trailer, content) for each parcel, the last one first. Throws CorruptDataError.
void visit_parcels(std::string_view parcels, const auto& visit) {
  while (!parcels.empty()) {
    const auto trailer = take_trailer<ParcelTrailer>(parcels);
    if (trailer.role != kCompressedRole &&
        trailer.role >= kRunRoles.size() + (trailer.tag >= kFirstCopyTag ? 1 : 0)) {
      throw CorruptDataError(fmt::format("a parcel has role={}", trailer.role));
    }
    visit(trailer, take_suffix(parcels, trailer.size));
  }
}

// Replaces `parcels` with one parcel in kCompressedRole, unless their size makes that useless.
void compress_parcels(Slot destination, std::string& parcels);

using ParcelHandler = std::function<void(const ParcelTrailer&, std::string_view content)>;

// Passes the parcel to `handle_parcel`, or those inside it if it has kCompressedRole. Throws
// CorruptDataError.
void unpack_parcel(const ParcelTrailer& trailer, std::string_view content,
                   const ParcelHandler& handle_parcel);

}  // namespace neroli
