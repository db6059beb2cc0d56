// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_SIMD_KEY_MASK_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_KEY_MASK_INL_H
#undef NEROLI_SEARCH_SIMD_KEY_MASK_INL_H
#else
#define NEROLI_SEARCH_SIMD_KEY_MASK_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstddef>
#include <span>

#include "search/moves/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

inline constexpr std::size_t kMaskWordCount = 16;
inline constexpr std::size_t kMaskKeyCount = 64 * kMaskWordCount;

// A subset of a batch of keys, in memory. Key i is bit i / kMaskWordCount of word
// i % kMaskWordCount.
struct alignas(64) StoredMask {
  std::array<KeyWord, kMaskWordCount> words;

  [[nodiscard]] bool has_key(std::size_t index) const {
    return ((words[index % kMaskWordCount] >> (index / kMaskWordCount)) & 1) != 0;
  }
  void add_key(std::size_t index) {
    words[index % kMaskWordCount] |= KeyWord{1} << (index / kMaskWordCount);
  }
};

// The same in registers.
struct KeyMask {
  static constexpr std::size_t kVectorCount = kMaskWordCount / kWordLaneCount;

  std::array<WordVector, kVectorCount> vectors;

  // g++ copies a large trivial struct in 16-byte parts, and the vector loads that follow stall.
  HWY_INLINE KeyMask() = default;
  HWY_INLINE KeyMask(const KeyMask& other) { *this = other; }
  HWY_INLINE KeyMask& operator=(const KeyMask& other) {
    HWY_UNROLL(16)
    for (std::size_t index = 0; index < kVectorCount; ++index)
      vectors[index] = other.vectors[index];
    return *this;
  }

  // Returns the mask of compute_vector(vector_index).
  template <typename Function>
  static HWY_INLINE KeyMask generate_vectors(Function compute_vector) {
    KeyMask mask;
    HWY_UNROLL(8)
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      mask.vectors[index] = compute_vector(index);
    }
    return mask;
  }

  HWY_INLINE KeyMask operator&(const KeyMask& other) const {
    return generate_vectors([&](std::size_t index) NEROLI_INLINE_LAMBDA {
      return vectors[index] & other.vectors[index];
    });
  }
  HWY_INLINE KeyMask operator|(const KeyMask& other) const {
    return generate_vectors([&](std::size_t index) NEROLI_INLINE_LAMBDA {
      return vectors[index] | other.vectors[index];
    });
  }
  HWY_INLINE KeyMask operator^(const KeyMask& other) const {
    return generate_vectors([&](std::size_t index) NEROLI_INLINE_LAMBDA {
      return vectors[index] ^ other.vectors[index];
    });
  }
  [[nodiscard]] HWY_INLINE KeyMask remove_keys(const KeyMask& other) const {
    return generate_vectors([&](std::size_t index) NEROLI_INLINE_LAMBDA {
      return hn::AndNot(other.vectors[index], vectors[index]);
    });
  }

  [[nodiscard]] HWY_INLINE bool is_empty() const {
    return hn::AllTrue(kWordTag, hn::Eq(merge_words(vectors), hn::Zero(kWordTag)));
  }
};

HWY_INLINE KeyMask broadcast_mask(KeyWord word) {
  return KeyMask::generate_vectors([&](std::size_t)
                                       NEROLI_INLINE_LAMBDA { return broadcast_word(word); });
}
HWY_INLINE KeyMask create_empty_mask() { return broadcast_mask(0); }

HWY_INLINE KeyMask load_mask(const KeyWord* words) {
  return KeyMask::generate_vectors([&](std::size_t index) NEROLI_INLINE_LAMBDA {
    return load_words(words + (index * kWordLaneCount));
  });
}
HWY_INLINE KeyMask load_mask(const StoredMask& stored) { return load_mask(stored.words.data()); }

HWY_INLINE void store_mask(const KeyMask& mask, StoredMask& stored) {
  HWY_UNROLL(8)
  for (std::size_t index = 0; index < KeyMask::kVectorCount; ++index) {
    store_words(mask.vectors[index], &stored.words[index * kWordLaneCount]);
  }
}

HWY_INLINE void add_keys(const KeyMask& mask, StoredMask& stored) {
  store_mask(load_mask(stored) | mask, stored);
}

HWY_INLINE void fill_masks(std::span<StoredMask> masks, const KeyMask& value) {
  for (StoredMask& stored : masks) store_mask(value, stored);
}

// Writes 64 masks to `mask_words`: mask b has the keys whose element of `column` has bit b. Both
// arrays have kMaskKeyCount words.
HWY_INLINE void transpose_column(const KeyWord* column, KeyWord* mask_words) {
  constexpr std::size_t kGroupSize = 8 * kMaskWordCount;
  for (std::size_t first = 0; first < kMaskKeyCount; first += kGroupSize) {
    for (std::size_t index = first; index < first + kMaskWordCount; index += kWordLaneCount) {
      transpose_elements<1>(column + index, kMaskWordCount, mask_words + index, kMaskWordCount);
    }
  }
  for (std::size_t index = 0; index < kGroupSize; index += kWordLaneCount) {
    transpose_elements<8>(mask_words + index, kGroupSize, mask_words + index, kGroupSize);
  }
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
