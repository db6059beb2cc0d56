#pragma once

#include <cstddef>
#include <span>

#include "search/key_buffer.h"

namespace neroli {

// A direct-mapped cache of recent keys. It passes some repeated keys, but removes a key only if it
// was given that key before. Its results do not depend on the CPU.
class DuplicateFilter {
 public:
  explicit DuplicateFilter(std::size_t key_word_count) : key_word_count_(key_word_count) {}

  // Leaves only `key` in the filter. Must precede the other calls.
  // Precondition: `slot_count` is a power of two from 2 to 2^31.
  void reset_keys(std::span<const KeyWord> key, std::size_t slot_count);

  void load_keys(std::span<const KeyWord> keys);

  // Loads `keys` in order, and appends those that were absent to `passed_keys`.
  void filter_keys(std::span<const KeyWord> keys, KeyBuffer& passed_keys);

 private:
  std::size_t key_word_count_;
  int slot_bit_count_ = 0;
  KeyBuffer slots_;
};

}  // namespace neroli
