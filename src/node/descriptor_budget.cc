#include "node/descriptor_budget.h"

#include <algorithm>
#include <cstdint>

#include "node/process.h"
#include "runtime/roster.h"

namespace neroli {

DescriptorBudget compute_descriptor_budget(const NodeOptions& options) {
  constexpr std::uint64_t kFileDescriptorCount = 96;  // Position files, the job store, listeners.
  constexpr std::uint64_t kMinReservedCount = 64;     // For the most needed files and clients.
  constexpr std::uint64_t kMinAdditionalSocketCount = 8;
  constexpr std::uint64_t kMaxHandshakeCount = 64;
  std::uint64_t free_count = get_descriptor_limit();
  free_count -= std::min(free_count, options.config.nodes.size());
  DescriptorBudget budget;
  budget.max_additional_socket_count =
      std::max(free_count, kMinReservedCount + kMinAdditionalSocketCount) - kMinReservedCount;
  if (!options.worker_address) {
    // One per MiB of memory, but at most half of the descriptors that the nodes leave.
    budget.http_connection_count =
        std::min(std::clamp<std::uint64_t>(options.memory_limit_bytes >> 20, 128, 4096),
                 std::max<std::uint64_t>(free_count / 2, 16));
  }
  free_count -= std::min(free_count, budget.http_connection_count + kFileDescriptorCount);
  const std::uint64_t socket_count = std::max(free_count, kMinAdditionalSocketCount);
  budget.additional_socket_count = socket_count;
  budget.worker_count =
      std::min(socket_count - std::min(socket_count / 4, kMaxHandshakeCount), kMaxWorkerCount);
  return budget;
}

}  // namespace neroli
