#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "search/moves/position_space.h"
#include "search/moves/prefix_hash.h"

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

// At most 2 to this power positions differ only in the bits that the prefix hash ignores.
inline constexpr int kMinUnhashedBitCount = 24;

struct KeyPacking {
  std::size_t word_count = 1;
  PrefixHash prefix_hash;
  std::vector<KeyField> fields;
};

// Packs fields of the given `widths`, the first one most significant, into words of at most
// `word_bit_limit` bits; a wider field gets a word of its own. Unused bits are the high bits of
// each word. Precondition: every width is under 64.
KeyPacking pack_fields(std::span<const int> widths, int word_bit_limit,
                       int unhashed_bit_count = kMinUnhashedBitCount);

// Like pack_fields, but if the key can have two words, the top word gets a later run of fields, and
// the first fields follow it. The prefix hash then covers the pieces that move least often, instead
// of those that move next most often to the last ones.
KeyPacking pack_rotated_fields(std::span<const int> widths, int word_bit_limit);

}  // namespace neroli
