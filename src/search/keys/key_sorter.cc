// Wide keys are sorted as single words that hold only the bits in which the keys differ.

#include "search/keys/key_sorter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <type_traits>
#include <vector>

#include "search/keys/key_array.h"
#include "search/keys/word_sort.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/keys/key_sorter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/keys/simd_bits-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

constexpr std::size_t kMaxInsertionSortSize = 16;
// sort_unique_words is fastest for words of at most this many bits.
constexpr int kPackedBitCount = 61;

// Returns a key of zeros, which stays in registers if `word_count` is a constant.
template <typename WordCount>
HWY_INLINE auto create_zero_key(WordCount word_count) {
  if constexpr (std::is_integral_v<WordCount>) {
    return Key(word_count);
  } else {
    return std::array<KeyWord, WordCount::value>{};
  }
}

// Adds `key` to the ascending keys from `first` to before `end` unless it is among them, and
// returns their new end. Branches predictably if `key` is not less than any of them.
HWY_INLINE KeyWord* insert_key(const KeyWord* key, auto word_count, const KeyWord* first,
                               KeyWord* end) {
  if (end == first || !is_key_less(key, end - word_count, word_count)) [[likely]] {
    const bool is_new = end == first || !are_keys_equal(key, end - word_count, word_count);
    copy_key(key, word_count, end);
    return end + (static_cast<std::size_t>(is_new) * word_count);
  }
  KeyWord* slot = end;
  do {
    copy_key(slot - word_count, word_count, slot);
    slot -= word_count;
  } while (slot != first && is_key_less(key, slot - word_count, word_count));
  if (slot != first && are_keys_equal(key, slot - word_count, word_count)) {
    std::copy(slot + word_count, end + word_count, slot);
    return end;
  }
  copy_key(key, word_count, slot);
  return end + word_count;
}

// Clears all but the `bit_count` most significant bits of `masks`.
HWY_INLINE void keep_top_bits(auto& masks, int bit_count) {
  for (std::size_t word = masks.size(); word-- > 0;) {
    if (const int excess = std::popcount(masks[word]) - bit_count; excess > 0) {
      masks[word] &= ~deposit_bits(~KeyWord{0} >> (64 - excess), masks[word]);
    }
    bit_count -= std::popcount(masks[word]);
  }
}

// Writes the distinct `keys`, ascending, to `output`, and returns their end. `spare` and `entries`
// are scratch memory for as many keys and words. `output` may start at or before `keys`.
KeyWord* sort_wide_keys(std::span<KeyWord> keys, auto word_count, KeyWord* spare, KeyWord* entries,
                        SortScratch& scratch, KeyWord* output) {
  const std::size_t key_count = keys.size() / word_count;
  if (key_count <= kMaxInsertionSortSize) {
    std::ranges::copy(keys, spare);
    KeyWord* end = output;
    for (std::size_t index = 0; index < key_count; ++index) {
      end = insert_key(spare + (index * word_count), word_count, output, end);
    }
    return end;
  }
  auto first_key = create_zero_key(word_count);
  copy_key(keys.data(), word_count, first_key.data());
  auto masks = create_zero_key(word_count);
  for (std::size_t offset = 0; offset < keys.size(); offset += word_count) {
    for (std::size_t word = 0; word < word_count; ++word) {
      masks[word] |= keys[offset + word] ^ first_key[word];
    }
  }
  int varying_bit_count = 0;
  for (const KeyWord mask : masks) varying_bit_count += std::popcount(mask);
  // If the varying bits do not fit, an entry has the most significant ones, then the key's index.
  const int index_bit_count = varying_bit_count > kPackedBitCount ? std::bit_width(key_count) : 0;
  const KeyWord index_mask = (KeyWord{1} << index_bit_count) - 1;
  keep_top_bits(masks, kPackedBitCount - index_bit_count);
  for (std::size_t index = 0; index < key_count; ++index) {
    KeyWord entry = 0;
    for (std::size_t word = word_count; word-- > 0;) {
      entry = (entry << std::popcount(masks[word])) |
              extract_bits(keys[(index * word_count) + word], masks[word]);
    }
    entries[index] = (entry << index_bit_count) | (index & index_mask);
  }
  const auto sorted_entries = sort_unique_words({entries, key_count}, scratch);

  if (index_bit_count == 0) {
    for (KeyWord entry : sorted_entries) {
      for (std::size_t word = 0; word < word_count; ++word) {
        *output++ = (first_key[word] & ~masks[word]) | deposit_bits(entry, masks[word]);
        entry >>= std::popcount(masks[word]);
      }
    }
    return output;
  }
  for (std::size_t index = 0; index < key_count; ++index) {
    copy_key(&keys[(entries[index] & index_mask) * word_count], word_count,
             spare + (index * word_count));
  }
  // Ties are in the order of the input, which is mostly ascending.
  const KeyWord* first_output = output;
  const auto is_tie = [&](std::size_t first, std::size_t other) {
    return other < key_count && (entries[first] ^ entries[other]) <= index_mask;
  };
  for (std::size_t first = 0; first < key_count;) {
    std::size_t end = first + kMaxInsertionSortSize;
    if (!is_tie(first, end)) [[likely]] {
      output = insert_key(spare + (first++ * word_count), word_count, first_output, output);
      continue;
    }
    while (is_tie(first, end)) ++end;
    const std::span ties(spare + (first * word_count), (end - first) * word_count);
    const std::span copies(output, std::ranges::copy(ties, output).out);
    output = sort_wide_keys(copies, word_count, ties.data(), entries + first, scratch, output);
    first = end;
  }
  return output;
}

std::size_t sort_and_count_keys(std::span<KeyWord> keys, std::size_t key_word_count, KeyWord* spare,
                                KeyWord* entries, SortScratch& scratch) {
  return specialize_word_count(key_word_count, [&](auto word_count) HWY_ATTR {
    return sort_wide_keys(keys, word_count, spare, entries, scratch, keys.data()) - keys.data();
  });
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(sort_and_count_keys);

std::span<KeyWord> KeySorter::sort_unique_keys(std::span<KeyWord> keys) {
  if (keys.size() <= key_word_count_) return keys;
  if (key_word_count_ == 1) return sort_unique_words(keys, scratch_);
  return keys.first(HWY_DYNAMIC_DISPATCH(sort_and_count_keys)(
      keys, key_word_count_, spare_keys_.reserve_words(keys.size()),
      entries_.reserve_words(keys.size() / key_word_count_), scratch_));
}

std::span<KeyWord> sort_unique_keys(std::span<KeyWord> keys, std::size_t key_word_count) {
  return KeySorter(key_word_count).sort_unique_keys(keys);
}

}  // namespace neroli
#endif
