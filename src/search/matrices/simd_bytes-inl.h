// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_BYTES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_BYTES_INL_H
#undef NEROLI_SEARCH_SIMD_BYTES_INL_H
#else
#define NEROLI_SEARCH_SIMD_BYTES_INL_H
#endif

#include <hwy/highway.h>

#include <array>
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
// Writes 8 bytes to `output`, which start with those of `input` in `bits`.
HWY_INLINE void compress_bytes(const std::uint8_t* input, std::uint8_t bits, std::uint8_t* output) {
  static constexpr auto kIndices = list_selection_indices<8, false>();
#if HWY_TARGET == HWY_SCALAR
  for (const std::int8_t index : kIndices[bits]) *output++ = input[index];
#else
  const hn::CappedTag<std::uint8_t, 8> tag;
  const auto indices = hn::LoadU(tag, reinterpret_cast<const std::uint8_t*>(&kIndices[bits]));
  hn::StoreU(hn::TableLookupBytes(hn::LoadU(tag, input), indices), tag, output);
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
  for (std::size_t first = 0; first < kPanelByteCount; first += 8) {
    const std::uint8_t group_bits = bits >> first;
    compress_bytes(bytes + first, group_bits, output);
    output += hwy::PopCount(group_bits);
  }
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

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
