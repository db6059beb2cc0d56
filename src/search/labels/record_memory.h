#pragma once

#include <cstdint>

#include "base/memory_accountant.h"

namespace neroli::labels {

// The memory of one query about a record, whose intermediate results can be as many as the record's
// positions. Not thread-safe.
class RecordMemory {
 public:
  // `accountant` must outlive this object.
  explicit RecordMemory(const MemoryAccountant& accountant) : accountant_(accountant) {}

  // Call it before the allocation. Throws RepresentationError if the node cannot grant the bytes,
  // and TaskStoppedError.
  void add_bytes(std::uint64_t byte_count);
  // Precondition: byte_count <= get_byte_count().
  void remove_bytes(std::uint64_t byte_count) { byte_count_ -= byte_count; }
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  const MemoryAccountant& accountant_;
  MemoryReservation reservation_;
  std::uint64_t byte_count_ = 0;
};

}  // namespace neroli::labels
