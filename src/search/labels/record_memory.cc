#include "search/labels/record_memory.h"

#include <fmt/core.h>

#include "base/stop_scope.h"

namespace neroli::labels {

void RecordMemory::add_bytes(std::uint64_t byte_count) {
  // The scratch memory of a thread covers this much, so most records need no reservation.
  constexpr std::uint64_t kUnreservedBytes = 1 << 20;
  byte_count_ += byte_count;
  if (byte_count_ <= kUnreservedBytes + reservation_.get_byte_count()) return;
  if (accountant_.extend_reservation(reservation_, byte_count_ - reservation_.get_byte_count(),
                                     StopScope::get_current_token()))
    return;
  StopScope::check_stop();
  throw RepresentationError(
      fmt::format("representation=labels cannot reserve {} bytes for the cost vectors of one "
                  "record at this --memory",
                  byte_count_),
      RepresentationLimit::kMemory);
}

}  // namespace neroli::labels
