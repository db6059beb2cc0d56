#include "engine/balance/storage_limits.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/probe.h"

namespace neroli {
namespace {

__extension__ using WideCount = unsigned __int128;

// The rest is for the tables, and for the growth until the ranges have moved.
constexpr std::uint64_t kStorageBytesPerRunByte = 2;
// The members' speeds still matter when all of them are short.
constexpr std::uint64_t kMaxExcessPercent = 120;

}  // namespace

// Every member receives every report.
void report_storage(std::uint32_t slot, std::uint64_t storage_bytes, std::uint64_t run_bytes,
                    wire::RoundSummary& report) {
  constexpr std::uint64_t kAmpleStorageFactor = 64;
  if (storage_bytes / kAmpleStorageFactor > run_bytes) return;
  report.add_storage_bytes(slot);
  report.add_storage_bytes(storage_bytes);
}

void limit_shares_by_storage(const wire::RoundSummary& summary, std::span<std::uint32_t> shares) {
  if (summary.storage_bytes().empty()) return;
  std::vector<std::uint64_t> storage_bytes(shares.size(), UINT64_MAX);
  for (int index = 0; index + 1 < summary.storage_bytes_size(); index += 2) {
    if (const std::uint64_t slot = summary.storage_bytes(index); slot < shares.size())
      storage_bytes[slot] = summary.storage_bytes(index + 1);
  }
  WideCount total_bytes = 0;
  for (std::size_t slot = 0; slot < storage_bytes.size(); ++slot)
    total_bytes += shares[slot] > 0 ? storage_bytes[slot] : 0;
  const WideCount needed_bytes =
      1 + std::min(WideCount{summary.run_bytes()} * kStorageBytesPerRunByte,
                   total_bytes * 100 / kMaxExcessPercent);
  const std::uint64_t whole_share = std::accumulate(shares.begin(), shares.end(), std::uint64_t{0});
  std::vector<bool> is_limited(shares.size());
  for (std::uint64_t open_share = whole_share;;) {
    std::uint64_t excess_share = 0;
    for (std::size_t slot = 0; slot < storage_bytes.size(); ++slot) {
      const WideCount limit = 1 + (WideCount{storage_bytes[slot]} * whole_share / needed_bytes);
      if (shares[slot] <= limit) continue;
      open_share -= shares[slot];
      excess_share += shares[slot] - static_cast<std::uint32_t>(limit);
      shares[slot] = static_cast<std::uint32_t>(limit);
      is_limited[slot] = true;
    }
    if (excess_share == 0 || open_share == 0) return;
    record_probe("engine.limit_share_by_storage");
    const std::uint64_t divisor = open_share;
    for (std::size_t slot = 0; slot < shares.size(); ++slot) {
      const std::uint64_t added_share =
          is_limited[slot] ? 0 : excess_share * shares[slot] / divisor;
      shares[slot] += static_cast<std::uint32_t>(added_share);
      open_share += added_share;
    }
  }
}

}  // namespace neroli
