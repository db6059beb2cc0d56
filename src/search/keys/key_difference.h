#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/keys/key_segments.h"

namespace neroli {

// Computes set differences by merging, with scratch memory that is reused between calls.
class KeySubtractor {
 public:
  // The keys of a group are compared at once, and share one byte of the bitmap.
  static constexpr std::size_t kGroupSize = 8;

  explicit KeySubtractor(std::size_t key_word_count) : key_word_count_(key_word_count) {}

  // Removes the keys that are in any of `segments` from `keys`, and returns the shortened array.
  // Precondition: `keys` is strictly ascending.
  std::span<KeyWord> subtract_keys(std::span<KeyWord> keys, const KeySegments& segments);

 private:
  std::size_t key_word_count_;
  KeyBuffer outer_words_;
  std::vector<std::uint8_t> survivor_bitmap_;
};

}  // namespace neroli
