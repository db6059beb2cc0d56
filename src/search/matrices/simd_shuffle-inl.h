// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_SHUFFLE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_SHUFFLE_INL_H
#undef NEROLI_SEARCH_SIMD_SHUFFLE_INL_H
#else
#define NEROLI_SEARCH_SIMD_SHUFFLE_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstddef>
#include <cstdint>

#include "search/matrices/simd_panel-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

inline constexpr VectorShape kVectorShape{kPartLaneCount, HWY_TARGET != HWY_AVX2};

// The words that a BitShuffle reads of one line.
class ShuffleSource {
 public:
  HWY_INLINE ShuffleSource(const std::uint32_t* low_words, const std::uint32_t* high_words)
      : low_(load_part(low_words)),
        high_(kVectorShape.has_two_sources ? load_part(high_words) : low_) {}

  // The indices are modulo the number of words.
  [[nodiscard]] HWY_INLINE Part select_words(Part indices) const {
#if HWY_TARGET <= HWY_AVX3
    return {_mm512_permutex2var_epi32(low_.raw, indices.raw, high_.raw)};
#elif HWY_TARGET == HWY_AVX2
    return {_mm256_permutevar8x32_epi32(low_.raw, indices.raw)};
#else
    std::array<std::uint32_t, std::size_t{2} * kPartLaneCount> words;
    store_part(low_, words.data());
    store_part(high_, words.data() + kPartLaneCount);
    return hn::GatherIndex(PartTag(), words.data(),
                           hn::BitCast(hn::RebindToSigned<PartTag>(),
                                       hn::And(indices, broadcast_word(words.size() - 1))));
#endif
  }

 private:
  Part low_;
  Part high_;
};

// One layer of a BitShuffle, ready to be applied to many lines.
class ShuffleLayer {
 public:
  ShuffleLayer() = default;
  // Advances `words` past the layer.
  HWY_INLINE explicit ShuffleLayer(const std::uint32_t*& words) {
    const std::uint32_t lane_bits = *words++;
    const Part codes = hn::Xor(read_part(lane_bits, 0, words), broadcast_word(kEmptyField));
    const Part all_bits = broadcast_word(~0U);
    low_indices_ = hn::ShiftRight<5>(codes);
    high_indices_ = hn::Sub(low_indices_, all_bits);
    shifts_ = hn::And(codes, broadcast_word(31));
    mask_ = hn::And(hn::Shl(all_bits, hn::And(hn::ShiftRight<16>(codes), broadcast_word(31))),
                    hn::Shr(all_bits, hn::ShiftRight<24>(codes)));
  }

  [[nodiscard]] HWY_INLINE Part extract_fields(const ShuffleSource& source) const {
    const Part low = source.select_words(low_indices_);
    const Part high = source.select_words(high_indices_);
#if HWY_TARGET == HWY_AVX3_DL
    const Part words{_mm512_shrdv_epi32(low.raw, high.raw, shifts_.raw)};
#else
    const Part words = hn::Or(hn::Shr(low, shifts_),
                              hn::Shl(hn::Add(high, high), hn::Xor(shifts_, broadcast_word(31))));
#endif
    return hn::And(words, mask_);
  }

 private:
  Part low_indices_;
  Part high_indices_;
  Part shifts_;
  Part mask_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
