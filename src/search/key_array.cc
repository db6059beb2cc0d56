#include "search/key_array.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/key_array.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

std::uint64_t sum_single_word_hashes(std::span<const KeyWord> keys) {
  const hn::ScalableTag<KeyWord> tag;
  const std::size_t lane_count = hn::Lanes(tag);
  auto sums = hn::Zero(tag);
  std::size_t index = 0;
  for (; index + lane_count <= keys.size(); index += lane_count) {
    const auto products = hn::Mul(hn::LoadU(tag, &keys[index]), hn::Set(tag, kHashMultiplier));
    sums = hn::Add(sums, hn::Xor(products, hn::ShiftRight<32>(products)));
  }
  std::uint64_t sum = hn::GetLane(hn::SumOfLanes(tag, sums));
  for (; index < keys.size(); ++index) sum += hash_key(keys.subspan(index, 1));
  return sum;
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(sum_single_word_hashes);

KeyDigest compute_digest(std::span<const KeyWord> keys, std::size_t key_word_count) {
  if (key_word_count == 1) return {keys.size(), HWY_DYNAMIC_DISPATCH(sum_single_word_hashes)(keys)};
  KeyDigest digest;
  for (std::size_t offset = 0; offset < keys.size(); offset += key_word_count) {
    digest += {1, hash_key(keys.subspan(offset, key_word_count))};
  }
  return digest;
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
