#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "search/bounds/lower_bound.h"
#include "search/keys/key_buffer.h"

namespace neroli {

// The goal distance of an abstract position that reaches no goal.
inline constexpr std::uint8_t kNoDistance = 255;
// A table's search ends before this depth, and gives it to all remaining entries. That keeps them
// admissible and consistent.
inline constexpr std::uint8_t kMaxDistance = 254;

constexpr MoveBound convert_distance(std::uint8_t distance) {
  return distance == kNoDistance ? kInfiniteBound : distance;
}

// Uninitialized bytes, on huge pages if there are many.
class DistanceArray {
 public:
  explicit DistanceArray(std::size_t size) : size_(size) {
    buffer_.reserve_words((size / sizeof(KeyWord)) + 1);
  }

  // Returns an upper bound of the memory of an array, whose last huge page can be partly used.
  static std::uint64_t estimate_bytes(std::uint64_t size) {
    return size + std::min<std::uint64_t>(size, 2 << 20);
  }

  [[nodiscard]] std::span<std::uint8_t> get_bytes() const {
    return {reinterpret_cast<std::uint8_t*>(buffer_.get_words().data()), size_};
  }

  // Gives kMaxDistance to the entries that have no distance.
  void saturate_distances() const { std::ranges::replace(get_bytes(), kNoDistance, kMaxDistance); }

 private:
  KeyBuffer buffer_;
  std::size_t size_;
};

}  // namespace neroli
