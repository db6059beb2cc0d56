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

// Writes a whole vector to `output` that starts with the selected lanes, and returns their count.
// Replaces hn::CompressStore, whose lookup table g++ 12 copies to the stack on every call.
HWY_INLINE std::size_t store_compressed(hn::Vec<WordTag> words, hn::Mask<WordTag> is_selected,
                                        std::uint64_t* output) {
  const WordTag tag;
#if HWY_TARGET <= HWY_AVX3
  words.raw = _mm512_mask_compress_epi64(words.raw, is_selected.raw, words.raw);
#elif HWY_TARGET != HWY_SCALAR
  static constexpr auto kPermutations = [] {
    std::array<std::array<std::uint32_t, 2 * kWordLaneCount>, 1 << kWordLaneCount> permutations{};
    for (std::size_t mask = 0; mask < permutations.size(); ++mask) {
      for (std::uint32_t half = 0, count = 0; half < 2 * kWordLaneCount; ++half) {
        if ((mask >> (half / 2) & 1) != 0) permutations[mask][count++] = half;
      }
    }
    return permutations;
  }();
  const hn::Repartition<std::uint32_t, WordTag> half_tag;
  std::array<std::uint8_t, 8> mask{};
  hn::StoreMaskBits(tag, is_selected, mask.data());
  const auto indexes = hn::SetTableIndices(half_tag, kPermutations[mask[0]].data());
  words = hn::BitCast(tag, hn::TableLookupLanes(hn::BitCast(half_tag, words), indexes));
#endif
  hn::StoreU(words, tag, output);
  return hn::CountTrue(tag, is_selected);
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
