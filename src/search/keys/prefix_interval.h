#pragma once

#include <bit>

#include <span>
#include <vector>
#include "search/keys/key.h"

namespace neroli {

inline constexpr KeyWord kMaxPrefix = ~KeyWord{0};

// The prefixes from `first` to `last`, both included.
struct PrefixInterval {
  KeyWord first = 0;
  KeyWord last = kMaxPrefix;
  bool operator==(const PrefixInterval&) const = default;
};

// Returns the prefix in (low, high] with the most trailing zero bits. Few moves cross a boundary
// there. Precondition: low < high.
inline KeyWord find_aligned_prefix(KeyWord low, KeyWord high) {
  return high & ~(std::bit_floor(low ^ high) - 1);
}

// Returns the prefixes that are in both ascending lists, or only in the first.
std::vector<PrefixInterval> intersect_intervals(std::span<const PrefixInterval> left,
                                                std::span<const PrefixInterval> right);
std::vector<PrefixInterval> subtract_intervals(std::span<const PrefixInterval> left,
                                               std::span<const PrefixInterval> right);

}  // namespace neroli
