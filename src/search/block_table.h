#pragma once

#include <cstddef>
#include <span>

#include "search/key_buffer.h"
#include "search/key_set.h"

namespace neroli {

// The exact transposition table of one block. Single-word keys go to buckets of one vector each.
// Wider keys, and keys whose bucket is full, go to a KeySet, so the table has no capacity limit.
class BlockTable {
 public:
  explicit BlockTable(std::size_t key_word_count)
      : key_word_count_(key_word_count), overflow_set_(key_word_count) {}

  // Empties the table. Must precede the first insertion. `expected_key_count` affects speed only.
  void reset_keys(std::size_t expected_key_count);

  // Inserts `keys`. Unless `new_keys` is null, appends those that were absent to it, each once, in
  // an unspecified order. Precondition: 64 readable bytes follow `keys`.
  void insert_keys(std::span<const KeyWord> keys, KeyBuffer* new_keys);

 private:
  std::size_t key_word_count_;
  KeyBuffer buckets_;
  KeyBuffer overflow_keys_;
  KeySet overflow_set_;
};

}  // namespace neroli
