#pragma once

#include <cstdint>
#include <span>

#include "engine/protocol/engine.pb.h"

namespace neroli {

// Adds the storage of `slot` to `report`, unless it is ample for `run_bytes`.
void report_storage(std::uint32_t slot, std::uint64_t storage_bytes, std::uint64_t run_bytes,
                    wire::RoundSummary& report);

// Lowers each of the target `shares`, which are by slot, whose runs could soon exceed that member's
// memory and disk, and raises the others in proportion. If all members are short, none gets much
// more than its part of their storage. A slot that has reported no storage has no limit.
void limit_shares_by_storage(const wire::RoundSummary& summary, std::span<std::uint32_t> shares);

}  // namespace neroli
