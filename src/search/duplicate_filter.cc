// journal/block-filter.md compares this with an exact table and with other probes.

#include "search/duplicate_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <type_traits>

#include "search/key_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/duplicate_filter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/simd_compress.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

constexpr std::size_t kBatchKeyCount = 256;
using OffsetArray = std::array<std::uint32_t, kBatchKeyCount>;

struct Slots {
  KeyWord* words;
  int index_bit_count;
};

// The compiler vectorizes this loop. AVX2 has no 64-bit multiplication.
HWY_INLINE void compute_slot_offsets(const KeyWord* keys, std::size_t key_count, auto word_count,
                                     Slots slots, OffsetArray& slot_offsets) {
  for (std::size_t index = 0; index < key_count; ++index) {
    std::uint32_t hash = 0;
    std::uint32_t low_multiplier = 0x9E3779B1;
    std::uint32_t high_multiplier = 0x85EBCA6B;
    for (std::size_t word = 0; word < word_count; ++word) {
      const KeyWord value = keys[(index * word_count) + word];
      hash += static_cast<std::uint32_t>(value) * low_multiplier;
      hash += static_cast<std::uint32_t>(value >> 32) * high_multiplier;
      low_multiplier *= 0xC2B2AE35;
      high_multiplier *= 0xC2B2AE35;
    }
    slot_offsets[index] =
        (hash >> (32 - slots.index_bit_count)) * static_cast<std::uint32_t>(word_count);
  }
}

HWY_INLINE void store_batch(const KeyWord* keys, std::size_t key_count, auto word_count,
                            Slots slots) {
  HWY_ALIGN OffsetArray slot_offsets;
  compute_slot_offsets(keys, key_count, word_count, slots, slot_offsets);
#pragma GCC unroll 8
  for (std::size_t index = 0; index < key_count; ++index) {
    copy_key(keys + (index * word_count), word_count, slots.words + slot_offsets[index]);
  }
}

// Writes the keys that differ from their slots to `output`, which may start at or before `keys`,
// and returns their word count. If kListsHits, writes `first_index` plus the index of each other
// key to `hit_indexes`.
template <bool kListsHits>
HWY_INLINE std::size_t find_misses(const KeyWord* keys, std::size_t key_count, auto word_count,
                                   Slots slots, KeyWord* output, std::size_t first_index = 0,
                                   KeyWord* hit_indexes = nullptr) {
  HWY_ALIGN OffsetArray slot_offsets;
  compute_slot_offsets(keys, key_count, word_count, slots, slot_offsets);
  std::size_t size = 0;
  std::size_t index = 0;
  if (word_count <= std::min<std::size_t>(2, kWordLaneCount)) {
    const WordTag tag;
    // Gather instructions are slower than these copies.
    HWY_ALIGN std::array<KeyWord, 2 * kBatchKeyCount> slot_keys;
#pragma GCC unroll 8
    for (std::size_t row = 0; row < key_count; ++row) {
      copy_key(slots.words + slot_offsets[row], word_count, &slot_keys[row * word_count]);
    }
    const std::size_t vector_end = key_count * word_count / kWordLaneCount * kWordLaneCount;
    auto indexes = hn::Add(hn::Set(tag, first_index),
                           hn::ShiftRightSame(hn::Iota(tag, 0), word_count == 2 ? 1 : 0));
#pragma GCC unroll 4
    for (std::size_t offset = 0; offset < vector_end; offset += kWordLaneCount) {
      const auto words = hn::LoadU(tag, keys + offset);
      auto differences = hn::Xor(words, hn::Load(tag, &slot_keys[offset]));
      if (word_count == 2) {
        differences = hn::Or(differences, permute_lanes(differences, [](std::size_t lane) {
                               return (lane ^ 1) % kWordLaneCount;
                             }));
      }
      const unsigned hit_bits = get_mask_bits(hn::Eq(differences, hn::Zero(tag)));
      size += store_selected(words, hit_bits ^ kAllLaneBits, output + size);
      if constexpr (kListsHits) {
        hit_indexes +=
            store_selected(indexes, word_count == 2 ? hit_bits & 0x55 : hit_bits, hit_indexes);
        indexes = hn::Add(indexes, hn::Set(tag, kWordLaneCount / word_count));
      }
    }
    index = vector_end / word_count;
  }
  for (; index < key_count; ++index) {
    const KeyWord* key = keys + (index * word_count);
    const KeyWord* slot = slots.words + slot_offsets[index];
    KeyWord difference = 0;
    for (std::size_t word = 0; word < word_count; ++word) difference |= key[word] ^ slot[word];
    copy_key(key, word_count, output + size);
    size += static_cast<std::size_t>(difference != 0) * word_count;
    if constexpr (kListsHits) {
      *hit_indexes = first_index + index;
      hit_indexes += static_cast<std::size_t>(difference == 0);
    }
  }
  return size;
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
  KeyWord* slots = slots_.reserve_words(slot_count * key_word_count_);
  std::ranges::copy(key, slots);
  for (std::size_t size = key_word_count_; size < slot_count * key_word_count_; size *= 2) {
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
