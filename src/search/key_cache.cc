#include "search/key_cache.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "search/key_packing.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/key_cache.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// KeyCache::remove_cached_keys for one-word keys.
std::size_t remove_cached_words(std::span<KeyWord> keys, const KeyWord* slots, int hash_shift,
                                KeyWord* cached_indices) {
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < keys.size(); index += kWordLaneCount) {
    const WordVector words = load_words(&keys[index]);
    const WordVector slot_indices =
        shift_right(words * broadcast_word(kWordHashMultiplier), hash_shift);
    const WordVector cached_words =
        hn::GatherIndex(kWordTag, slots, hn::BitCast(hn::RebindToSigned<WordTag>(), slot_indices));
    store_words(words ^ cached_words, cached_indices + index);
  }
  for (std::size_t index = 0; index < keys.size(); index += kWordLaneCount) {
    const RowMask is_kept = is_nonzero(load_words(cached_indices + index));
    store_compressed(hn::Iota(kWordTag, 0) + broadcast_word(index), hn::Not(is_kept),
                     cached_indices + (index - kept_count));
    const RowMask is_key = hn::FirstN(kWordTag, std::min(kWordLaneCount, keys.size() - index));
    kept_count +=
        store_compressed(load_words(&keys[index]), hn::And(is_key, is_kept), &keys[kept_count]);
  }
  return kept_count;
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {
namespace {

constexpr std::size_t kMinSlotsPerKey = 3;

}  // namespace

HWY_EXPORT(remove_cached_words);

void KeyCache::assign_keys(std::span<const KeyWord> keys) {
  slots_.clear();
  dispatch_word_count(key_word_count_, [&](auto word_count) {
    for (std::size_t word = 0; word < word_count; ++word) {
      KeyWord bits = 0;
      for (std::size_t offset = word; offset < keys.size(); offset += word_count) {
        bits |= keys[offset] ^ keys[word];
      }
      varying_bits_[word] = bits;
    }
  });
  if (keys.empty()) return;
  const std::size_t slot_count = std::bit_ceil(keys.size() / key_word_count_ * kMinSlotsPerKey);
  hash_shift_ = 64 - std::countr_zero(slot_count);
  KeyWord* slots = slots_.reserve_words(slot_count * key_word_count_);
  slots_.commit_words(slot_count * key_word_count_);
  // No key has a word with its top bit set.
  std::ranges::fill(slots_.get_words(), ~KeyWord{0});
  dispatch_word_count(key_word_count_, [=, shift = hash_shift_](auto word_count) {
    for (std::size_t offset = 0; offset < keys.size(); offset += word_count) {
      const auto key = keys.subspan(offset, word_count);
      std::memcpy(slots + ((hash_words(key) >> shift) * word_count), key.data(), key.size_bytes());
    }
  });
}

std::size_t KeyCache::remove_cached_keys(std::span<KeyWord> keys, KeyWord* cached_indices) const {
  const KeyWord* slots = slots_.get_words().data();
  if (key_word_count_ == 1) {
    return HWY_DYNAMIC_DISPATCH(remove_cached_words)(keys, slots, hash_shift_, cached_indices);
  }
  return dispatch_word_count(key_word_count_, [=, shift = hash_shift_](auto word_count) {
    // Two passes, so that the address of a store never waits for the load of a slot.
    const std::size_t key_count = keys.size() / word_count;
    for (std::size_t index = 0; index < key_count; ++index) {
      const auto key = keys.subspan(index * word_count, word_count);
      const KeyWord* slot = slots + ((hash_words(key) >> shift) * word_count);
      KeyWord difference = 0;
      for (std::size_t word = 0; word < word_count; ++word) difference |= slot[word] ^ key[word];
      cached_indices[index] = difference;
    }
    std::size_t kept_count = 0;
    for (std::size_t index = 0; index < key_count; ++index) {
      const bool is_kept = cached_indices[index] != 0;
      cached_indices[index - kept_count] = index;
      std::memmove(&keys[kept_count * word_count], &keys[index * word_count],
                   word_count * sizeof(KeyWord));
      kept_count += is_kept ? 1 : 0;
    }
    return kept_count;
  });
}

}  // namespace neroli
#endif
