#pragma once

#include <cstddef>
#include <span>

#include "search/keys/key_buffer.h"

namespace neroli {

// A direct-mapped cache of recent keys. It passes some repeated keys, but removes a key only if it
// was given that key before. Its results do not depend on the CPU.
class DuplicateFilter {
 public:
  explicit DuplicateFilter(std::size_t key_word_count) : key_word_count_(key_word_count) {}

  // Leaves only `key` in the filter. Must precede the other calls.
  // Precondition: `slot_count` is a power of two from 2 to 2^20.
  void reset_keys(std::span<const KeyWord> key, std::size_t slot_count);

  void load_keys(std::span<const KeyWord> keys);

  // Appends the absent `keys` to `passed_keys`, and loads them.
  void filter_keys(std::span<const KeyWord> keys, KeyBuffer& passed_keys);

  // Moves the absent keys to the front of `keys` without loading them, and returns the number of
  // the others. Writes the original indexes of those to `known_indexes`, which has one element per
  // key. Precondition: 64 writable bytes follow both arrays.
  std::size_t remove_known_keys(std::span<KeyWord> keys, KeyWord* known_indexes) const;

 private:
  std::size_t key_word_count_;
  int slot_bit_count_ = 0;
  KeyBuffer slots_;
};

}  // namespace neroli
