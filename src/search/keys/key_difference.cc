// Each segment clears the bits of its keys in a bitmap, and one pass then compacts the array.

#include "search/keys/key_difference.h"

#include <algorithm>
#include <array>
#include <bit>

#include "search/keys/key_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/keys/key_difference.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/keys/simd_bits-inl.h"
#include "search/keys/simd_compress-inl.h"
#include "search/keys/simd_keys-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

constexpr std::size_t kGroupSize = KeySubtractor::kGroupSize;
// Beyond this ratio of two arrays' sizes, searching the larger one is faster than merging.
constexpr std::size_t kMinSkewedRatio = 5;

// Returns one bit for each key of the group `keys` that is not in the group `known_keys`, whose
// keys have `known_stride` words. It compares their first and their last word.
template <std::size_t kWordCount>
HWY_INLINE unsigned compare_groups(const KeyWord* keys, const KeyWord* known_keys,
                                   std::size_t known_stride = kWordCount) {
  const WordTag tag;
  unsigned known_bits = 0;
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < kGroupSize; lane += kWordLaneCount) {
    const auto columns = load_key_words<kWordCount>(keys + (lane * kWordCount));
    const auto compute_difference = [&](std::size_t index) HWY_ATTR {
      const KeyWord* known_key = known_keys + (index * known_stride);
      // Unlike Highway's XOR, a subtraction can broadcast its operand from memory.
      auto difference = hn::Sub(columns[0], hn::Set(tag, known_key[0]));
      for (std::size_t word = 1; word < kWordCount; ++word) {
        difference =
            hn::Or(difference, hn::Xor(columns[word], hn::Set(tag, known_key[known_stride - 1])));
      }
      return difference;
    };
#if HWY_TARGET <= HWY_AVX3
    // Comparisons into mask registers have a long latency.
    auto minimum = compute_difference(0);
#pragma GCC unroll 8
    for (std::size_t index = 1; index < kGroupSize; ++index) {
      minimum = hn::Min(minimum, compute_difference(index));
    }
    const auto is_known = hn::Eq(minimum, hn::Zero(tag));
#else
    const auto compare_key = [&](std::size_t index) HWY_ATTR {
      return kWordCount == 1 ? hn::Eq(columns[0], hn::Set(tag, known_keys[index]))
                             : hn::Eq(compute_difference(index), hn::Zero(tag));
    };
    auto is_known = compare_key(0);
#pragma GCC unroll 8
    for (std::size_t index = 1; index < kGroupSize; ++index) {
      is_known = hn::Or(is_known, compare_key(index));
    }
#endif
    known_bits |= unsigned{get_mask_bits(is_known)} << lane;
  }
  return ~known_bits;
}

// compare_groups for keys of over two words. It compares their `outer_words` first.
HWY_INLINE unsigned compare_wide_groups(const KeyWord* keys, const KeyWord* outer_words,
                                        const KeyWord* known_keys, std::size_t word_count) {
  unsigned known_bits = 0;
  for (auto bits =
           static_cast<std::uint8_t>(~compare_groups<2>(outer_words, known_keys, word_count));
       bits != 0; bits &= bits - 1) {
    const int lane = std::countr_zero(bits);
    bool is_known = false;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      is_known |=
          are_keys_equal(keys + (lane * word_count), known_keys + (index * word_count), word_count);
    }
    known_bits |= static_cast<unsigned>(is_known) << lane;
  }
  return ~known_bits;
}

using KeyGroup = std::array<const KeyWord*, kGroupSize>;

// Returns, for each of `keys`, the last key from `first` to `last` that is not greater, or `first`.
// The binary searches have no branches, and hide each other's latency.
HWY_INLINE KeyGroup search_group(const KeyGroup& keys, const KeyWord* first, const KeyWord* last,
                                 auto word_count) {
  KeyGroup results;
  results.fill(first);
  for (std::size_t count = ((last - first) / word_count) + 1; count > 1; count -= count / 2) {
    const std::size_t stride = count / 2 * word_count;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kGroupSize; ++lane) {
      const KeyWord* middle = results[lane] + stride;
      results[lane] = is_key_less(keys[lane], middle, word_count) ? results[lane] : middle;
    }
  }
  return results;
}

// Calls visit(short_key, long_key, is_equal) with the result of search_group for each short key,
// and for the last one repeatedly. One search finds the ends of eight groups, which bound their
// searches.
HWY_INLINE void search_keys(std::span<const KeyWord> short_keys, std::span<const KeyWord> long_keys,
                            auto word_count, const auto& visit) {
  const std::size_t group_size = kGroupSize * word_count;
  const auto list_keys = [&](std::size_t offset, std::size_t stride) HWY_ATTR {
    KeyGroup keys;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kGroupSize; ++lane) {
      keys[lane] = &short_keys[std::min(offset + (lane * stride), short_keys.size() - word_count)];
    }
    return keys;
  };
  const KeyWord* first = long_keys.data();
  for (std::size_t offset = 0; offset < short_keys.size();) {
    for (const KeyWord* last :
         search_group(list_keys(offset + group_size - word_count, group_size), first,
                      &long_keys[long_keys.size() - word_count], word_count)) {
      if (offset >= short_keys.size()) return;
      const KeyGroup keys = list_keys(offset, word_count);
      const KeyGroup results = search_group(keys, first, last, word_count);
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kGroupSize; ++lane) {
        visit(keys[lane], results[lane], are_keys_equal(keys[lane], results[lane], word_count));
      }
      first = last;
      offset += group_size;
    }
  }
}

// Clears the bit of each of `keys` that is in `known_keys`. Searches the longer array for each key
// of the shorter one.
HWY_INLINE void mark_by_search(std::span<const KeyWord> keys, std::span<const KeyWord> known_keys,
                               auto word_count, std::uint8_t* bitmap) {
  const auto mark_key = [&](const KeyWord* key, bool is_known) HWY_ATTR {
    const std::size_t index = static_cast<std::size_t>(key - keys.data()) / word_count;
    bitmap[index / kGroupSize] &= ~(static_cast<unsigned>(is_known) << (index % kGroupSize));
  };
  if (keys.size() <= known_keys.size()) {
    search_keys(keys, known_keys, word_count,
                [&](const KeyWord* key, const KeyWord*, bool is_equal)
                    HWY_ATTR { mark_key(key, is_equal); });
  } else {
    search_keys(known_keys, keys, word_count,
                [&](const KeyWord*, const KeyWord* key, bool is_equal)
                    HWY_ATTR { mark_key(key, is_equal); });
  }
}

// Clears the bits of the keys from `index` to before `end_index` that are in
// [known_keys, known_end).
template <typename WordCount>
struct Merge {
  [[no_unique_address]] WordCount word_count;
  const KeyWord* keys;
  const KeyWord* outer_words;
  std::uint8_t* bitmap;
  const KeyWord* known_keys;
  const KeyWord* known_end;
  std::size_t index;
  std::size_t end_index;

  [[nodiscard]] HWY_INLINE const KeyWord* get_key(std::size_t key_index) const {
    return keys + (key_index * word_count);
  }

  [[nodiscard]] HWY_INLINE bool has_groups() const {
    return index + kGroupSize <= end_index &&
           known_end - known_keys >= static_cast<std::ptrdiff_t>(kGroupSize * word_count);
  }

  // Compares a group of each array, and advances the lesser one.
  HWY_INLINE void advance_group() {
    if constexpr (kIsCountAtMost<WordCount, 2>) {
      bitmap[index / kGroupSize] &= compare_groups<WordCount::value>(get_key(index), known_keys);
    } else {
      bitmap[index / kGroupSize] &=
          compare_wide_groups(get_key(index), outer_words + (2 * index), known_keys, word_count);
    }
    // A branch would be unpredictable.
    const std::size_t advance =
        kGroupSize & -static_cast<std::size_t>(
                         is_key_less(get_key(index + kGroupSize - 1),
                                     known_keys + ((kGroupSize - 1) * word_count), word_count));
    index += advance;
    known_keys += (advance ^ kGroupSize) * word_count;
  }

  HWY_NOINLINE void finish_merge() {
    while (has_groups()) advance_group();
    mark_by_search({get_key(index), get_key(end_index)}, {known_keys, known_end}, word_count,
                   bitmap + (index / kGroupSize));
  }
};

// Like mark_by_search, for arrays of similar sizes.
template <typename WordCount>
HWY_INLINE void mark_by_merge(std::span<const KeyWord> keys, const KeyWord* outer_words,
                              std::span<const KeyWord> known_keys, WordCount word_count,
                              std::uint8_t* bitmap) {
  using Part = Merge<WordCount>;
  Part high{word_count,
            keys.data(),
            outer_words,
            bitmap,
            known_keys.data(),
            known_keys.data() + known_keys.size(),
            0,
            keys.size() / word_count};
  if (high.end_index >= 8 * kGroupSize) {
    // Each step waits for the loads of the one before, so two halves are merged side by side.
    Part low = high;
    low.end_index = high.index = high.end_index / kGroupSize / 2 * kGroupSize;
    low.known_end = high.known_keys +=
        count_words_below(known_keys, word_count, high.get_key(high.index));
    while (low.has_groups() && high.has_groups()) {
      low.advance_group();
      high.advance_group();
    }
    Part(low).finish_merge();
  }
  Part(high).finish_merge();
}

// For keys of over two words, `outer_words` has word 0 and the prefix of each of `keys`.
void mark_known_keys(std::span<const KeyWord> keys, const KeyWord* outer_words,
                     std::span<const KeyWord> known_keys, std::size_t key_word_count,
                     std::uint8_t* bitmap) {
  const auto [min_size, max_size] = std::minmax({keys.size(), known_keys.size()});
  const bool have_similar_sizes = max_size < kMinSkewedRatio * min_size;
  specialize_word_count(key_word_count, [&](auto word_count) HWY_ATTR {
    if (have_similar_sizes) {
      mark_by_merge(keys, outer_words, known_keys, word_count, bitmap);
    } else {
      mark_by_search(keys, known_keys, word_count, bitmap);
    }
  });
}

// Moves the keys whose bit is set to the front, and returns their word count.
std::size_t compact_keys(std::span<KeyWord> keys, std::size_t key_word_count,
                         const std::uint8_t* bitmap) {
  return specialize_word_count(key_word_count, [=](auto word_count) HWY_ATTR {
    std::size_t size = 0;
    std::size_t index = 0;
    if constexpr (kIsCountAtMost<decltype(word_count), 4>) {
      for (; (index + kGroupSize) * word_count <= keys.size(); index += kGroupSize) {
        const unsigned group_bits = bitmap[index / kGroupSize];
        for (std::size_t lane = 0; lane < kGroupSize; lane += kWordLaneCount) {
          KeyWord bits = (group_bits >> lane) & kAllLaneBits;
          if (word_count > 1) bits = deposit_bits(bits, kFirstWordBits<word_count>);
          size += store_selected_keys<word_count>(&keys[(index + lane) * word_count], bits,
                                                  &keys[size]);
        }
      }
    }
    for (; index * word_count < keys.size(); ++index) {
      copy_key(&keys[index * word_count], word_count, &keys[size]);
      size += ((bitmap[index / kGroupSize] >> (index % kGroupSize)) & 1) * word_count;
    }
    return size;
  });
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(mark_known_keys);
HWY_EXPORT(compact_keys);

std::span<KeyWord> KeySubtractor::subtract_keys(std::span<KeyWord> keys,
                                                const KeySegments& segments) {
  if (keys.empty() || segments.empty()) return keys;
  const std::size_t group_word_count = kGroupSize * key_word_count_;
  survivor_bitmap_.assign((keys.size() / group_word_count) + 1, 0xFF);
  KeyWord* outer_words = keys.data();
  if (key_word_count_ > 2) {
    const std::size_t key_count = keys.size() / key_word_count_;
    outer_words = outer_words_.reserve_words(2 * key_count);
    for (std::size_t index = 0, stride = key_word_count_; index < key_count; ++index) {
      outer_words[2 * index] = keys[index * stride];
      outer_words[(2 * index) + 1] = keys[((index + 1) * stride) - 1];
    }
  }
  for (const std::span<const KeyWord> segment : segments) {
    const std::size_t group =
        count_words_below(keys, key_word_count_, segment.data()) / group_word_count;
    const auto rest = keys.subspan(group * group_word_count);
    const auto overlap = rest.first(count_words_up_to(rest, key_word_count_, segment.back()));
    if (overlap.empty()) continue;
    HWY_DYNAMIC_DISPATCH(mark_known_keys)(
        overlap, outer_words + (group * kGroupSize * std::min<std::size_t>(2, key_word_count_)),
        segment, key_word_count_, &survivor_bitmap_[group]);
  }
  return keys.first(
      HWY_DYNAMIC_DISPATCH(compact_keys)(keys, key_word_count_, survivor_bitmap_.data()));
}

}  // namespace neroli
#endif
