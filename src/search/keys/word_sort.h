#pragma once

#include <span>

#include "search/keys/key_buffer.h"

namespace neroli {

struct SortScratch {
  KeyBuffer partitions;
  KeyBuffer network;
};

// Sorts `words` in place and removes duplicates. Returns the shortened array.
std::span<KeyWord> sort_unique_words(std::span<KeyWord> words, SortScratch& scratch);

}  // namespace neroli
