#pragma once

#include <cstdint>

#include "engine/protocol/round_summary.h"
#include "engine/protocol/routed_run.h"

// The digests of a step show a missing run only when that step ends, and only if no member is lost
// before. A run checksum is one word that a member can compare alone, before it logs or reuses
// anything. Like digests, those of disjoint runs add up. See spec/verified_input.pml.
namespace neroli {

constexpr std::uint64_t compute_run_checksum(RunRole role, const KeyDigest& digest,
                                             RoutedRunTag tag = kNextRoundTag) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  // Each role and tag has its own odd factor, so a run in the wrong list changes the sum too.
  const std::uint64_t factor = (2 * ((std::uint64_t{tag} * kRunRoles.size()) + role)) + 1;
  return factor * ((kMultiplier * digest.count) + digest.checksum);
}

// `digests` are by role.
inline std::uint64_t sum_run_checksums(const SumList& digests) {
  std::uint64_t checksum = 0;
  for (const RunRole role : kRunRoles)
    checksum += compute_run_checksum(role, get_digest(digests, role));
  return checksum;
}

// A delivery tells a slot the low half of the checksum of the runs that one member has sent it.
constexpr std::uint64_t encode_delivery(Slot destination, std::uint64_t checksum) {
  return (std::uint64_t{destination} << 32) | static_cast<std::uint32_t>(checksum);
}
constexpr Slot get_delivery_destination(std::uint64_t delivery) { return delivery >> 32; }

// Throws CorruptDataError, which names `subject`, unless the two are equal.
void verify_run_checksum(const char* subject, std::uint64_t step, std::uint64_t checksum,
                         std::uint64_t expected_checksum);

}  // namespace neroli
