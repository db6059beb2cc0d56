#pragma once

#include <optional>
#include <span>
#include <vector>

#include "search/keys/key.h"

namespace neroli {

// Set operations on ascending arrays of distinct keys, for the small sets of the solution trace.

std::vector<KeyWord> intersect_keys(std::span<const KeyWord> left, std::span<const KeyWord> right,
                                    std::size_t key_word_count);
std::vector<KeyWord> subtract_keys(std::span<const KeyWord> left, std::span<const KeyWord> right,
                                   std::size_t key_word_count);
// The keys need not be ascending.
inline void append_keys(std::vector<KeyWord>& keys, std::span<const KeyWord> added_keys) {
  keys.insert(keys.end(), added_keys.begin(), added_keys.end());
}
// Appends only the keys above `lower_key` and up to `upper_key`. An empty one is no bound.
void append_keys_between(std::vector<KeyWord>& keys, std::span<const KeyWord> added_keys,
                         std::span<const KeyWord> lower_key, std::span<const KeyWord> upper_key,
                         std::size_t key_word_count);

// Returns the index of `key`, counted in keys.
std::optional<std::size_t> find_key_index(std::span<const KeyWord> keys,
                                          std::span<const KeyWord> key);

}  // namespace neroli
