// journal/block-filter.md compares this with an exact table and with other probes.

#include "search/keys/duplicate_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <type_traits>

#include "search/keys/key_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/keys/duplicate_filter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/keys/simd_bits-inl.h"
#include "search/keys/simd_compress-inl.h"
#include "search/keys/simd_keys-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

constexpr std::size_t kBatchKeyCount = 256;
using OffsetArray = std::array<std::uint32_t, kBatchKeyCount>;

// A three-word key is padded, so that it lies in one cache line.
constexpr std::size_t get_slot_word_count(std::size_t key_word_count) {
  return key_word_count == 3 ? 4 : key_word_count;
}

struct Slots {
  KeyWord* words;
  int index_bit_count;
};

// The hash of a key of one or two words is the sum of its 32-bit halves, each times its own
// multiplier: AVX2 has no 64-bit multiplication. A wider key needs only word 0 and its prefix,
// which has a hash of the others.
using HashTag = hn::CappedTag<std::uint32_t, 16>;
constexpr std::size_t kHashLaneCount = hn::MaxLanes(HashTag());

constexpr std::uint32_t get_multiplier(std::size_t half_index) {
  return (half_index % 2 == 0 ? 0x9E3779B1 : 0x85EBCA6B) *
         (static_cast<std::uint32_t>(half_index / 2 * 0xC2B2AE36) + 1);
}

// Returns the sums of kVectorCount adjacent products each, from vector kFirst of `keys` on.
template <std::size_t kWordCount, std::size_t kVectorCount = 2 * kWordCount, std::size_t kFirst = 0>
HWY_INLINE hn::Vec<HashTag> sum_products(const KeyWord* keys) {
  const HashTag tag;
  if constexpr (kVectorCount == 1) {
    alignas(64) static constexpr auto kMultipliers = [] {
      std::array<std::uint32_t, kHashLaneCount> multipliers{};
      for (std::size_t lane = 0; lane < kHashLaneCount; ++lane) {
        multipliers[lane] = get_multiplier(((kFirst * kHashLaneCount) + lane) % (2 * kWordCount));
      }
      return multipliers;
    }();
    const auto* halves = reinterpret_cast<const std::uint32_t*>(keys) + (kFirst * kHashLaneCount);
    return hn::Mul(hn::LoadU(tag, halves), hn::Load(tag, kMultipliers.data()));
  } else {
    const auto low = sum_products<kWordCount, kVectorCount / 2, kFirst>(keys);
    const auto high = sum_products<kWordCount, kVectorCount / 2, kFirst + (kVectorCount / 2)>(keys);
#if HWY_TARGET == HWY_SCALAR
    return hn::Add(low, high);
#else
    return hn::Add(hn::ConcatEven(tag, high, low), hn::ConcatOdd(tag, high, low));
#endif
  }
}

template <typename WordCount>
HWY_INLINE void compute_slot_offsets(const KeyWord* keys, std::size_t key_count,
                                     WordCount word_count, Slots slots, OffsetArray& slot_offsets) {
  const int shift = 32 - slots.index_bit_count;
  if constexpr (kIsCountAtMost<WordCount, 2>) {
    const HashTag tag;
    const auto shifts = hn::Set(tag, shift);
    const auto compute_vector = [&](std::size_t index) HWY_ATTR {
      const auto indexes =
          hn::Shr(sum_products<WordCount::value>(keys + (index * word_count)), shifts);
      hn::StoreU(hn::ShiftLeft<std::countr_zero(WordCount::value)>(indexes), tag,
                 &slot_offsets[index]);
    };
    if (key_count >= kHashLaneCount) {
#pragma GCC unroll 2
      for (std::size_t index = 0; index + kHashLaneCount < key_count; index += kHashLaneCount)
        compute_vector(index);
      compute_vector(key_count - kHashLaneCount);
      return;
    }
  }
  std::size_t index = 0;
#if HWY_TARGET != HWY_SCALAR
  if constexpr (kIsCountAtMost<WordCount, 4> && !kIsCountAtMost<WordCount, 2>) {
    const WordTag tag;
    const hn::Rebind<std::uint32_t, WordTag> offset_tag;
    const auto multiply_halves = [&](hn::Vec<WordTag> words, std::size_t half_index) HWY_ATTR {
      const auto multipliers = hn::Set(
          tag, get_multiplier(half_index) | (KeyWord{get_multiplier(half_index + 1)} << 32));
      return hn::Mul(hn::BitCast(HashTag(), words), hn::BitCast(HashTag(), multipliers));
    };
    for (; index + kWordLaneCount <= key_count; index += kWordLaneCount) {
      const auto words = load_key_words<WordCount::value>(keys + (index * word_count));
      const auto sums = hn::BitCast(
          tag, hn::Add(multiply_halves(words.front(), 0), multiply_halves(words.back(), 2)));
      const auto hashes = hn::TruncateTo(offset_tag, hn::Add(sums, hn::ShiftRight<32>(sums)));
      hn::StoreU(hn::ShiftLeft<2>(hn::ShiftRightSame(hashes, shift)), offset_tag,
                 &slot_offsets[index]);
    }
  }
#endif
  for (; index < key_count; ++index) {
    std::uint32_t hash = 0;
    for (std::size_t word = 0; word < std::min<std::size_t>(word_count, 2); ++word) {
      const KeyWord value = keys[(index * word_count) + (word * (word_count - 1))];
      hash += static_cast<std::uint32_t>(value) * get_multiplier(2 * word);
      hash += static_cast<std::uint32_t>(value >> 32) * get_multiplier((2 * word) + 1);
    }
    slot_offsets[index] = (hash >> shift) * get_slot_word_count(word_count);
    if (word_count > 4) __builtin_prefetch(slots.words + slot_offsets[index]);
  }
}

HWY_INLINE void store_batch(const KeyWord* keys, std::size_t key_count, auto word_count,
                            Slots slots) {
  constexpr std::size_t kUnrollCount = 8;
  HWY_ALIGN OffsetArray slot_offsets;
  compute_slot_offsets(keys, key_count, word_count, slots, slot_offsets);
  const std::uint32_t* offsets = slot_offsets.data();
  for (; key_count >= kUnrollCount; key_count -= kUnrollCount) {
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kUnrollCount; ++row, keys += word_count) {
      copy_key(keys, word_count, slots.words + *offsets++);
    }
  }
  for (; key_count > 0; --key_count, keys += word_count)
    copy_key(keys, word_count, slots.words + *offsets++);
}

// Returns the words of the slots at `offsets`. Gather instructions are slower than these loads.
template <std::size_t kWordCount, std::size_t kLaneCount = kWordLaneCount>
HWY_INLINE auto load_slots(const KeyWord* slot_words, const std::uint32_t* offsets) {
  const hn::CappedTag<KeyWord, kLaneCount> tag;
  if constexpr (kLaneCount == kWordCount) {
    return hn::LoadU(tag, slot_words + *offsets);
  } else {
#if HWY_TARGET != HWY_SCALAR
    return hn::Combine(
        tag,
        load_slots<kWordCount, kLaneCount / 2>(slot_words, offsets + (kLaneCount / 2 / kWordCount)),
        load_slots<kWordCount, kLaneCount / 2>(slot_words, offsets));
#endif
  }
}

// Compares kWordLaneCount pairs of keys, and returns a subset of kFirstWordBits.
template <std::size_t kWordCount>
HWY_INLINE KeyWord find_equal_keys(const KeyWord* left, const KeyWord* right) {
  const WordTag tag;
  KeyWord equal_words = 0;
#pragma GCC unroll 4
  for (std::size_t lane = 0; lane < kWordCount * kWordLaneCount; lane += kWordLaneCount) {
    equal_words |=
        KeyWord{get_mask_bits(hn::Eq(hn::LoadU(tag, left + lane), hn::LoadU(tag, right + lane)))}
        << lane;
  }
  equal_words &= equal_words >> 1;
  return equal_words & (equal_words >> (kWordCount - 2)) & kFirstWordBits<kWordCount>;
}

template <typename WordCount>
constexpr bool kIsVectorizable = kWordLaneCount > 1 && kIsCountAtMost<WordCount, 2>;

// Writes the keys that differ from their slots to `output`, which may start at or before `keys`,
// and returns their word count. If kListsHits, writes `first_index` plus the index of each other
// key to `hit_indexes`.
template <bool kListsHits, typename WordCount>
HWY_INLINE std::size_t find_misses(const KeyWord* keys, std::size_t key_count, WordCount word_count,
                                   Slots slots, KeyWord* output, std::size_t first_index = 0,
                                   KeyWord* hit_indexes = nullptr) {
  HWY_ALIGN OffsetArray slot_offsets;
  compute_slot_offsets(keys, key_count, word_count, slots, slot_offsets);
  KeyWord* output_end = output;
  std::size_t index = 0;
  if constexpr (kIsVectorizable<WordCount>) {
    constexpr std::size_t kVectorKeyCount = kWordLaneCount / WordCount::value;
    constexpr std::size_t kVectorCount = 4;
    const WordTag tag;
    // A loop of their own overlaps the cache misses of the slots.
    HWY_ALIGN std::array<KeyWord, WordCount::value * kBatchKeyCount> slot_keys;
#pragma GCC unroll 4
    for (std::size_t row = 0; row + kVectorKeyCount <= key_count; row += kVectorKeyCount) {
      hn::Store(load_slots<WordCount::value>(slots.words, &slot_offsets[row]), tag,
                &slot_keys[row * word_count]);
    }
    auto indexes =
        hn::Add(hn::Set(tag, first_index), hn::ShiftRight<WordCount::value - 1>(hn::Iota(tag, 0)));
    for (; index + (kVectorCount * kVectorKeyCount) <= key_count;
         index += kVectorCount * kVectorKeyCount) {
      hn::Vec<WordTag> vectors[kVectorCount];
      std::array<std::size_t, kVectorCount> hit_bits;
#pragma GCC unroll 4
      for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
        const std::size_t row = index + (vector * kVectorKeyCount);
        vectors[vector] = hn::LoadU(tag, keys + (row * word_count));
        hit_bits[vector] =
            get_mask_bits(hn::Eq(vectors[vector], hn::Load(tag, &slot_keys[row * word_count])));
      }
#pragma GCC unroll 4
      for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
        std::size_t bits = hit_bits[vector];
        if (word_count == 2) bits &= (bits >> 1) & 0x55;
        output_end += store_selected(
            vectors[vector], (word_count == 2 ? 3 * bits : bits) ^ kAllLaneBits, output_end);
        if constexpr (kListsHits) {
          hit_indexes += store_selected(indexes, bits, hit_indexes);
          indexes = hn::Add(indexes, hn::Set(tag, kVectorKeyCount));
        }
      }
    }
  } else if constexpr (kWordLaneCount >= 4 && kIsCountAtMost<WordCount, 4>) {
    constexpr std::size_t kWordCount = WordCount::value;
    const WordTag tag;
    HWY_ALIGN std::array<KeyWord, 4 * kBatchKeyCount> slot_keys;
#pragma GCC unroll 8
    for (std::size_t row = 0; row < key_count; ++row) {
      copy_key(slots.words + slot_offsets[row], 4, &slot_keys[row * kWordCount]);
    }
    auto indexes = hn::Iota(tag, first_index);
    for (; index + kWordLaneCount <= key_count; index += kWordLaneCount) {
      const std::size_t offset = index * kWordCount;
      const KeyWord hits = find_equal_keys<kWordCount>(keys + offset, &slot_keys[offset]);
      output_end += store_selected_keys<kWordCount>(keys + offset,
                                                    hits ^ kFirstWordBits<kWordCount>, output_end);
      if constexpr (kListsHits) {
        hit_indexes +=
            store_selected(indexes, extract_bits(hits, kFirstWordBits<kWordCount>), hit_indexes);
        indexes = hn::Add(indexes, hn::Set(tag, kWordLaneCount));
      }
    }
  }
  for (; index < key_count; ++index) {
    const KeyWord* key = keys + (index * word_count);
    const bool is_hit = are_keys_equal(key, slots.words + slot_offsets[index], word_count);
    copy_key(key, word_count, output_end);
    output_end += static_cast<std::size_t>(!is_hit) * word_count;
    if constexpr (kListsHits) {
      *hit_indexes = first_index + index;
      hit_indexes += static_cast<std::size_t>(is_hit);
    }
  }
  return output_end - output;
}

// Stores `keys` in their slots. Unless `output` is null, first writes those that are absent there,
// and returns their word count.
std::size_t insert_keys(std::span<const KeyWord> keys, std::size_t key_word_count,
                        KeyWord* slot_words, int index_bit_count, KeyWord* output) {
  return specialize_word_count(key_word_count, [=](auto word_count) HWY_ATTR {
    const Slots slots{slot_words, index_bit_count};
    const std::size_t key_count = keys.size() / word_count;
    std::size_t size = 0;
    for (std::size_t index = 0; index < key_count; index += kBatchKeyCount) {
      const KeyWord* batch = &keys[index * word_count];
      std::size_t count = std::min(kBatchKeyCount, key_count - index);
      if (output != nullptr) {
        count = find_misses<false>(batch, count, word_count, slots, output + size) / word_count;
        batch = output + size;
        size += count * word_count;
      }
      store_batch(batch, count, word_count, slots);
    }
    return size;
  });
}

std::size_t remove_hits(std::span<KeyWord> keys, std::size_t key_word_count, KeyWord* slot_words,
                        int index_bit_count, KeyWord* hit_indexes) {
  return specialize_word_count(key_word_count, [=](auto word_count) HWY_ATTR {
    const std::size_t key_count = keys.size() / word_count;
    std::size_t miss_count = 0;
    for (std::size_t index = 0; index < key_count; index += kBatchKeyCount) {
      miss_count += find_misses<true>(&keys[index * word_count],
                                      std::min(kBatchKeyCount, key_count - index), word_count,
                                      {slot_words, index_bit_count}, &keys[miss_count * word_count],
                                      index, hit_indexes + (index - miss_count)) /
                    word_count;
    }
    return key_count - miss_count;
  });
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(insert_keys);
HWY_EXPORT(remove_hits);

void DuplicateFilter::reset_keys(std::span<const KeyWord> key, std::size_t slot_count) {
  slot_bit_count_ = std::countr_zero(slot_count);
  // Every value is a possible key, so there is no marker for an empty slot.
  const std::size_t slot_size = HWY_NAMESPACE::get_slot_word_count(key_word_count_);
  KeyWord* slots = slots_.reserve_words(slot_count * slot_size);
  slots[slot_size - 1] = 0;
  std::ranges::copy(key, slots);
  for (std::size_t size = slot_size; size < slot_count * slot_size; size *= 2) {
    std::copy_n(slots, size, slots + size);
  }
}

void DuplicateFilter::load_keys(std::span<const KeyWord> keys) {
  HWY_DYNAMIC_DISPATCH(insert_keys)(keys, key_word_count_, slots_.get_words().data(),
                                    slot_bit_count_, nullptr);
}

void DuplicateFilter::filter_keys(std::span<const KeyWord> keys, KeyBuffer& passed_keys) {
  passed_keys.commit_words(
      HWY_DYNAMIC_DISPATCH(insert_keys)(keys, key_word_count_, slots_.get_words().data(),
                                        slot_bit_count_, passed_keys.reserve_words(keys.size())));
}

std::size_t DuplicateFilter::remove_known_keys(std::span<KeyWord> keys,
                                               KeyWord* known_indexes) const {
  return HWY_DYNAMIC_DISPATCH(remove_hits)(keys, key_word_count_, slots_.get_words().data(),
                                           slot_bit_count_, known_indexes);
}

}  // namespace neroli
#endif
