// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_BYTES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_BYTES_INL_H
#undef NEROLI_SEARCH_SIMD_BYTES_INL_H
#else
#define NEROLI_SEARCH_SIMD_BYTES_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "search/keys/simd_compress-inl.h"
#include "search/matrices/simd_panel-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// A bit for each byte of a panel.
using ByteBits = std::uint64_t;
inline constexpr std::size_t kPanelByteCount = kPanelBitCount / 8;

// Returns a bit for each nonzero one of the kPanelByteCount `bytes`.
HWY_INLINE ByteBits find_nonzero_bytes(const std::uint8_t* bytes) {
  const hn::CappedTag<std::uint8_t, kPanelByteCount> tag;
  ByteBits zero_bits = 0;
  for (std::size_t first = 0; first < kPanelByteCount; first += hn::MaxLanes(tag)) {
    std::array<std::uint8_t, sizeof(ByteBits)> bits{};
    hn::StoreMaskBits(tag, hn::Eq(hn::LoadU(tag, bytes + first), hn::Zero(tag)), bits.data());
    zero_bits |= load_unaligned<ByteBits>(bits.data()) << first;
  }
  return ~zero_bits;
}

#if HWY_TARGET != HWY_AVX3_DL
// Appends those of the 16 bytes at `input` that are in `bits`. It can overwrite 16 bytes.
HWY_INLINE void compress_bytes(const std::uint8_t* input, std::uint16_t bits,
                               std::uint8_t*& output) {
#if HWY_TARGET == HWY_SCALAR
  for (; bits != 0; bits &= bits - 1) *output++ = input[std::countr_zero(bits)];
#else
  static constexpr std::array kIndices{list_selection_indices<8, false>(),
                                       list_selection_indices<8, false, 8>()};
  const hn::Full64<std::uint8_t> half_tag;
  const auto bytes = hn::LoadU(hn::Full128<std::uint8_t>(), input);
  visit_indices<2>([&](std::size_t half) HWY_ATTR {
    const std::uint8_t half_bits = bits >> (8 * half);
    const auto indices =
        hn::LoadU(half_tag, reinterpret_cast<const std::uint8_t*>(&kIndices[half][half_bits]));
    hn::StoreU(hn::TableLookupBytes(bytes, indices), half_tag, output);
    output += hwy::PopCount(half_bits);
  });
#endif
}

// Returns the vector that has the next bytes of `input` at `bits`, and zeros elsewhere. Advances
// `input` past them.
template <typename Tag>
HWY_INLINE hn::Vec<Tag> expand_bytes(Tag tag, const std::uint8_t*& input, ByteBits bits) {
#if HWY_TARGET == HWY_SCALAR
  std::uint32_t word = 0;
  for (std::size_t byte = 0; byte < sizeof(word); ++byte) {
    if ((bits >> byte & 1) != 0) word |= std::uint32_t{*input++} << (8 * byte);
  }
  return hn::Set(tag, word);
#elif HWY_TARGET == HWY_AVX2
  // A byte's index is the prefix sum of the bits of its block, minus 1. The others become -1.
  const auto repeat_blocks = [](std::uint64_t low, std::uint64_t high)
                                 HWY_ATTR { return _mm256_setr_epi64x(low, high, low, high); };
  constexpr std::uint64_t kOnes = 0x0101010101010101;
  const __m256i spread_bits = _mm256_shuffle_epi8(
      _mm256_set1_epi32(bits), _mm256_setr_epi64x(0, kOnes, 2 * kOnes, 3 * kOnes));
  const __m256i flags = _mm256_min_epu8(
      _mm256_and_si256(spread_bits, _mm256_set1_epi64x(0x8040201008040201)), _mm256_set1_epi8(1));
  __m256i ones = _mm256_set1_epi8(1);
  // Otherwise GCC replaces the multiplication with four instructions.
  asm("" : "+x"(ones));
  __m256i sums = _mm256_mullo_epi32(flags, ones);
  sums = _mm256_add_epi8(
      sums, _mm256_shuffle_epi8(sums, repeat_blocks(0x0303030380808080, 0x0B0B0B0B80808080)));
  sums = _mm256_add_epi8(sums, _mm256_shuffle_epi8(sums, repeat_blocks(0x80 * kOnes, 7 * kOnes)));
  const __m256i indices = _mm256_add_epi8(_mm256_sign_epi8(sums, flags), _mm256_set1_epi8(-1));
  const __m256i bytes =
      _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(input + hwy::PopCount(bits & 0xFFFF)),
                          reinterpret_cast<const __m128i*>(input));
  input += hwy::PopCount(bits & 0xFFFFFFFF);
  return hn::BitCast(tag, Part{_mm256_shuffle_epi8(bytes, indices)});
#else
  constexpr std::size_t kHalfSize = sizeof(hn::Vec<Tag>) / 2;
  if constexpr (kHalfSize > 8) {
    const auto lower = expand_bytes(hn::Half<Tag>(), input, bits);
    return hn::Combine(tag, expand_bytes(hn::Half<Tag>(), input, bits >> kHalfSize), lower);
  } else {
    static constexpr auto kIndices = list_selection_indices<8, true>();
    const hn::Full64<std::uint8_t> half_tag;
    const auto get_indices = [&](std::uint8_t half_bits) HWY_ATTR {
      return hn::LoadU(half_tag, reinterpret_cast<const std::uint8_t*>(&kIndices[half_bits]));
    };
    const hn::Full128<std::uint8_t> byte_tag;
    const auto indices = hn::Combine(
        byte_tag, hn::Add(get_indices(bits >> 8), hn::Set(half_tag, hwy::PopCount(bits & 0xFF))),
        get_indices(bits));
    const auto bytes =
        hn::LoadU(byte_tag, std::exchange(input, input + hwy::PopCount(bits & 0xFFFF)));
    return hn::BitCast(tag, hn::TableLookupBytesOr0(bytes, indices));
  }
#endif
}
#endif

// Appends the nonzero bytes of the panel whose parts are get_part(word_offset), and returns their
// bits. It can overwrite a whole panel at `output`.
HWY_INLINE ByteBits write_nonzero_bytes(std::uint8_t*& output, const auto& get_part) {
#if HWY_TARGET == HWY_AVX3_DL
  const __m512i bytes = get_part(0).raw;
  const ByteBits bits = _mm512_test_epi8_mask(bytes, bytes);
  _mm512_storeu_si512(output, _mm512_mask_compress_epi8(bytes, bits, bytes));
  output += hwy::PopCount(bits);
#else
  alignas(64) std::array<std::uint32_t, kPanelWordCount> words;
  visit_parts([&](std::uint32_t offset) HWY_ATTR { store_part(get_part(offset), &words[offset]); });
  const auto* const bytes = reinterpret_cast<const std::uint8_t*>(words.data());
  const ByteBits bits = find_nonzero_bytes(bytes);
  visit_indices<kPanelByteCount / 16>([&](std::size_t block) HWY_ATTR {
    compress_bytes(bytes + (16 * block), bits >> (16 * block), output);
  });
#endif
  return bits;
}

// The inverse: calls consume(word_offset, part). It can read a whole panel at `input`.
HWY_INLINE void read_nonzero_bytes(const std::uint8_t* input, ByteBits bits, const auto& consume) {
#if HWY_TARGET == HWY_AVX3_DL
  const __m512i bytes = _mm512_loadu_si512(input);
  consume(0, Part{_mm512_mask_expand_epi8(create_opaque_zeros(), bits, bytes)});
#else
  visit_parts([&](std::uint32_t offset) HWY_ATTR {
    consume(offset, expand_bytes(PartTag(), input, bits >> (4 * offset)));
  });
#endif
}

// Returns lanes whose sum is the number of set bits of `part`.
HWY_INLINE Part count_part_bits(Part part) {
#if HWY_TARGET == HWY_AVX3_DL || HWY_TARGET == HWY_SCALAR
  return hn::PopulationCount(part);
#else
  const hn::Repartition<std::uint8_t, PartTag> byte_tag;
  return hn::BitCast(PartTag(), hn::SumsOf8(hn::PopulationCount(hn::BitCast(byte_tag, part))));
#endif
}

// Returns the last kCount lanes of `lower`, followed by the first ones of `upper`.
template <std::size_t kCount>
HWY_INLINE Part shift_lanes_in(Part upper, Part lower) {
  return shuffle_lanes(lower, upper,
                       [](std::size_t lane) { return lane + kPartLaneCount - kCount; });
}

// Returns `total` plus the inclusive prefix sums of `values`. All lanes of `total` become the last.
template <std::size_t kDistance = 1>
HWY_INLINE Part add_prefix_sums(Part values, Part& total) {
  if constexpr (kDistance < kPartLaneCount) {
    return add_prefix_sums<2 * kDistance>(
        hn::Add(values, shift_lanes_in<kDistance>(values, broadcast_word(0))), total);
  } else {
    const Part sums = hn::Add(values, total);
    total = hn::Add(total, permute_lanes(values, [](std::size_t) { return kPartLaneCount - 1; }));
    return sums;
  }
}

// Returns the part at `offset` of an array, with zeros from the array's word `word_count` on.
HWY_INLINE Part keep_first_words(Part part, std::uint32_t offset, std::uint32_t word_count) {
  return hn::IfThenElseZero(
      hn::Lt(hn::Add(hn::Iota(PartTag(), 0), broadcast_word(offset)), broadcast_word(word_count)),
      part);
}

// Writes those of the `count` headers get_part(index) that have a word, and returns their end.
HWY_INLINE std::uint32_t* remove_empty_headers(std::size_t count, std::uint32_t* output,
                                               const auto& get_part) {
  for (std::uint32_t index = 0; index < count; index += kPartLaneCount) {
    const Part part = keep_first_words(get_part(index), index, count);
    const LaneBits lane_bits = find_nonzero_lanes(hn::ShiftLeft<kPanelWordCount>(part));
    store_part(permute_selected<false>(part, lane_bits), output);
    output += hwy::PopCount(lane_bits);
  }
  return output;
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
