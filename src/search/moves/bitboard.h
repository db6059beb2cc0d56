#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace neroli {

// A bit set whose words are accessible, the least significant first.
template <std::size_t kWordCount>
struct BasicBitboard {
  static constexpr std::size_t kMaxWordCount = kWordCount;
  std::array<std::uint64_t, kMaxWordCount> words{};

  [[nodiscard]] bool has_bit(std::size_t bit) const {
    return ((words[bit / 64] >> (bit % 64)) & 1) != 0;
  }
  void set_bit(std::size_t bit) { words[bit / 64] |= std::uint64_t{1} << (bit % 64); }
  void clear_bit(std::size_t bit) { words[bit / 64] &= ~(std::uint64_t{1} << (bit % 64)); }
  [[nodiscard]] std::size_t count_bits() const {
    std::size_t count = 0;
    for (const std::uint64_t word : words) count += std::popcount(word);
    return count;
  }
  bool operator==(const BasicBitboard&) const = default;
};
using Bitboard = BasicBitboard<16>;

}  // namespace neroli
