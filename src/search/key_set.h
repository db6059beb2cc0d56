#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/key_buffer.h"

namespace neroli {

// An exact set of keys of any width that grows on demand.
class KeySet {
 public:
  explicit KeySet(std::size_t key_word_count) : key_word_count_(key_word_count) {}

  // Empties the set. Must precede the first insertion.
  void reset_keys(std::size_t expected_key_count);

  // Inserts `keys` and returns those that were absent, each once. The span is valid until the next
  // call.
  std::span<const KeyWord> insert_keys(std::span<const KeyWord> keys);

 private:
  void resize_slots(std::size_t key_count);
  void insert_batch(std::span<const KeyWord> keys, auto key_word_count);

  std::size_t key_word_count_;
  KeyBuffer keys_;
  // Linear probing. 0: empty. Bits 32-63: hash bits. Bits 0-31: end offset of the key in `keys_`.
  std::vector<std::uint64_t> slots_;
};

}  // namespace neroli
