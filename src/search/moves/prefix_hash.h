#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "search/keys/key.h"

namespace neroli {

// The hash of a key's lower words that is XORed into its prefix, so that a key has many prefixes
// even if its most significant pieces never move (docs/keys.md).
//
// It ignores the lowest bits, so the most mobile pieces keep the prefix. The other bits form
// segments, each of which changes only the prefix bits below its level. The levels ascend with the
// segments, so keys that agree in their first fields have close prefixes.
class PrefixHash {
 public:
  // Its hash is the 32-bit product of `multiplier` and the word's bits from `first_bit` on, shifted
  // to the top of a word and then right by `shift`, which is 64 minus the level.
  struct Segment {
    KeyWord first_bit = 0;
    KeyWord multiplier = 0;
    KeyWord shift = 0;

    [[nodiscard]] KeyWord hash_word(KeyWord word) const {
      return (((word >> first_bit) * multiplier) << 32) >> shift;
    }
  };

  // For a one-word key.
  PrefixHash() = default;
  // Lower word i has bit_counts[i] bits of fields. The hash ignores the lowest
  // `unhashed_bit_count` bits of word 0.
  PrefixHash(std::span<const int> bit_counts, int unhashed_bit_count);

  // Precondition: the word is not the prefix.
  [[nodiscard]] std::span<const Segment> get_segments(std::size_t word_index) const {
    return segments_[word_index];
  }

  // Is its own inverse.
  void toggle_hash(std::span<KeyWord> key) const;

 private:
  std::vector<std::vector<Segment>> segments_;  // By lower word.
};

}  // namespace neroli
