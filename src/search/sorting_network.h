#pragma once

#include <span>

#include "search/key_buffer.h"

namespace neroli {

// Sorts `words` in place and removes duplicates. Returns the shortened array. Overwrites `scratch`.
std::span<KeyWord> sort_unique_words(std::span<KeyWord> words, KeyBuffer& scratch);

}  // namespace neroli
