#pragma once

#include <bit>
#include <cstddef>
#include <span>
#include <vector>

#include "search/moves/position_space.h"

namespace neroli {

// A bit field of a key. It never spans two words.
struct KeyField {
  std::size_t word_index = 0;
  int shift = 0;
  KeyWord value_mask = 0;  // Not shifted.

  [[nodiscard]] KeyWord get_word_mask() const { return value_mask << shift; }
  [[nodiscard]] KeyWord read_value(std::span<const KeyWord> key) const {
    return (key[word_index] >> shift) & value_mask;
  }
  // Precondition: the field is 0 in `key`.
  void write_value(KeyWord value, std::span<KeyWord> key) const {
    key[word_index] |= value << shift;
  }
};

// For a table that has the key words `word_indices` in the columns from `first_column` on: adds
// the field's word unless it is there, and returns the field with that column as its word_index.
KeyField assign_column(KeyField field, std::size_t first_column,
                       std::vector<std::size_t>& word_indices);

struct KeyPacking {
  std::size_t word_count = 1;  // A power of two.
  std::vector<KeyField> fields;
};

// Packs fields of the given `widths`, the first one most significant, into words of at most
// `word_bit_limit` bits; a wider field gets a word of its own. Unused bits are the high bits of
// each word, and unused words are those after word 0. Precondition: every width is under 64.
KeyPacking pack_fields(std::span<const int> widths, int word_bit_limit);

// Like pack_fields, but if the key has several words, the top word gets a later run of fields, and
// the first fields follow it. The prefix hash then covers the pieces that move least often, instead
// of those that move next most often to the last ones.
KeyPacking pack_rotated_fields(std::span<const int> widths, int word_bit_limit);

inline constexpr KeyWord kWordHashMultiplier = 0x9E3779B97F4A7C15;

// Only the high bits of the result are well mixed.
inline KeyWord hash_words(std::span<const KeyWord> words) {
  KeyWord hash = 0;
  for (const KeyWord word : words) hash = (std::rotl(hash, 32) + word) * kWordHashMultiplier;
  return hash;
}

inline constexpr int kPrefixHashWidth = 16;
inline constexpr int kUnhashedBitCount = 24;

// Returns a hash of the lower words. It ignores their lowest bits, so the most mobile pieces do not
// change it. Precondition: `key` has at least two words.
[[gnu::always_inline]] inline KeyWord compute_prefix_hash(std::span<const KeyWord> key) {
  const KeyWord middle_hash = hash_words(key.subspan(1, key.size() - 2));
  return ((middle_hash + (key.front() >> kUnhashedBitCount)) * kWordHashMultiplier) >>
         (64 - kPrefixHashWidth);
}

// XORs that hash into the prefix, so that a wide key has many prefixes even if the pieces of its
// top word never move. Is its own inverse, and leaves a one-word key unchanged.
[[gnu::always_inline]] inline void toggle_prefix_hash(std::span<KeyWord> key) {
  if (key.size() > 1) key.back() ^= compute_prefix_hash(key);
}

}  // namespace neroli
