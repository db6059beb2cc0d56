#pragma once

#include <span>
#include <vector>

#include "search/keys/key.h"

namespace neroli {

// Set operations on ascending arrays of distinct keys, for the small sets of the solution trace.

std::vector<KeyWord> intersect_keys(std::span<const KeyWord> left, std::span<const KeyWord> right,
                                    std::size_t key_word_count);
std::vector<KeyWord> subtract_keys(std::span<const KeyWord> left, std::span<const KeyWord> right,
                                   std::size_t key_word_count);

}  // namespace neroli
