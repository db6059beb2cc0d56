#include "search/keys/key_array.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/keys/key_array.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/keys/simd_bits-inl.h"
#include "search/keys/simd_compress-inl.h"
#include "search/keys/simd_keys-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// One round of hash_key in each lane.
HWY_INLINE hn::Vec<WordTag> mix_words(hn::Vec<WordTag> words) {
  const auto products = hn::Mul(words, hn::Set(WordTag(), kHashMultiplier));
  return hn::Xor(products, hn::ShiftRight<32>(products));
}

std::uint64_t sum_key_hashes(std::span<const KeyWord> keys, std::size_t key_word_count) {
  return specialize_word_count(key_word_count, [keys](auto word_count) HWY_ATTR {
    const WordTag tag;
    auto sums = hn::Zero(tag);
    std::size_t offset = 0;
    if constexpr (kIsCountAtMost<decltype(word_count), 4>) {
      constexpr std::size_t kStride = word_count * kWordLaneCount;
      for (; offset + kStride <= keys.size(); offset += kStride) {
        const auto words = load_key_words<word_count>(&keys[offset]);
        auto hashes = hn::Zero(tag);
#pragma GCC unroll 4
        for (std::size_t word = 0; word < words.size(); ++word) {
          hashes = mix_words(hn::Xor(hashes, words[word]));
        }
        sums = hn::Add(sums, hashes);
      }
    }
    std::uint64_t sum = hn::GetLane(hn::SumOfLanes(tag, sums));
    for (; offset < keys.size(); offset += word_count)
      sum += hash_key(keys.subspan(offset, word_count));
    return sum;
  });
}

// Returns the number of words inside `interval`.
std::size_t partition_words(std::span<KeyWord> keys, std::size_t key_word_count,
                            PrefixInterval interval, KeyWord* outside_words) {
  const WordTag tag;
  const KeyWord span = interval.last - interval.first;
  std::size_t inside_count = 0;
  std::size_t offset = 0;
  if (key_word_count <= std::min<std::size_t>(2, kWordLaneCount)) {
    for (; offset + kWordLaneCount <= keys.size(); offset += kWordLaneCount) {
      const auto words = hn::LoadU(tag, &keys[offset]);
      auto prefixes = words;
#if HWY_TARGET != HWY_SCALAR
      if (key_word_count == 2) prefixes = hn::InterleaveUpper(tag, words, words);
#endif
      const auto is_outside =
          hn::Gt(hn::Sub(prefixes, hn::Set(tag, interval.first)), hn::Set(tag, span));
      store_compressed(words, is_outside, outside_words + offset - inside_count);
      inside_count += store_compressed(words, hn::Not(is_outside), &keys[inside_count]);
    }
  }
  return specialize_word_count(key_word_count, [=](auto word_count) HWY_ATTR {
    KeyWord* inside_end = keys.data() + inside_count;
    KeyWord* outside_end = outside_words + offset - inside_count;
    const KeyWord* key = keys.data() + offset;
    const KeyWord* end = keys.data() + keys.size();
    if constexpr (kIsCountAtMost<decltype(word_count), 4>) {
      constexpr std::ptrdiff_t kStride = word_count * kWordLaneCount;
      constexpr KeyWord kAllKeys = kFirstWordBits<word_count>;
      for (; end - key >= kStride; key += kStride) {
        const auto offsets =
            hn::Sub(load_key_words<word_count>(key).back(), hn::Set(tag, interval.first));
        const KeyWord bits =
            deposit_bits(get_mask_bits(hn::Gt(offsets, hn::Set(tag, span))), kAllKeys);
        outside_end += store_selected_keys<word_count>(key, bits, outside_end);
        inside_end += store_selected_keys<word_count>(key, bits ^ kAllKeys, inside_end);
      }
    }
    for (; key < end; key += word_count) {
      const bool is_inside = key[word_count - 1] - interval.first <= span;
      copy_key(key, word_count, is_inside ? inside_end : outside_end);
      inside_end += static_cast<std::size_t>(is_inside) * word_count;
      outside_end += static_cast<std::size_t>(!is_inside) * word_count;
    }
    return static_cast<std::size_t>(inside_end - keys.data());
  });
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(sum_key_hashes);
HWY_EXPORT(partition_words);

std::span<KeyWord> partition_keys(std::span<KeyWord> keys, std::size_t key_word_count,
                                  PrefixInterval interval, KeyBuffer& outside_keys) {
  const std::size_t inside_count = HWY_DYNAMIC_DISPATCH(partition_words)(
      keys, key_word_count, interval, outside_keys.reserve_words(keys.size()));
  outside_keys.commit_words(keys.size() - inside_count);
  return keys.first(inside_count);
}

KeyDigest compute_digest(std::span<const KeyWord> keys, std::size_t key_word_count) {
  return {keys.size() / key_word_count, HWY_DYNAMIC_DISPATCH(sum_key_hashes)(keys, key_word_count)};
}

std::size_t count_words_up_to(std::span<const KeyWord> keys, std::size_t key_word_count,
                              KeyWord last_prefix) {
  if (keys.empty() || keys.back() <= last_prefix) return keys.size();
  if (keys[key_word_count - 1] > last_prefix) return 0;
  // Key `index` is always within the bound, and key `index + length` never is.
  std::size_t index = 0;
  for (std::size_t length = keys.size() / key_word_count; length > 1; length -= length / 2) {
    const std::size_t middle = index + (length / 2);
    index = keys[((middle + 1) * key_word_count) - 1] <= last_prefix ? middle : index;
  }
  return (index + 1) * key_word_count;
}

}  // namespace neroli
#endif
