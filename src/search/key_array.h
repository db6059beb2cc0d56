#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

#include "search/depth_step.h"
#include "search/key_buffer.h"
#include "search/position_space.h"
#include "search/run.h"

// Operations on arrays of keys. sort_unique_keys, the other one, is declared in run.h.

namespace neroli {

inline constexpr KeyWord kMaxPrefix = ~KeyWord{0};
inline constexpr std::uint64_t kHashMultiplier = 0x9E3779B97F4A7C15;

// Calls `function` with `key_word_count`, as a compile-time constant for the common wide keys, so
// that the loops over the words of one key unroll.
[[gnu::always_inline]] inline auto specialize_word_count(std::size_t key_word_count,
                                                         const auto& function) {
  if (key_word_count == 2) return function(std::integral_constant<std::size_t, 2>());
  if (key_word_count == 4) return function(std::integral_constant<std::size_t, 4>());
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
  for (std::size_t word = 0; word < key_word_count; ++word) destination[word] = source[word];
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
