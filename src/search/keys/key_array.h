#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>

#include "search/keys/key.h"
#include "search/keys/key_buffer.h"
#include "search/keys/prefix_interval.h"

// Operations on arrays of keys.

namespace neroli {

inline constexpr std::uint64_t kHashMultiplier = 0x9E3779B97F4A7C15;

// Calls `function` with `key_word_count`, as a compile-time constant if it is a power of two up to
// kMaxConstant, so that the loops over the words of one key unroll.
template <std::size_t kMaxConstant = 4>
[[gnu::always_inline]] inline auto specialize_word_count(std::size_t key_word_count,
                                                         const auto& function) {
  static_assert(kMaxConstant == 4 || kMaxConstant == 8);
  if (key_word_count == 1) return function(std::integral_constant<std::size_t, 1>());
  if (key_word_count == 2) return function(std::integral_constant<std::size_t, 2>());
  if (key_word_count == 4) return function(std::integral_constant<std::size_t, 4>());
  if constexpr (kMaxConstant == 8) {
    if (key_word_count == 8) return function(std::integral_constant<std::size_t, 8>());
  }
  return function(key_word_count);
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

// Precondition: the two keys are the same or do not overlap.
inline void copy_key(const KeyWord* source, std::size_t key_word_count, KeyWord* destination) {
  if (key_word_count % 2 != 0) destination[key_word_count - 1] = source[key_word_count - 1];
  for (std::size_t word = 0; word + 2 <= key_word_count; word += 2) {
    std::memmove(destination + word, source + word, 2 * sizeof(KeyWord));
  }
}

// Has no branch if `key_word_count` is a constant.
[[gnu::always_inline]] inline bool is_key_less(const KeyWord* left, const KeyWord* right,
                                               std::size_t key_word_count) {
  if (key_word_count == 2) {
    __extension__ using Pair = unsigned __int128;
    return ((Pair{left[1]} << 64) | left[0]) < ((Pair{right[1]} << 64) | right[0]);
  }
  bool is_less = left[0] < right[0];
  for (std::size_t word = 1; word < key_word_count; ++word) {
    is_less = (left[word] < right[word]) | ((left[word] == right[word]) & is_less);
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
