#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "search/keys/key_array.h"

namespace neroli {

// Strictly ascending, nonempty arrays of keys. Their ranges may overlap.
using KeySegments = std::vector<std::span<const KeyWord>>;

// Returns the least of the keys at word `offset` of `segments`, or null if none is that long.
inline const KeyWord* find_least_key_at(const KeySegments& segments, std::size_t offset,
                                        std::size_t key_word_count) {
  const KeyWord* least_key = nullptr;
  for (const std::span<const KeyWord> segment : segments) {
    if (offset >= segment.size()) continue;
    const KeyWord* key = &segment[offset];
    if (least_key == nullptr || is_key_less(key, least_key, key_word_count)) least_key = key;
  }
  return least_key;
}

// Removes the keys below `bound`, and fewer than `stride` more, from the front of each segment, and
// passes them to `consume_keys`. A null `bound` removes all keys.
void take_keys_below(KeySegments& segments, const KeyWord* bound, std::size_t stride,
                     std::size_t key_word_count, const auto& consume_keys) {
  for (std::span<const KeyWord>& segment : segments) {
    std::size_t size = bound == nullptr ? segment.size() : 0;
    while (size < segment.size() && is_key_less(&segment[size], bound, key_word_count)) {
      size = std::min(size + (stride * key_word_count), segment.size());
    }
    if (size > 0) consume_keys(segment.first(size));
    segment = segment.subspan(size);
  }
  std::erase_if(segments, [](const auto& segment) { return segment.empty(); });
}

}  // namespace neroli
