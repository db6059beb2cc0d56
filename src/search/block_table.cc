// Most successors are duplicates, so a batch is first looked up with loads only, and only its
// misses are stored. journal/block-table.md compares this with a probe that inserts at once.

#include "search/block_table.h"

#include <algorithm>
#include <array>
#include <type_traits>

#include "search/key_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/block_table.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/simd_compress.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

constexpr std::size_t kBucketWordCount = BlockTable::kBucketWordCount;
constexpr std::size_t kBatchKeyCount = 256;
using OffsetArray = std::array<std::uint64_t, kBatchKeyCount>;

// Writes the index of each key's bucket, times 2^kShift.
template <std::size_t kKeyWordCount, int kShift>
HWY_INLINE void hash_keys(std::span<const KeyWord> keys, std::size_t bucket_count,
                          OffsetArray& offsets) {
  const WordTag tag;
  for (std::size_t index = 0; index * kKeyWordCount < keys.size(); index += kWordLaneCount) {
    auto words = hn::LoadU(tag, &keys[index * kKeyWordCount]);
    if constexpr (kKeyWordCount == 2) {
      // Only one vector of padding is readable.
      const std::size_t high_offset = std::min((index * 2) + kWordLaneCount, keys.size());
      const auto high_words = hn::LoadU(tag, keys.data() + high_offset);
#if HWY_TARGET == HWY_SCALAR
      const auto prefixes = high_words;
#else
      const auto prefixes = hn::ConcatOdd(tag, high_words, words);
      words = hn::ConcatEven(tag, high_words, words);
#endif
      words = hn::Add(words, hn::RotateRight<32>(hn::Mul(prefixes, hn::Set(tag, kHashMultiplier))));
    }
    const auto hashes = hn::ShiftRight<32>(hn::Mul(words, hn::Set(tag, kHashMultiplier)));
#if HWY_TARGET == HWY_SCALAR
    const auto products = hn::Mul(hashes, hn::Set(tag, bucket_count));
#else
    const hn::Repartition<std::uint32_t, WordTag> half_tag;
    const auto products = hn::MulEven(hn::BitCast(half_tag, hashes),
                                      hn::Set(half_tag, static_cast<std::uint32_t>(bucket_count)));
#endif
    hn::Store(hn::ShiftLeft<kShift>(hn::ShiftRight<32>(products)), tag, &offsets[index]);
  }
}

// Returns 0 if the bucket does not contain `key`.
template <std::size_t kKeyWordCount>
HWY_INLINE std::uint8_t match_bucket(const KeyWord* bucket, const KeyWord* key) {
  const WordTag tag;
  if constexpr (kKeyWordCount == 1) {
    const auto key_lanes = hn::Set(tag, *key);
    auto is_match = hn::Eq(hn::Load(tag, bucket), key_lanes);
    for (std::size_t lane = kWordLaneCount; lane < kBucketWordCount; lane += kWordLaneCount) {
      is_match = hn::Or(is_match, hn::Eq(hn::Load(tag, bucket + lane), key_lanes));
    }
    return get_mask_bits(is_match);
  } else {
    unsigned bits = 0;
    for (std::size_t lane = 0; lane < kBucketWordCount; lane += kWordLaneCount) {
      bits |=
          get_mask_bits(hn::Eq(hn::Load(tag, bucket + lane), hn::LoadDup128(tag, key + (lane % 2))))
          << lane;
    }
    return bits & (bits >> 1) & 0x55;
  }
}

// Writes the keys that are in no bucket to `misses`, and returns their word count.
template <std::size_t kKeyWordCount>
HWY_INLINE std::size_t find_misses(std::span<const KeyWord> keys,
                                   const BlockTable::Buckets& buckets, KeyWord* misses) {
  const std::size_t key_count = keys.size() / kKeyWordCount;
  const KeyWord* slots = buckets.slots.get_words().data();
  HWY_ALIGN OffsetArray offsets;
  hash_keys<kKeyWordCount, 3>(keys, buckets.sizes.size(), offsets);
  std::array<std::uint8_t, kBatchKeyCount + 8> matches;
#pragma GCC unroll 8
  for (std::size_t index = 0; index < key_count; ++index) {
    matches[index] =
        match_bucket<kKeyWordCount>(slots + offsets[index], &keys[index * kKeyWordCount]);
  }
  std::fill_n(&matches[key_count], 8, 1);

  std::size_t word_count = 0;
  if constexpr (kKeyWordCount == 1) {
    const WordTag tag;
    for (std::size_t index = 0; index < key_count; index += kWordLaneCount) {
      const auto is_miss = hn::Eq(load_bytes(&matches[index]), hn::Zero(tag));
      word_count += store_compressed(hn::LoadU(tag, &keys[index]), is_miss, misses + word_count);
    }
  } else {
    for (std::size_t index = 0; index < key_count; ++index) {
      hwy::CopyBytes<kKeyWordCount * sizeof(KeyWord)>(&keys[index * kKeyWordCount],
                                                      misses + word_count);
      word_count += matches[index] == 0 ? kKeyWordCount : 0;
    }
  }
  return word_count;
}

// Appends each key to its bucket, or to overflow_keys if that is full. If `keys` is mutable,
// removes the overflowing keys from it. Returns the number of words that went to buckets.
template <std::size_t kKeyWordCount, typename Word>
HWY_INLINE std::size_t store_keys(std::span<Word> keys, BlockTable::Buckets& buckets) {
  HWY_ALIGN OffsetArray bucket_indexes;
  hash_keys<kKeyWordCount, 0>(keys, buckets.sizes.size(), bucket_indexes);
  KeyWord* slots = buckets.slots.get_words().data();
  std::uint8_t* sizes = buckets.sizes.data();
  std::array<std::uint16_t, kBatchKeyCount> overflow_offsets;
  std::size_t overflow_count = 0;
  const std::size_t key_count = keys.size() / kKeyWordCount;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < key_count; ++index) {
    const std::size_t bucket = bucket_indexes[index];
    const std::size_t size = sizes[bucket];
    if (size == kBucketWordCount) [[unlikely]] {
      overflow_offsets[overflow_count++] = static_cast<std::uint16_t>(index * kKeyWordCount);
      continue;
    }
    sizes[bucket] = static_cast<std::uint8_t>(size + kKeyWordCount);
    hwy::CopyBytes<kKeyWordCount * sizeof(KeyWord)>(&keys[index * kKeyWordCount],
                                                    slots + (bucket * kBucketWordCount) + size);
  }

  std::size_t word_count = keys.size();
  while (overflow_count > 0) {
    const std::size_t offset = overflow_offsets[--overflow_count];
    hwy::CopyBytes<kKeyWordCount * sizeof(KeyWord)>(
        &keys[offset], buckets.overflow_keys.reserve_words(kKeyWordCount));
    buckets.overflow_keys.commit_words(kKeyWordCount);
    word_count -= kKeyWordCount;
    if constexpr (!std::is_const_v<Word>) {
      for (std::size_t word = 0; word < kKeyWordCount; ++word)
        keys[offset + word] = keys[word_count + word];
    }
  }
  return word_count;
}

template <std::size_t kKeyWordCount>
HWY_INLINE void insert_batches(std::span<const KeyWord> keys, BlockTable::Buckets& buckets,
                               KeyBuffer* new_keys) {
  while (!keys.empty()) {
    const auto batch = keys.first(std::min(keys.size(), kBatchKeyCount * kKeyWordCount));
    keys = keys.subspan(batch.size());
    if (new_keys == nullptr) {
      store_keys<kKeyWordCount>(batch, buckets);
    } else {
      KeyWord* misses = new_keys->reserve_words(batch.size());
      const std::size_t word_count = find_misses<kKeyWordCount>(batch, buckets, misses);
      new_keys->commit_words(store_keys<kKeyWordCount>(std::span(misses, word_count), buckets));
    }
  }
}

// Looks the keys up first unless `new_keys` is null.
void insert_into_buckets(std::span<const KeyWord> keys, std::size_t key_word_count,
                         BlockTable::Buckets& buckets, KeyBuffer* new_keys) {
  buckets.overflow_keys.clear();
  if (key_word_count == 1) {
    insert_batches<1>(keys, buckets, new_keys);
  } else {
    insert_batches<2>(keys, buckets, new_keys);
  }
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(insert_into_buckets);

void BlockTable::reset_keys(std::size_t expected_key_count) {
  if (key_word_count_ > kMaxBucketKeyWordCount) {
    overflow_set_.reset_keys(expected_key_count);
    return;
  }
  overflow_set_.reset_keys(expected_key_count / 64);
  // 3 of 8 single-word slots, or 1.5 of 4 two-word slots, are expected to fill.
  const std::size_t bucket_count = (expected_key_count * key_word_count_ / 3) + 2;
  buckets_.sizes.assign(bucket_count, 0);
  // Lookups ignore the sizes, so an unused slot must hold a key of another bucket. Key 0 hashes to
  // bucket 0, and the key whose lowest word is 1 to the upper half of the buckets.
  KeyWord* slots = buckets_.slots.reserve_words(bucket_count * kBucketWordCount);
  std::fill_n(slots, bucket_count * kBucketWordCount, 0);
  static_assert(kHashMultiplier >> 63 == 1);
  for (std::size_t offset = 0; offset < kBucketWordCount; offset += key_word_count_)
    slots[offset] = 1;
}

void BlockTable::load_keys(std::span<const KeyWord> keys) {
  if (key_word_count_ <= kMaxBucketKeyWordCount) {
    HWY_DYNAMIC_DISPATCH(insert_into_buckets)(keys, key_word_count_, buckets_, nullptr);
    keys = buckets_.overflow_keys.get_words();
  }
  overflow_set_.insert_keys(keys);
}

void BlockTable::insert_keys(std::span<const KeyWord> keys, KeyBuffer& new_keys) {
  if (key_word_count_ <= kMaxBucketKeyWordCount) {
    HWY_DYNAMIC_DISPATCH(insert_into_buckets)(keys, key_word_count_, buckets_, &new_keys);
    keys = buckets_.overflow_keys.get_words();
  }
  new_keys.append_words(overflow_set_.insert_keys(keys));
}

}  // namespace neroli
#endif
