// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_COMPRESS_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_COMPRESS_H
#undef NEROLI_SEARCH_SIMD_COMPRESS_H
#else
#define NEROLI_SEARCH_SIMD_COMPRESS_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstddef>
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using WordTag = hn::CappedTag<std::uint64_t, 8>;
inline constexpr std::size_t kWordLaneCount = hn::MaxLanes(WordTag());

#if HWY_TARGET > HWY_AVX3 && HWY_TARGET != HWY_SCALAR
using HalfWordTag = hn::Repartition<std::uint32_t, WordTag>;

// Returns the permutation that moves the lanes in `mask_bits` to the front, or with kIsInverse the
// front lanes to them.
template <bool kIsInverse>
HWY_INLINE auto load_permutation(std::size_t mask_bits) {
  alignas(64) static constexpr auto kPermutations = [] {
    std::array<std::array<std::uint32_t, 2 * kWordLaneCount>, 1 << kWordLaneCount> permutations{};
    for (std::size_t mask = 0; mask < permutations.size(); ++mask) {
      for (std::uint32_t half = 0, count = 0; half < 2 * kWordLaneCount; ++half) {
        if ((mask >> (half / 2) & 1) == 0) continue;
        permutations[mask][kIsInverse ? half : count] = kIsInverse ? count : half;
        ++count;
      }
    }
    return permutations;
  }();
  return hn::SetTableIndices(HalfWordTag(), kPermutations[mask_bits].data());
}

template <typename Permutation>
HWY_INLINE hn::Vec<WordTag> permute_words(hn::Vec<WordTag> words, Permutation permutation) {
  return hn::BitCast(WordTag(),
                     hn::TableLookupLanes(hn::BitCast(HalfWordTag(), words), permutation));
}
#endif

// Returns `mask` with one bit per lane.
HWY_INLINE std::uint8_t get_mask_bits(hn::Mask<WordTag> mask) {
  std::array<std::uint8_t, 8> bits{};
  hn::StoreMaskBits(WordTag(), mask, bits.data());
  return bits[0];
}

// Writes a whole vector to `output` that starts with the selected lanes, and returns their count.
// Replaces hn::CompressStore, whose lookup table g++ 12 copies to the stack on every call.
HWY_INLINE std::size_t store_compressed(hn::Vec<WordTag> words, hn::Mask<WordTag> is_selected,
                                        std::uint64_t* output) {
#if HWY_TARGET <= HWY_AVX3
  words.raw = _mm512_mask_compress_epi64(words.raw, is_selected.raw, words.raw);
#elif HWY_TARGET != HWY_SCALAR
  words = permute_words(words, load_permutation<false>(get_mask_bits(is_selected)));
#endif
  hn::StoreU(words, WordTag(), output);
  return hn::CountTrue(WordTag(), is_selected);
}

// store_compressed for several vectors with one mask: each costs a permutation and a store.
class LaneSelection {
 public:
  HWY_INLINE explicit LaneSelection(hn::Mask<WordTag> is_selected)
      : count_(hn::CountTrue(WordTag(), is_selected)) {
#if HWY_TARGET <= HWY_AVX3
    const auto lanes = hn::Iota(WordTag(), 0).raw;
    permutation_.raw = _mm512_mask_compress_epi64(lanes, is_selected.raw, lanes);
#elif HWY_TARGET != HWY_SCALAR
    permutation_ = load_permutation<false>(get_mask_bits(is_selected));
#endif
  }

  [[nodiscard]] HWY_INLINE std::size_t get_count() const { return count_; }

  HWY_INLINE void store_lanes(hn::Vec<WordTag> words, std::uint64_t* output) const {
#if HWY_TARGET <= HWY_AVX3
    words = hn::TableLookupLanes(words, permutation_);
#elif HWY_TARGET != HWY_SCALAR
    words = permute_words(words, permutation_);
#endif
    hn::StoreU(words, WordTag(), output);
  }

 private:
  std::size_t count_;
#if HWY_TARGET <= HWY_AVX3
  hn::Indices512<std::uint64_t> permutation_;
#elif HWY_TARGET != HWY_SCALAR
  decltype(load_permutation<false>(0)) permutation_;
#endif
};

// The inverse of store_compressed: reads a whole vector and moves its first lanes to the lanes in
// `mask_bits`. The other lanes are 0. Precondition: mask_bits < 2^kWordLaneCount.
HWY_INLINE hn::Vec<WordTag> load_expanded(const std::uint64_t* input, std::uint8_t mask_bits) {
  auto words = hn::LoadU(WordTag(), input);
#if HWY_TARGET <= HWY_AVX3
  // The zero-masking form has a false dependency on its destination register on AMD CPUs.
  words.raw = _mm512_mask_expand_epi64(words.raw, mask_bits, words.raw);
  words.raw = _mm512_maskz_mov_epi64(mask_bits, words.raw);
  return words;
#else
#if HWY_TARGET != HWY_SCALAR
  words = permute_words(words, load_permutation<true>(mask_bits));
#endif
  const std::array<std::uint8_t, 8> bits{mask_bits};
  return hn::IfThenElseZero(hn::LoadMaskBits(WordTag(), bits.data()), words);
#endif
}

// Reads one byte per lane.
HWY_INLINE hn::Vec<WordTag> load_bytes(const std::uint8_t* bytes) {
#if HWY_TARGET <= HWY_AVX3
  return {_mm512_cvtepu8_epi64(hn::LoadU(hn::Rebind<std::uint8_t, WordTag>(), bytes).raw)};
#else
  return hn::PromoteTo(WordTag(),
                       hn::PromoteTo(hn::Rebind<std::uint32_t, WordTag>(),
                                     hn::LoadU(hn::Rebind<std::uint8_t, WordTag>(), bytes)));
#endif
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
