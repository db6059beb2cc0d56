// journal/block-table.md compares this with an exact table and with other probes.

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

// Calls visit_slot(index, slot) for each of at most kBatchKeyCount one-word keys.
HWY_INLINE void visit_slots(std::span<const KeyWord> keys, auto* slots, int slot_bit_count,
                            const auto& visit_slot) {
  // The compiler vectorizes this loop. AVX2 has no 64-bit multiplication.
  HWY_ALIGN std::array<std::uint32_t, kBatchKeyCount> slot_indexes;
  const std::size_t key_count = keys.size();
  for (std::size_t index = 0; index < key_count; ++index) {
    const auto low = static_cast<std::uint32_t>(keys[index]);
    const auto high = static_cast<std::uint32_t>(keys[index] >> 32);
    slot_indexes[index] = ((low * 0x9E3779B1) + (high * 0x85EBCA6B)) >> (32 - slot_bit_count);
  }
#pragma GCC unroll 8
  for (std::size_t index = 0; index < key_count; ++index) {
    visit_slot(index, slots[slot_indexes[index]]);
  }
}

// Stores each key in its slot, after calling `visit_slot` with its index and the slot's old value.
HWY_INLINE void exchange_words(std::span<const KeyWord> keys, KeyWord* slots, int slot_bit_count,
                               const auto& visit_slot) {
  visit_slots(keys, slots, slot_bit_count, [&](std::size_t index, KeyWord& slot) {
    const KeyWord key = keys[index];
    visit_slot(index, slot);
    slot = key;
  });
}

HWY_INLINE auto* find_wide_slot(const KeyWord* key, auto key_word_count, auto* slots,
                                int slot_bit_count) {
  KeyWord hash = 0;
  KeyWord multiplier = kHashMultiplier;
  for (std::size_t word = 0; word < key_word_count; ++word, multiplier *= kHashMultiplier) {
    hash += key[word] * multiplier;
  }
  return slots + ((hash >> (64 - slot_bit_count)) * key_word_count);
}

void load_slots(std::span<const KeyWord> keys, std::size_t key_word_count, KeyWord* slots,
                int slot_bit_count) {
  if (key_word_count == 1) {
    for (std::size_t offset = 0; offset < keys.size(); offset += kBatchKeyCount) {
      exchange_words(keys.subspan(offset, std::min(kBatchKeyCount, keys.size() - offset)), slots,
                     slot_bit_count, [](std::size_t, KeyWord) {});
    }
    return;
  }
  specialize_word_count(key_word_count, [=](auto word_count) HWY_ATTR {
    for (std::size_t offset = 0; offset < keys.size(); offset += word_count) {
      const KeyWord* key = &keys[offset];
      copy_key(key, word_count, find_wide_slot(key, word_count, slots, slot_bit_count));
    }
  });
}

// Writes the keys that pass to `output`, and returns their end.
KeyWord* filter_through_slots(std::span<const KeyWord> keys, std::size_t key_word_count,
                              KeyWord* slots, int slot_bit_count, KeyWord* output) {
  if (key_word_count > 1) {
    return specialize_word_count(key_word_count, [=](auto word_count) HWY_ATTR {
      KeyWord* end = output;
      for (std::size_t offset = 0; offset < keys.size(); offset += word_count) {
        const KeyWord* key = &keys[offset];
        KeyWord* slot = find_wide_slot(key, word_count, slots, slot_bit_count);
        KeyWord difference = 0;
        for (std::size_t word = 0; word < word_count; ++word) difference |= key[word] ^ slot[word];
        copy_key(key, word_count, slot);
        copy_key(key, word_count, end);
        end += static_cast<std::size_t>(difference != 0) * word_count;
      }
      return end;
    });
  }
  const WordTag tag;
  while (!keys.empty()) {
    const auto batch = keys.first(std::min(keys.size(), kBatchKeyCount));
    keys = keys.subspan(batch.size());
    HWY_ALIGN std::array<KeyWord, kBatchKeyCount> old_keys;
    exchange_words(batch, slots, slot_bit_count,
                   [&](std::size_t index, KeyWord old_key) { old_keys[index] = old_key; });
    std::size_t index = 0;
    const std::size_t vector_end = batch.size() / kWordLaneCount * kWordLaneCount;
#pragma GCC unroll 4
    for (; index < vector_end; index += kWordLaneCount) {
      const auto words = hn::LoadU(tag, &batch[index]);
      output += store_compressed(words, hn::Ne(words, hn::Load(tag, &old_keys[index])), output);
    }
    for (; index < batch.size(); ++index) {
      *output = batch[index];
      output += static_cast<std::size_t>(batch[index] != old_keys[index]);
    }
  }
  return output;
}

std::size_t remove_known_words(std::span<KeyWord> keys, const KeyWord* slots, int slot_bit_count,
                               KeyWord* known_indexes) {
  const WordTag tag;
  std::size_t kept_count = 0;
  auto indexes = hn::Iota(tag, 0);
  for (std::size_t first = 0; first < keys.size(); first += kBatchKeyCount) {
    const auto batch = keys.subspan(first, std::min(keys.size() - first, kBatchKeyCount));
    HWY_ALIGN std::array<KeyWord, kBatchKeyCount + kWordLaneCount> old_keys;
    visit_slots(batch, slots, slot_bit_count,
                [&](std::size_t index, KeyWord slot) { old_keys[index] = slot; });
    // The lanes after the last key count as known, so they only add indexes beyond the result.
    hn::StoreU(hn::LoadU(tag, batch.data() + batch.size()), tag, &old_keys[batch.size()]);
#pragma GCC unroll 2
    for (std::size_t index = 0; index < batch.size(); index += kWordLaneCount) {
      const auto words = hn::LoadU(tag, &batch[index]);
      const auto is_known = hn::Eq(words, hn::Load(tag, &old_keys[index]));
      store_compressed(indexes, is_known, known_indexes + (first + index - kept_count));
      kept_count += store_compressed(words, hn::Not(is_known), &keys[kept_count]);
      indexes = hn::Add(indexes, hn::Set(tag, kWordLaneCount));
    }
  }
  return keys.size() - kept_count;
}

std::size_t remove_keys_in_slots(std::span<KeyWord> keys, std::size_t key_word_count,
                                 const KeyWord* slots, int slot_bit_count, KeyWord* known_indexes) {
  if (key_word_count == 1) return remove_known_words(keys, slots, slot_bit_count, known_indexes);
  return specialize_word_count(key_word_count, [=](auto word_count) HWY_ATTR {
    // Two passes, so that the address of a store never waits for the load of a slot.
    const std::size_t key_count = keys.size() / word_count;
    for (std::size_t index = 0; index < key_count; ++index) {
      const KeyWord* key = &keys[index * word_count];
      const KeyWord* slot = find_wide_slot(key, word_count, slots, slot_bit_count);
      KeyWord difference = 0;
      for (std::size_t word = 0; word < word_count; ++word) difference |= key[word] ^ slot[word];
      known_indexes[index] = difference;
    }
    std::size_t known_count = 0;
    for (std::size_t index = 0; index < key_count; ++index) {
      const bool is_known = known_indexes[index] == 0;
      known_indexes[known_count] = index;
      std::memmove(&keys[(index - known_count) * word_count], &keys[index * word_count],
                   word_count * sizeof(KeyWord));
      known_count += is_known ? 1 : 0;
    }
    return known_count;
  });
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(load_slots);
HWY_EXPORT(remove_keys_in_slots);
HWY_EXPORT(filter_through_slots);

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
  HWY_DYNAMIC_DISPATCH(load_slots)
  (keys, key_word_count_, slots_.get_words().data(), slot_bit_count_);
}

void DuplicateFilter::filter_keys(std::span<const KeyWord> keys, KeyBuffer& passed_keys) {
  KeyWord* output = passed_keys.reserve_words(keys.size());
  const KeyWord* end = HWY_DYNAMIC_DISPATCH(filter_through_slots)(
      keys, key_word_count_, slots_.get_words().data(), slot_bit_count_, output);
  passed_keys.commit_words(end - output);
}

std::size_t DuplicateFilter::remove_known_keys(std::span<KeyWord> keys,
                                               KeyWord* known_indexes) const {
  return HWY_DYNAMIC_DISPATCH(remove_keys_in_slots)(
      keys, key_word_count_, slots_.get_words().data(), slot_bit_count_, known_indexes);
}

}  // namespace neroli
#endif
