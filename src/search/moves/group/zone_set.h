#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace neroli {

// A zone set of a ZoneMap as a value.
template <std::size_t kWordCount>
struct ZoneSet {
  std::array<std::uint64_t, kWordCount> words{};

  // Returns element `index` of an array of zone sets.
  static ZoneSet load_element(const std::uint64_t* sets, std::size_t index) {
    ZoneSet set;
    std::copy_n(sets + (index * kWordCount), kWordCount, set.words.begin());
    return set;
  }

  bool operator==(const ZoneSet& other) const {
    std::uint64_t bits = 0;
    for (std::size_t word = 0; word < kWordCount; ++word) bits |= words[word] ^ other.words[word];
    return bits == 0;
  }
  ZoneSet& operator|=(const ZoneSet& other) {
    for (std::size_t word = 0; word < kWordCount; ++word) words[word] |= other.words[word];
    return *this;
  }
  ZoneSet operator&(ZoneSet other) const {
    for (std::size_t word = 0; word < kWordCount; ++word) other.words[word] &= words[word];
    return other;
  }
  ZoneSet operator~() const {
    ZoneSet set;
    for (std::size_t word = 0; word < kWordCount; ++word) set.words[word] = ~words[word];
    return set;
  }

  void add_zone(std::size_t zone) { words[zone / 64] |= std::uint64_t{1} << (zone % 64); }

  [[nodiscard]] bool is_empty() const {
    std::uint64_t bits = 0;
    for (const std::uint64_t word : words) bits |= word;
    return bits == 0;
  }
  [[nodiscard]] bool intersects(const ZoneSet& other) const { return !(*this & other).is_empty(); }

  // Precondition: the set is not empty.
  [[nodiscard]] std::size_t find_first_zone() const {
    std::size_t word = 0;
    while (word + 1 < kWordCount && words[word] == 0) ++word;
    return (word * 64) + std::countr_zero(words[word]);
  }

  void visit_zones(const auto& visit) const {
    for (std::size_t word = 0; word < kWordCount; ++word) {
      for (std::uint64_t bits = words[word]; bits != 0; bits &= bits - 1)
        visit((word * 64) + std::countr_zero(bits));
    }
  }
};

}  // namespace neroli
