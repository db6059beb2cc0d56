// Wide keys are sorted as single words that hold only the bits in which the keys differ.

#include "search/key_sorter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <type_traits>
#include <vector>

#include "base/check.h"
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

// Clears all but the `bit_count` most significant bits of `masks`.
HWY_INLINE void keep_top_bits(auto& masks, int bit_count) {
  for (std::size_t word = masks.size(); word-- > 0;) {
    while (std::popcount(masks[word]) > bit_count) masks[word] &= masks[word] - 1;
    bit_count -= std::popcount(masks[word]);
  }
}

HWY_INLINE int count_bits(const auto& masks) {
  int bit_count = 0;
  for (const KeyWord mask : masks) bit_count += std::popcount(mask);
  return bit_count;
}

// Returns `high_bits`, followed by the bits of `key` that are in `masks`.
HWY_INLINE KeyWord pack_key(KeyWord high_bits, const KeyWord* key, const auto& masks) {
  for (std::size_t word = masks.size(); word-- > 0;) {
    high_bits = (high_bits << std::popcount(masks[word])) | extract_bits(key[word], masks[word]);
  }
  return high_bits;
}

// Precondition: the keys differ only in `masks`, which have at most kPackedBitCount bits.
HWY_INLINE std::size_t sort_packed_keys(std::span<KeyWord> keys, auto word_count, const auto masks,
                                        KeySorter::Scratch& scratch) {
  const std::size_t key_count = keys.size() / word_count;
  KeyWord* entries = scratch.entries.reserve_words(key_count);
  for (std::size_t index = 0; index < key_count; ++index) {
    entries[index] = pack_key(0, &keys[index * word_count], masks);
  }
  auto constant_bits = masks;
  for (std::size_t word = 0; word < word_count; ++word)
    constant_bits[word] = keys[word] & ~masks[word];
  std::size_t size = 0;
  for (KeyWord entry : sort_unique_words({entries, key_count}, scratch.words)) {
    for (std::size_t word = 0; word < word_count; ++word) {
      keys[size++] = constant_bits[word] | deposit_bits(entry, masks[word]);
      entry >>= std::popcount(masks[word]);
    }
  }
  return size;
}

// Sorts by the most significant bits of `masks`, then sorts all ties at once by the bits in which
// they differ, and so on. Sorting each set of ties by itself would mispredict most branches.
HWY_INLINE void sort_by_refinement(std::span<KeyWord> keys, auto word_count, auto masks,
                                   KeySorter::Scratch& scratch) {
  std::size_t tie_count = keys.size() / word_count;
  KeyWord* entries = scratch.entries.reserve_words(tie_count);
  KeyWord* spare_keys = scratch.spare_keys.reserve_words(keys.size());
  // Bits 32-63: the number of the key's set of ties. Bits 0-31: the key's index.
  KeyWord* ties = scratch.ties.reserve_words(tie_count);
  std::iota(ties, ties + tie_count, 0);
  const auto get_key = [&](KeyWord tie) {
    return &keys[static_cast<std::uint32_t>(tie) * word_count];
  };
  while (count_bits(masks) > 0) {
    const int index_bit_count = std::bit_width(tie_count);
    const KeyWord index_mask = (KeyWord{1} << index_bit_count) - 1;
    keep_top_bits(masks,
                  kPackedBitCount - index_bit_count - std::bit_width(ties[tie_count - 1] >> 32));
    for (std::size_t index = 0; index < tie_count; ++index) {
      const KeyWord* key = get_key(ties[index]);
      entries[index] = (pack_key(ties[index] >> 32, key, masks) << index_bit_count) | index;
      copy_key(key, word_count, spare_keys + (index * word_count));
    }
    sort_unique_words({entries, tie_count}, scratch.words);

    std::ranges::fill(masks, 0);
    const KeyWord* previous_key = spare_keys;
    KeyWord follows_tie = 0;
    KeyWord set_number = 0;
    std::size_t next_tie_count = 0;
    entries[tie_count] = ~KeyWord{0};
    for (std::size_t index = 0; index < tie_count; ++index) {
      const KeyWord* key = spare_keys + ((entries[index] & index_mask) * word_count);
      for (std::size_t word = 0; word < word_count; ++word) {
        masks[word] |= (key[word] ^ previous_key[word]) & -follows_tie;
      }
      copy_key(key, word_count, get_key(ties[index]));
      const auto precedes_tie =
          static_cast<KeyWord>((entries[index] ^ entries[index + 1]) <= index_mask);
      ties[next_tie_count] = (set_number << 32) | static_cast<std::uint32_t>(ties[index]);
      next_tie_count += follows_tie | precedes_tie;
      set_number += follows_tie & ~precedes_tie;
      follows_tie = precedes_tie;
      previous_key = key;
    }
    tie_count = next_tie_count;
  }
}

// Returns the word count of the distinct keys. Precondition: `keys` is ascending and not empty.
HWY_INLINE std::size_t remove_duplicates(std::span<KeyWord> keys, auto word_count) {
  std::size_t size = 0;
  for (std::size_t offset = 0; offset + word_count < keys.size(); offset += word_count) {
    const bool is_last = is_key_less(&keys[offset], &keys[offset + word_count], word_count);
    copy_key(&keys[offset], word_count, &keys[size]);
    size += static_cast<std::size_t>(is_last) * word_count;
  }
  copy_key(&keys[keys.size() - word_count], word_count, &keys[size]);
  return size + word_count;
}

std::size_t sort_wide_keys(std::span<KeyWord> keys, std::size_t key_word_count,
                           KeySorter::Scratch& scratch) {
  return specialize_word_count(key_word_count, [&](auto word_count) HWY_ATTR {
    auto masks = create_zero_key(word_count);
    for (std::size_t offset = 0; offset < keys.size(); offset += word_count) {
      for (std::size_t word = 0; word < word_count; ++word) {
        masks[word] |= keys[offset + word] ^ keys[word];
      }
    }
    if (count_bits(masks) <= kPackedBitCount)
      return sort_packed_keys(keys, word_count, masks, scratch);
    sort_by_refinement(keys, word_count, masks, scratch);
    return remove_duplicates(keys, word_count);
  });
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(sort_wide_keys);

std::span<KeyWord> KeySorter::sort_unique_keys(std::span<KeyWord> keys) {
  if (keys.size() <= key_word_count_) return keys;
  if (key_word_count_ == 1) return sort_unique_words(keys, scratch_.words);
  CHECK(keys.size() / key_word_count_ < (1 << 30), "cannot sort word_count={}", keys.size());
  return keys.first(HWY_DYNAMIC_DISPATCH(sort_wide_keys)(keys, key_word_count_, scratch_));
}

std::span<KeyWord> sort_unique_keys(std::span<KeyWord> keys, std::size_t key_word_count) {
  return KeySorter(key_word_count).sort_unique_keys(keys);
}

}  // namespace neroli
#endif
