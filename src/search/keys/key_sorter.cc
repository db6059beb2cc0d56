// Wide keys are sorted as single words that hold only the bits in which the keys differ. If those
// are too many, the keys that differ only in their lowest bits form a group, whose rank replaces
// their other bits.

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
#include "search/keys/simd_keys-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

constexpr std::size_t kMaxInsertionSortSize = 16;
// sort_unique_words is fastest for words of at most this many bits.
constexpr int kPackedBitCount = 61;
constexpr std::size_t kMinGroupedSize = 512;
constexpr std::size_t kMinMeanGroupSize = 4;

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

// Returns, by word, the bits that are not equal in all `keys`.
HWY_INLINE auto find_varying_key_bits(std::span<const KeyWord> keys, auto word_count) {
  auto masks = create_zero_key(word_count);
  // kWordLaneCount keys are word_count vectors. A lane of the i-th always has the same key word.
  const WordTag tag;
  const std::size_t stride = word_count * kWordLaneCount;
  const std::size_t size = keys.size() / stride * stride;
  for (std::size_t first = 0; first < std::min(stride, size); first += kWordLaneCount) {
    std::array<KeyWord, kWordLaneCount> lanes;
    for (std::size_t lane = 0; lane < lanes.size(); ++lane)
      lanes[lane] = keys[(first + lane) % word_count];
    const auto first_words = hn::LoadU(tag, lanes.data());
    auto bits = hn::Zero(tag);
    for (std::size_t offset = first; offset < size; offset += stride) {
      bits = hn::Or(bits, hn::Xor(first_words, hn::LoadU(tag, &keys[offset])));
    }
    hn::StoreU(bits, tag, lanes.data());
    for (std::size_t lane = 0; lane < lanes.size(); ++lane)
      masks[(first + lane) % word_count] |= lanes[lane];
  }
  for (std::size_t offset = size; offset < keys.size(); offset += word_count) {
    for (std::size_t word = 0; word < word_count; ++word)
      masks[word] |= keys[offset + word] ^ keys[word];
  }
  return masks;
}

HWY_INLINE int count_mask_bits(const auto& masks) {
  int bit_count = 0;
  for (const KeyWord mask : masks) bit_count += std::popcount(mask);
  return bit_count;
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
  auto masks = find_varying_key_bits(keys, word_count);
  const int varying_bit_count = count_mask_bits(masks);
  // If the varying bits do not fit, an entry has the most significant ones, then the key's index.
  const int index_bit_count = varying_bit_count > kPackedBitCount ? std::bit_width(key_count) : 0;
  const KeyWord index_mask = (KeyWord{1} << index_bit_count) - 1;
  keep_top_bits(masks, kPackedBitCount - index_bit_count);
  std::size_t first_word = 0;
  while (word_count > 4 && first_word < word_count && masks[first_word] == 0) ++first_word;
  for (std::size_t index = 0; index < key_count; ++index) {
    KeyWord entry = 0;
    for (std::size_t word = word_count; word-- > first_word;) {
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

// Numbers the groups of keys that differ only in the `suffix_mask` bits of word 0.
template <typename WordCount>
struct GroupTable {
  WordCount word_count;
  KeyWord suffix_mask;
  std::span<std::uint32_t> slots;  // Open addressing: 0, or a group's index plus 1.
  KeyWord* group_keys;             // Their suffixes are 0.
  std::uint32_t group_count = 0;

  // Returns the index of the key's group. Precondition: a slot is 0.
  HWY_INLINE std::uint32_t find_or_add_group(const KeyWord* key) {
    const KeyWord first_word = key[0] & ~suffix_mask;
    KeyWord hash = first_word;
    for (std::size_t word = 1; word < word_count; ++word) {
      hash = (std::rotl(hash, 32) + key[word]) * kHashMultiplier;
    }
    for (std::size_t slot = hash >> std::countl_zero(slots.size() - 1);;
         slot = (slot + 1) & (slots.size() - 1)) {
      if (slots[slot] == 0) [[unlikely]] {
        copy_key(key, word_count, group_keys + (group_count * word_count));
        group_keys[group_count * word_count] = first_word;
        slots[slot] = ++group_count;
        return group_count - 1;
      }
      const KeyWord* group_key = group_keys + ((slots[slot] - 1) * word_count);
      if (group_key[0] == first_word && are_keys_equal(key + 1, group_key + 1, word_count - 1))
          [[likely]]
        return slots[slot] - 1;
    }
  }
};

// Like sort_wide_keys in place, but sorts one key per group and then one word per key. Returns
// null, with `keys` unchanged, if the groups are too small for that to be faster.
template <typename WordCount>
KeyWord* sort_key_groups(std::span<KeyWord> keys, WordCount word_count, KeyWord* spare,
                         KeyWord* entries, SortScratch& scratch,
                         std::vector<std::uint32_t>& slots) {
  const std::size_t key_count = keys.size() / word_count;
  const std::size_t max_group_count = key_count / kMinMeanGroupSize;
  const int suffix_width = kPackedBitCount - std::bit_width(max_group_count);
  const KeyWord suffix_mask = (KeyWord{1} << suffix_width) - 1;
  const std::size_t slot_count = std::bit_ceil(key_count);
  slots.assign(slot_count + max_group_count, 0);
  GroupTable<WordCount> table{word_count, suffix_mask, std::span(slots).first(slot_count), spare};
  for (std::size_t index = 0; index < key_count; ++index) {
    if (table.group_count >=
        std::min(max_group_count, (index + kMinGroupedSize) / kMinMeanGroupSize))
      return nullptr;
    const KeyWord* key = &keys[index * word_count];
    entries[index] =
        (key[0] & suffix_mask) | (KeyWord{table.find_or_add_group(key)} << suffix_width);
  }
  const std::size_t size = table.group_count * word_count;
  KeyWord* sorted_groups = spare + size;
  std::copy_n(spare, size, sorted_groups);
  sort_wide_keys({sorted_groups, size}, word_count, keys.data(), &keys[size], scratch,
                 sorted_groups);
  std::uint32_t* ranks = &slots[slot_count];
  for (std::uint32_t rank = 0; rank < table.group_count; ++rank) {
    ranks[table.find_or_add_group(sorted_groups + (rank * word_count))] = rank;
  }
  for (KeyWord& entry : std::span(entries, key_count)) {
    entry = (entry & suffix_mask) | (KeyWord{ranks[entry >> suffix_width]} << suffix_width);
  }
  KeyWord* output = keys.data();
  for (const KeyWord entry : sort_unique_words({entries, key_count}, scratch)) {
    const KeyWord* group_key = sorted_groups + ((entry >> suffix_width) * word_count);
    output[0] = group_key[0] | (entry & suffix_mask);
    copy_key(group_key + 1, word_count - 1, output + 1);
    output += word_count;
  }
  return output;
}

std::size_t sort_and_count_keys(std::span<KeyWord> keys, std::size_t key_word_count, KeyWord* spare,
                                KeyWord* entries, SortScratch& scratch,
                                KeySorter::GroupState& groups) {
  return specialize_word_count<2>(key_word_count, [&](auto word_count) HWY_ATTR {
    KeyWord* end = nullptr;
    if (groups.skip_count > 0) {
      --groups.skip_count;
    } else if (keys.size() >= kMinGroupedSize * word_count &&
               (word_count > 2 ||
                count_mask_bits(find_varying_key_bits(keys, word_count)) > kPackedBitCount)) {
      end = sort_key_groups(keys, word_count, spare, entries, scratch, groups.slots);
      // Sparse candidates fail between dense successors, so the first failures skip nothing.
      groups.failure_count = end == nullptr ? std::min(groups.failure_count + 1, 8) : 0;
      groups.skip_count = (1 << groups.failure_count) / 8;
    }
    if (end == nullptr)
      end = sort_wide_keys(keys, word_count, spare, entries, scratch, keys.data());
    return end - keys.data();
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
      entries_.reserve_words(keys.size() / key_word_count_), scratch_, groups_));
}

std::span<KeyWord> sort_unique_keys(std::span<KeyWord> keys, std::size_t key_word_count) {
  return KeySorter(key_word_count).sort_unique_keys(keys);
}

}  // namespace neroli
#endif
