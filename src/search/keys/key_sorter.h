#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/keys/key_buffer.h"
#include "search/keys/word_sort.h"

namespace neroli {

// Sorts arrays of keys, with scratch memory that is reused between calls.
class KeySorter {
 public:
  // For sorting by groups of similar keys, with an exponential backoff while those are too small.
  struct GroupState {
    std::vector<std::uint32_t> slots;
    int failure_count = 0;  // Consecutive.
    int skip_count = 0;
  };

  explicit KeySorter(std::size_t key_word_count) : key_word_count_(key_word_count) {}

  // Sorts `keys` in place and removes duplicates. Returns the shortened array.
  std::span<KeyWord> sort_unique_keys(std::span<KeyWord> keys);

 private:
  std::size_t key_word_count_;
  SortScratch scratch_;
  KeyBuffer entries_;
  GroupState groups_;
  KeyBuffer spare_keys_;
};

// The same with temporary scratch memory.
std::span<KeyWord> sort_unique_keys(std::span<KeyWord> keys, std::size_t key_word_count);

}  // namespace neroli
