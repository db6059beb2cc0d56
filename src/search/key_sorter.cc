// Wide keys are sorted as single words that hold only the bits in which the keys differ.

#include "search/key_sorter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <type_traits>
#include <vector>

#include "search/key_array.h"
#include "search/run.h"
#include "search/word_sort.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/key_sorter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/simd_bits.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

constexpr std::size_t kMaxInsertionSortSize = 12;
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

// Sorts each key into the array at `output`, and returns the end of that array.
HWY_INLINE KeyWord* sort_by_insertion(std::span<const KeyWord> keys, auto word_count,
                                      KeyWord* output) {
  KeyWord* end = output;
  for (std::size_t offset = 0; offset < keys.size(); offset += word_count) {
    const KeyWord* key = &keys[offset];
    KeyWord* slot = end;
    while (slot != output && is_key_less(key, slot - word_count, word_count)) slot -= word_count;
    if (slot != output && !is_key_less(slot - word_count, key, word_count)) continue;
    for (KeyWord* target = end; target != slot; target -= word_count) {
      copy_key(target - word_count, word_count, target);
    }
    copy_key(key, word_count, slot);
    end += word_count;
  }
  return end;
}

// Clears all but the `bit_count` most significant bits of `masks`.
HWY_INLINE void keep_top_bits(auto& masks, int bit_count) {
  for (std::size_t word = masks.size(); word-- > 0;) {
    while (std::popcount(masks[word]) > bit_count) masks[word] &= masks[word] - 1;
    bit_count -= std::popcount(masks[word]);
  }
}

// Writes the distinct `keys`, ascending, to `output`, and returns their end. `spare` and `entries`
// are scratch memory for as many keys and words. `output` may start at or before `keys`.
KeyWord* sort_wide_keys(std::span<KeyWord> keys, auto word_count, KeyWord* spare, KeyWord* entries,
                        SortScratch& scratch, KeyWord* output) {
  const std::size_t key_count = keys.size() / word_count;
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
  for (std::size_t first = 0, end = 1; first < key_count; first = end++) {
    while (end < key_count && (entries[end] ^ entries[first]) <= index_mask) ++end;
    const std::span ties(spare + (first * word_count), (end - first) * word_count);
    if (end - first <= kMaxInsertionSortSize) {
      output = sort_by_insertion(ties, word_count, output);
      continue;
    }
    const std::span copies(output, std::ranges::copy(ties, output).out);
    output = sort_wide_keys(copies, word_count, ties.data(), entries + first, scratch, output);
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
