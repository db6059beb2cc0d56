#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

#include "search/keys/key.h"
#include "search/keys/key_buffer.h"
#include "search/keys/prefix_interval.h"

// Operations on arrays of keys.

namespace neroli {

inline constexpr std::uint64_t kHashMultiplier = 0x9E3779B97F4A7C15;

// Calls `function` with `key_word_count`, as a compile-time constant if it is at most 6, so that
// the loops over the words of one key unroll.
template <std::size_t kWordCount = 1>
[[gnu::always_inline]] inline auto specialize_word_count(std::size_t key_word_count,
                                                         const auto& function) {
  if constexpr (kWordCount > 6) {
    return function(key_word_count);
  } else {
    if (key_word_count == kWordCount)
      return function(std::integral_constant<std::size_t, kWordCount>());
    return specialize_word_count<kWordCount + 1>(key_word_count, function);
  }
}

// The checksum of a KeyDigest is the sum of these hashes, so they are part of the run format.
inline std::uint64_t hash_key(std::span<const KeyWord> key) {
  std::uint64_t hash = 0;
  for (const KeyWord word : key) {
    hash = (hash ^ word) * kHashMultiplier;
    hash ^= hash >> 32;
  }
  return hash;
}

// Has no branch if `key_word_count` is a constant of at most 4.
[[gnu::always_inline]] inline bool is_key_less(const KeyWord* left, const KeyWord* right,
                                               std::size_t key_word_count) {
  if (key_word_count == 1) return left[0] < right[0];
  if (key_word_count > 4) {
    std::size_t word = key_word_count - 1;
    while (word > 0 && left[word] == right[word]) --word;
    return left[word] < right[word];
  }
  __extension__ using Pair = unsigned __int128;
  bool is_less = ((Pair{left[1]} << 64) | left[0]) < ((Pair{right[1]} << 64) | right[0]);
  for (std::size_t word = 2; word < key_word_count; ++word) {
    is_less = (Pair{left[word]} << 64) < ((Pair{right[word]} << 64) | KeyWord{is_less});
  }
  return is_less;
}

[[gnu::always_inline]] inline bool are_keys_equal(const KeyWord* left, const KeyWord* right,
                                                  std::size_t key_word_count) {
  KeyWord difference = 0;
  for (std::size_t word = 0; word < key_word_count; ++word) difference |= left[word] ^ right[word];
  return difference == 0;
}

// Returns the number of words in the keys that are less than `bound`, in time logarithmic in the
// result. Precondition: `keys` is ascending.
[[gnu::always_inline]] inline std::size_t count_words_below(std::span<const KeyWord> keys,
                                                            std::size_t key_word_count,
                                                            const KeyWord* bound) {
  const auto is_within_result = [&](std::size_t size) {
    return size <= keys.size() && is_key_less(&keys[size - key_word_count], bound, key_word_count);
  };
  std::size_t size = 0;
  std::size_t stride = key_word_count;
  for (; is_within_result(size + stride); stride *= 2) size += stride;
  while (stride > key_word_count) {
    stride /= 2;
    size += stride * static_cast<std::size_t>(is_within_result(size + stride));
  }
  return size;
}

KeyDigest compute_digest(std::span<const KeyWord> keys, std::size_t key_word_count);

// Returns the number of words in the keys whose prefix is at most `last_prefix`.
// Precondition: `keys` is ascending.
std::size_t count_words_up_to(std::span<const KeyWord> keys, std::size_t key_word_count,
                              KeyWord last_prefix);

// Moves the keys inside `interval` to the front of `keys` and returns them. Appends the others to
// `outside_keys`.
std::span<KeyWord> partition_keys(std::span<KeyWord> keys, std::size_t key_word_count,
                                  PrefixInterval interval, KeyBuffer& outside_keys);

}  // namespace neroli
