#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace neroli {

// Calls visit(index) for each set bit of `words`, in ascending order. Always inlined, so that
// `visit` can be inlined into a caller that is compiled for a vector target.
[[gnu::always_inline]] inline void visit_bits(std::span<const std::uint64_t> words,
                                              const auto& visit) {
  for (std::size_t index = 0; index < words.size(); ++index) {
    for (std::uint64_t word = words[index]; word != 0; word &= word - 1) {
      visit((64 * index) + std::countr_zero(word));
    }
  }
}

}  // namespace neroli
