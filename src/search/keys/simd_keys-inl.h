// Vector operations on keys of several words. Highway includes this file once per target.

#if defined(NEROLI_SEARCH_SIMD_KEYS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_KEYS_INL_H
#undef NEROLI_SEARCH_SIMD_KEYS_INL_H
#else
#define NEROLI_SEARCH_SIMD_KEYS_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstddef>

#include "search/keys/key_array.h"
#include "search/keys/simd_compress-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Returns word i of kWordLaneCount consecutive `keys` as element i.
template <std::size_t kWordCount>
HWY_INLINE std::array<hn::Vec<WordTag>, kWordCount> load_key_words(const KeyWord* keys) {
  static_assert(kWordCount <= 4);
  const WordTag tag;
  std::array<hn::Vec<WordTag>, kWordCount> words;
  if constexpr (kWordCount == 1) words[0] = hn::LoadU(tag, keys);
  if constexpr (kWordCount == 2) hn::LoadInterleaved2(tag, keys, words[0], words[1]);
  if constexpr (kWordCount == 3) hn::LoadInterleaved3(tag, keys, words[0], words[1], words[2]);
  if constexpr (kWordCount == 4)
    hn::LoadInterleaved4(tag, keys, words[0], words[1], words[2], words[3]);
  return words;
}

// Of the bits for the words of kWordLaneCount consecutive keys, those for each key's word 0.
template <std::size_t kWordCount>
constexpr KeyWord kFirstWordBits =
    ((KeyWord{1} << (kWordCount * kWordLaneCount)) - 1) / ((1 << kWordCount) - 1);

// Copies those of kWordLaneCount consecutive `keys` whose word 0 is in `word_bits` to `output`, and
// returns their word count. Overwrites as many words as it reads. `output` may precede `keys`.
template <std::size_t kWordCount>
HWY_INLINE std::size_t store_selected_keys(const KeyWord* keys, KeyWord word_bits,
                                           KeyWord* output) {
  word_bits *= (1 << kWordCount) - 1;
  std::array<hn::Vec<WordTag>, kWordCount> vectors;
  HWY_UNROLL(4)
  for (std::size_t index = 0; index < kWordCount; ++index) {
    vectors[index] = hn::LoadU(WordTag(), keys + (index * kWordLaneCount));
  }
  std::size_t size = 0;
  HWY_UNROLL(4)
  for (std::size_t index = 0; index < kWordCount; ++index) {
    size += store_selected(vectors[index], (word_bits >> (index * kWordLaneCount)) & kAllLaneBits,
                           output + size);
  }
  return size;
}

// Whether `WordCount`, from specialize_word_count, is a constant of at most kLimit.
template <typename WordCount, std::size_t kLimit>
constexpr bool kIsCountAtMost = requires { requires WordCount::value <= kLimit; };

// These two use the widest vector that the key fills. Its last vector can overlap the others.

// Precondition: the two keys are the same or do not overlap.
template <std::size_t kLaneCount = kWordLaneCount>
HWY_INLINE void copy_key(const KeyWord* source, std::size_t word_count, KeyWord* destination) {
  if (word_count < kLaneCount) {
    if constexpr (kLaneCount > 1) copy_key<kLaneCount / 2>(source, word_count, destination);
    return;
  }
  const hn::CappedTag<KeyWord, kLaneCount> tag;
  const std::size_t last = word_count - kLaneCount;
  const auto last_words = hn::LoadU(tag, source + last);
  for (std::size_t word = 0; word < last; word += kLaneCount) {
    hn::StoreU(hn::LoadU(tag, source + word), tag, destination + word);
  }
  hn::StoreU(last_words, tag, destination + last);
}

template <std::size_t kLaneCount = kWordLaneCount>
HWY_INLINE bool are_keys_equal(const KeyWord* left, const KeyWord* right, std::size_t word_count) {
  if constexpr (kLaneCount < 4) {
    return neroli::are_keys_equal(left, right, word_count);
  } else {
    if (word_count < kLaneCount) return are_keys_equal<kLaneCount / 2>(left, right, word_count);
    const hn::CappedTag<KeyWord, kLaneCount> tag;
    const std::size_t last = word_count - kLaneCount;
    auto is_equal = hn::Eq(hn::LoadU(tag, left + last), hn::LoadU(tag, right + last));
    for (std::size_t word = 0; word < last; word += kLaneCount) {
      is_equal =
          hn::And(is_equal, hn::Eq(hn::LoadU(tag, left + word), hn::LoadU(tag, right + word)));
    }
    return hn::AllTrue(tag, is_equal);
  }
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
