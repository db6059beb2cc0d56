#pragma once

#include <cstddef>
#include <span>

#include "search/key_buffer.h"

namespace neroli {

// A direct-mapped set of keys. It forgets about one key in nine, but never reports a key that it
// was not given, and a lookup has no branch.
class KeyCache {
 public:
  explicit KeyCache(std::size_t key_word_count)
      : key_word_count_(key_word_count), varying_bits_(key_word_count) {}

  // Replaces the contents.
  void assign_keys(std::span<const KeyWord> keys);

  // Returns the bits of one key word that are not equal in all assigned keys.
  [[nodiscard]] KeyWord get_varying_bits(std::size_t word_index) const {
    return varying_bits_[word_index];
  }

  // Moves the keys that are not cached to the front of `keys`, and returns their count. Writes the
  // original indices of the other keys to `cached_indices`, which has one element per key.
  // Precondition: the cache is not empty, and 64 writable bytes follow both arrays.
  std::size_t remove_cached_keys(std::span<KeyWord> keys, KeyWord* cached_indices) const;

 private:
  std::size_t key_word_count_;
  int hash_shift_ = 0;
  KeyBuffer slots_;
  Key varying_bits_;
};

}  // namespace neroli
