// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_COMPRESS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_COMPRESS_INL_H
#undef NEROLI_SEARCH_SIMD_COMPRESS_INL_H
#else
#define NEROLI_SEARCH_SIMD_COMPRESS_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using WordTag = hn::CappedTag<std::uint64_t, 8>;
inline constexpr std::size_t kWordLaneCount = hn::MaxLanes(WordTag());
inline constexpr unsigned kAllLaneBits = (1U << kWordLaneCount) - 1;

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

// Returns a vector whose lane i is lane get_index(i) of `low` followed by `high`. The compiler
// selects the cheapest instruction for the constant indexes.
template <typename Vector, typename GetIndex>
HWY_INLINE Vector shuffle_lanes(Vector low, Vector high, GetIndex /*get_index*/) {
  using Lane = hn::TFromV<Vector>;
  using Raw [[gnu::vector_size(sizeof(Vector))]] = Lane;
  const auto shuffled = [&]<std::size_t... kLanes>(std::index_sequence<kLanes...>) HWY_ATTR {
    return __builtin_shufflevector(__builtin_bit_cast(Raw, low), __builtin_bit_cast(Raw, high),
                                   GetIndex()(kLanes)...);
  }(std::make_index_sequence<sizeof(Vector) / sizeof(Lane)>());
  return __builtin_bit_cast(Vector, shuffled);
}

template <typename Vector>
HWY_INLINE Vector permute_lanes(Vector lanes, auto get_index) {
  return shuffle_lanes(lanes, lanes, get_index);
}

// Returns `mask` with one bit per lane.
HWY_INLINE unsigned get_mask_bits(hn::Mask<WordTag> mask) {
#if HWY_TARGET == HWY_AVX2
  // Saves the truncation to a byte.
  return _mm256_movemask_pd(_mm256_castsi256_pd(mask.raw));
#else
  std::array<std::uint8_t, 8> bits{};
  hn::StoreMaskBits(WordTag(), mask, bits.data());
  return bits[0];
#endif
}

// Writes a whole vector to `output` that starts with the lanes in `mask_bits`, and returns their
// count. Precondition: mask_bits <= kAllLaneBits.
HWY_INLINE std::size_t store_selected(hn::Vec<WordTag> words, std::size_t mask_bits,
                                      std::uint64_t* output) {
#if HWY_TARGET <= HWY_AVX3
  words.raw = _mm512_mask_compress_epi64(words.raw, static_cast<__mmask8>(mask_bits), words.raw);
#elif HWY_TARGET != HWY_SCALAR
  words = permute_words(words, load_permutation<false>(mask_bits));
#endif
  hn::StoreU(words, WordTag(), output);
  return hwy::PopCount(mask_bits);
}

// Replaces hn::CompressStore, whose lookup table g++ 12 copies to the stack on every call.
HWY_INLINE std::size_t store_compressed(hn::Vec<WordTag> words, hn::Mask<WordTag> is_selected,
                                        std::uint64_t* output) {
  return store_selected(words, get_mask_bits(is_selected), output);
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

// The inverse of store_selected: reads a whole vector and moves its first lanes to the lanes in
// `mask_bits`. The other lanes are 0. Precondition: mask_bits <= kAllLaneBits.
HWY_INLINE hn::Vec<WordTag> load_expanded(const std::uint64_t* input, std::uint8_t mask_bits) {
  auto words = hn::LoadU(WordTag(), input);
#if HWY_TARGET <= HWY_AVX3
  // The zero-masking form has a false dependency on its destination register on AMD CPUs.
  words.raw = _mm512_mask_expand_epi64(words.raw, mask_bits, words.raw);
  words.raw = _mm512_maskz_mov_epi64(mask_bits, words.raw);
  return words;
#else
  alignas(64) static constexpr auto kLaneMasks = [] {
    std::array<std::array<std::uint64_t, kWordLaneCount>, kAllLaneBits + 1> masks{};
    for (std::size_t bits = 0; bits < masks.size(); ++bits) {
      for (std::size_t lane = 0; lane < kWordLaneCount; ++lane) {
        masks[bits][lane] = -(bits >> lane & 1);
      }
    }
    return masks;
  }();
#if HWY_TARGET != HWY_SCALAR
  words = permute_words(words, load_permutation<true>(mask_bits));
#endif
  return hn::And(words, hn::Load(WordTag(), kLaneMasks[mask_bits].data()));
#endif
}

// Reads one byte per lane.
HWY_INLINE hn::Vec<WordTag> load_bytes(const std::uint8_t* bytes) {
  const auto lanes = hn::LoadU(hn::Rebind<std::uint8_t, WordTag>(), bytes);
#if HWY_TARGET <= HWY_AVX3
  return {_mm512_cvtepu8_epi64(lanes.raw)};
#elif HWY_TARGET == HWY_AVX2
  return {_mm256_cvtepu8_epi64(lanes.raw)};
#else
  return hn::PromoteTo(WordTag(), hn::PromoteTo(hn::Rebind<std::uint32_t, WordTag>(), lanes));
#endif
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
