#include "search/block_table.h"

#include <algorithm>
#include <array>
#include <bit>

#include "search/key_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/block_table.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/simd_compress.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// A bucket is one vector of keys, most recently used first; 0 marks an empty slot. Bucket 0 is
// permanently full and receives only key 0, which therefore overflows.
constexpr std::size_t kBatchSize = 256;

// Indexed by the mask of matching slots: shifts the slots before the match, or all, up by one.
alignas(64) constexpr auto kShiftPermutations = [] {
  std::array<std::array<std::uint32_t, 2 * kWordLaneCount>, 1 << kWordLaneCount> permutations{};
  for (std::size_t mask = 0; mask < permutations.size(); ++mask) {
    for (std::uint32_t half = 2; half < 2 * kWordLaneCount; ++half) {
      permutations[mask][half] =
          static_cast<int>(half / 2) <= std::countr_zero(mask) ? half - 2 : half;
    }
  }
  return permutations;
}();

void reset_buckets(KeyBuffer& buckets, std::size_t expected_key_count) {
  const std::size_t slots_per_3_keys = kWordLaneCount >= 8 ? 8 : 12;
  const std::size_t size =
      hwy::RoundUpTo(expected_key_count * slots_per_3_keys / 3, kWordLaneCount) +
      (8 * kWordLaneCount);
  buckets.clear();
  KeyWord* slots = buckets.reserve_words(size);
  buckets.commit_words(size);
  std::fill_n(slots, size, 0);
  std::fill_n(slots, kWordLaneCount, 1);
}

HWY_INLINE void compute_bucket_offsets(std::span<const KeyWord> keys, std::size_t bucket_count,
                                       std::uint64_t* offsets) {
  const WordTag tag;
  for (std::size_t index = 0; index < keys.size(); index += kWordLaneCount) {
    const auto words = hn::LoadU(tag, keys.data() + index);
    const auto folded = hn::Xor(words, hn::ShiftRight<29>(words));
    const auto hashes = hn::ShiftRight<32>(hn::Mul(folded, hn::Set(tag, kHashMultiplier)));
    const auto buckets = hn::ShiftRight<32>(hn::Mul(hashes, hn::Set(tag, bucket_count - 1)));
    const auto slots =
        hn::ShiftLeft<std::countr_zero(kWordLaneCount)>(hn::Add(buckets, hn::Set(tag, 1)));
    hn::Store(hn::IfThenZeroElse(hn::Eq(words, hn::Zero(tag)), slots), tag, offsets + index);
  }
}

// Moves `key` to the front of `bucket`, whose slots `matches` hold it.
HWY_INLINE hn::Vec<WordTag> move_to_front(hn::Vec<WordTag> bucket, hn::Vec<WordTag> key,
                                          [[maybe_unused]] std::uint8_t matches) {
#if HWY_TARGET != HWY_SCALAR
  const hn::Repartition<std::uint32_t, WordTag> half_tag;
  const auto indexes = hn::SetTableIndices(half_tag, kShiftPermutations[matches].data());
  bucket = hn::BitCast(WordTag(), hn::TableLookupLanes(hn::BitCast(half_tag, bucket), indexes));
#endif
  return hn::IfThenElse(hn::FirstN(WordTag(), 1), key, bucket);
}

// No store address depends on a bucket's contents, and no branch on whether a key is new: either
// makes the loop three times slower (journal/block-table.md).
void insert_into_buckets(std::span<const KeyWord> keys, std::span<KeyWord> slots,
                         KeyBuffer* new_keys, KeyBuffer& overflow_keys) {
  const WordTag tag;
  HWY_ALIGN std::array<std::uint64_t, kBatchSize> offsets;
  HWY_ALIGN std::array<std::uint8_t, kBatchSize> match_masks{};
  while (!keys.empty()) {
    const auto batch = keys.first(std::min(keys.size(), kBatchSize));
    keys = keys.subspan(batch.size());
    compute_bucket_offsets(batch, slots.size() / kWordLaneCount, offsets.data());

    KeyWord* overflow = overflow_keys.reserve_words(batch.size());
    std::size_t overflow_count = 0;
#pragma GCC unroll 4
    for (std::size_t index = 0; index < batch.size(); ++index) {
      KeyWord* bucket_slots = slots.data() + offsets[index];
      const auto bucket = hn::Load(tag, bucket_slots);
      const auto key = hn::Set(tag, batch[index]);
      std::array<std::uint8_t, 8> matches{};
      hn::StoreMaskBits(tag, hn::Eq(bucket, key), matches.data());
      if (bucket_slots[kWordLaneCount - 1] != 0) [[unlikely]] {
        overflow[overflow_count] = batch[index];
        overflow_count += matches[0] == 0 ? 1 : 0;
        match_masks[index] = 1;
        continue;
      }
      match_masks[index] = matches[0];
      hn::Store(move_to_front(bucket, key, matches[0]), tag, bucket_slots);
    }
    overflow_keys.commit_words(overflow_count);
    if (new_keys == nullptr) continue;

    std::fill(match_masks.begin() + batch.size(), match_masks.end(), 1);
    KeyWord* output = new_keys->reserve_words(batch.size());
    std::size_t new_count = 0;
    for (std::size_t index = 0; index < batch.size(); index += kWordLaneCount) {
      const auto is_new = hn::Eq(load_bytes(&match_masks[index]), hn::Zero(tag));
      new_count += store_compressed(hn::LoadU(tag, &batch[index]), is_new, output + new_count);
    }
    new_keys->commit_words(new_count);
  }
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(reset_buckets);
HWY_EXPORT(insert_into_buckets);

void BlockTable::reset_keys(std::size_t expected_key_count) {
  if (key_word_count_ == 1) HWY_DYNAMIC_DISPATCH(reset_buckets)(buckets_, expected_key_count);
  overflow_set_.reset_keys(key_word_count_ == 1 ? expected_key_count / 128 : expected_key_count);
}

void BlockTable::insert_keys(std::span<const KeyWord> keys, KeyBuffer* new_keys) {
  if (keys.empty()) return;
  if (key_word_count_ == 1) {
    overflow_keys_.clear();
    HWY_DYNAMIC_DISPATCH(insert_into_buckets)(keys, buckets_.get_words(), new_keys, overflow_keys_);
    keys = overflow_keys_.get_words();
  }
  const std::span<const KeyWord> absent_keys = overflow_set_.insert_keys(keys);
  if (new_keys != nullptr) new_keys->append_words(absent_keys);
}

}  // namespace neroli
#endif
