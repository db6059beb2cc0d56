#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/memory_accountant.h"
#include "search/keys/key.h"

namespace neroli {

// Proves, during one round on one member, that a puzzle has more than `max_position_count`
// positions. It has two exact lower bounds: the counted positions, and the set bits of a bitmap
// that the successors are hashed into. Thread-safe.
class PositionLimit {
 public:
  // Earlier rounds have counted `position_count` positions.
  PositionLimit(std::uint64_t max_position_count, std::uint64_t position_count,
                std::size_t key_word_count, MemoryAccountant accountant);

  // Precondition: nobody has counted these positions yet.
  void add_positions(std::uint64_t position_count) { position_count_ += position_count; }
  // Takes any reachable positions, with any duplicates. Can block.
  void add_successors(std::span<const KeyWord> keys);
  [[nodiscard]] bool is_exceeded() const;

 private:
  void allocate_bitmap();

  std::uint64_t max_position_count_;
  std::size_t key_word_count_;
  MemoryAccountant accountant_;
  std::atomic<std::uint64_t> position_count_;
  std::atomic<std::uint64_t> successor_count_ = 0;
  std::atomic<std::uint64_t> set_bit_count_ = 0;
  std::once_flag allocation_flag_;
  std::optional<MemoryReservation> bitmap_memory_;
  std::vector<std::atomic<std::uint64_t>> bitmap_;  // Empty if its memory was refused.
};

}  // namespace neroli
