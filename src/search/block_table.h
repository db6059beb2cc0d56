#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/key_buffer.h"
#include "search/key_set.h"

namespace neroli {

// The exact transposition table of one block. Keys of one or two words go to buckets of one cache
// line. Wider keys, and keys whose bucket is full, go to a KeySet, so there is no capacity limit.
class BlockTable {
 public:
  explicit BlockTable(std::size_t key_word_count)
      : key_word_count_(key_word_count), overflow_set_(key_word_count) {}

  // Empties the table. Must precede the first insertion. `expected_key_count` affects speed only.
  void reset_keys(std::size_t expected_key_count);

  // Inserts `keys` without looking them up. Precondition: 64 readable bytes follow `keys`.
  void load_keys(std::span<const KeyWord> keys);

  // Inserts `keys`, and appends those that were absent before this call to `new_keys`. A key that
  // repeats within `keys` may be appended more than once. Precondition: as for load_keys.
  void insert_keys(std::span<const KeyWord> keys, KeyBuffer& new_keys);

  // These are public for the per-target code.
  static constexpr std::size_t kBucketWordCount = 8;
  struct Buckets {
    KeyBuffer slots;
    std::vector<std::uint8_t> sizes;  // In words.
    KeyBuffer overflow_keys;          // Those of the current call that found their bucket full.
  };

 private:
  static constexpr std::size_t kMaxBucketKeyWordCount = 2;

  std::size_t key_word_count_;
  Buckets buckets_;
  KeySet overflow_set_;
};

}  // namespace neroli
