// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_PANEL_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_PANEL_INL_H
#undef NEROLI_SEARCH_SIMD_PANEL_INL_H
#else
#define NEROLI_SEARCH_SIMD_PANEL_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/bytes.h"
#include "search/matrices/matrix_record.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// A panel is one vector with AVX-512, and otherwise several parts.
using PartTag = hn::CappedTag<std::uint32_t, kPanelWordCount>;
using Part = hn::Vec<PartTag>;
inline constexpr std::uint32_t kPartLaneCount = hn::MaxLanes(PartTag());

// Calls visit(word_offset) for each part of a panel.
HWY_INLINE void visit_parts(const auto& visit) {
  for (std::uint32_t offset = 0; offset < kPanelWordCount; offset += kPartLaneCount) visit(offset);
}

template <std::size_t... kIndices>
HWY_INLINE void visit_sequence(const auto& visit, std::index_sequence<kIndices...> /*indices*/) {
  (visit(kIndices), ...);
}

// Calls visit(index) for the constant indices below kCount.
template <std::size_t kCount>
HWY_INLINE void visit_indices(const auto& visit) {
  visit_sequence(visit, std::make_index_sequence<kCount>());
}

HWY_INLINE Part load_part(const std::uint32_t* words) { return hn::LoadU(PartTag(), words); }
HWY_INLINE void store_part(Part part, std::uint32_t* words) { hn::StoreU(part, PartTag(), words); }
HWY_INLINE Part broadcast_word(std::uint32_t word) { return hn::Set(PartTag(), word); }

// A wider type would move each mask through an integer register.
using LaneBits = std::uint16_t;

HWY_INLINE LaneBits find_nonzero_lanes(Part part) {
#if HWY_TARGET <= HWY_AVX3
  return _mm512_test_epi32_mask(part.raw, part.raw);
#else
  std::array<std::uint8_t, 8> bits{};
  hn::StoreMaskBits(PartTag(), hn::Eq(part, hn::Zero(PartTag())), bits.data());
  return bits[0] ^ ((1U << kPartLaneCount) - 1);
#endif
}

// Returns, for each set of lanes, the indices that move them to the front, or with kIsInverse the
// front lanes to them. They start at kOffset, and the other lanes have kUnusedIndex.
template <std::int8_t kLaneCount, bool kIsInverse, std::int8_t kOffset = 0,
          std::int8_t kUnusedIndex = kIsInverse ? -128 : 0>
constexpr auto list_selection_indices() {
  std::array<std::array<std::int8_t, kLaneCount>, 1 << kLaneCount> indices{};
  for (std::size_t bits = 0; bits < indices.size(); ++bits) {
    indices[bits].fill(kUnusedIndex);
    for (std::int8_t lane = 0, count = 0; lane != kLaneCount; ++lane) {
      if ((bits >> lane & 1) == 0) continue;
      indices[bits][kIsInverse ? lane : count] = kOffset + (kIsInverse ? count : lane);
      ++count;
    }
  }
  return indices;
}

#if HWY_TARGET <= HWY_AVX3
// The zero-masking forms of compression and expansion have a false dependency on their destination
// register on AMD CPUs. The compiler would choose them if it knew that this value is zero.
HWY_INLINE __m512i create_opaque_zeros() {
  __m512i zeros;
  // Clang 19 prints an invalid operand for the modifier %x with zmm16 to zmm31.
  asm volatile("vpxord %0, %0, %0" : "=v"(zeros));
  return zeros;
}
#endif

// Moves the lanes in `lane_bits` to the front, or with kIsInverse the front lanes to them and zeros
// to the others.
template <bool kIsInverse>
HWY_INLINE Part permute_selected(Part part, LaneBits lane_bits) {
#if HWY_TARGET <= HWY_AVX3
  if constexpr (!kIsInverse) return {_mm512_mask_compress_epi32(part.raw, lane_bits, part.raw)};
  return {_mm512_mask_expand_epi32(create_opaque_zeros(), lane_bits, part.raw)};
#elif HWY_TARGET == HWY_AVX2
  // The permutation ignores the offset, and the sign instruction clears the lanes with index 0.
  alignas(64) static constexpr auto kIndices = list_selection_indices<8, kIsInverse, 8, 0>();
  const __m256i indices = _mm256_cvtepu8_epi32(_mm_loadu_si64(&kIndices[lane_bits]));
  part.raw = _mm256_permutevar8x32_epi32(part.raw, indices);
  return kIsInverse ? Part{_mm256_sign_epi32(part.raw, indices)} : part;
#else
  alignas(64) static constexpr auto kIndices = list_selection_indices<kPartLaneCount, kIsInverse>();
  const hn::RebindToSigned<PartTag> signed_tag;
  auto indices = hn::PromoteTo(
      signed_tag, hn::LoadU(hn::Rebind<std::int8_t, PartTag>(), kIndices[lane_bits].data()));
  const Part is_unused = hn::BitCast(PartTag(), hn::BroadcastSignBit(indices));
  if constexpr (kIsInverse) indices = hn::Max(indices, hn::Zero(signed_tag));
  part = hn::TableLookupLanes(part, hn::IndicesFromVec(PartTag(), indices));
  return kIsInverse ? hn::AndNot(is_unused, part) : part;
#endif
}

HWY_INLINE void merge_part(Part part, std::uint32_t* words) {
  store_part(hn::Or(part, load_part(words)), words);
}

HWY_INLINE void remove_part(Part part, std::uint32_t* words) {
  store_part(hn::AndNot(part, load_part(words)), words);
}

// Returns the part at `words`, and leaves zeros there.
HWY_INLINE Part take_part(std::uint32_t* words) {
  const Part part = load_part(words);
  store_part(broadcast_word(0), words);
  return part;
}

HWY_INLINE void clear_panel(std::uint32_t* panel) {
  visit_parts([&](std::uint32_t offset)
                  HWY_ATTR { store_part(broadcast_word(0), panel + offset); });
}

// Appends the nonzero words of `part`, and returns a bit for each.
HWY_INLINE std::uint32_t write_words(Part part, PanelOutput& output) {
  const LaneBits lane_bits = find_nonzero_lanes(part);
  store_part(permute_selected<false>(part, lane_bits), output.word);
  std::uint32_t word_bits = lane_bits;
  // Otherwise GCC moves the mask of the permutation through this integer register.
  asm("" : "+r"(word_bits));
  output.word += hwy::PopCount(word_bits);
  return word_bits;
}

// Ends a panel, unless it has no word. It has no branch.
HWY_INLINE void write_header(std::uint32_t empty_header, std::uint32_t word_bits,
                             PanelOutput& output) {
  *output.header = empty_header + word_bits;
  output.header += (word_bits + kHeaderUnit - 1) / kHeaderUnit;
}

// Appends the panel whose parts are get_part(word_offset), unless it is zero.
HWY_INLINE void write_panel(std::uint32_t index, PanelOutput& output, const auto& get_part) {
  std::uint32_t word_bits = 0;
  visit_parts([&](std::uint32_t offset)
                  HWY_ATTR { word_bits |= write_words(get_part(offset), output) << offset; });
  write_header(index * kHeaderUnit, word_bits, output);
}

// Divides a panel's index on its side into its index in its line, and that line.
class PanelDivider {
 public:
  explicit PanelDivider(std::uint32_t pitch)
      : pitch_(pitch), reciprocal_(((std::uint64_t{1} << kShift) / pitch) + 1) {}

  [[nodiscard]] HWY_INLINE std::array<std::uint32_t, 2> split_index(std::uint32_t index) const {
    const std::uint32_t panel = index * reciprocal_ >> kShift;
    return {panel, index - (panel * pitch_)};
  }

  // Returns the lines of `indices`, which are below 2^16.
  [[nodiscard]] HWY_INLINE Part find_lines(Part indices) const {
    const hn::RebindToSigned<PartTag> signed_tag;
    const hn::RebindToFloat<PartTag> float_tag;
    const float reciprocal = 1 / static_cast<float>(pitch_);
    // The half keeps a multiple of the pitch from being rounded down.
    const auto quotients =
        hn::MulAdd(hn::ConvertTo(float_tag, hn::BitCast(signed_tag, indices)),
                   hn::Set(float_tag, reciprocal), hn::Set(float_tag, reciprocal / 2));
    return hn::Sub(indices, hn::Mul(hn::BitCast(PartTag(), hn::ConvertTo(signed_tag, quotients)),
                                    broadcast_word(pitch_)));
  }

 private:
  static constexpr int kShift = 40;
  std::uint32_t pitch_;
  std::uint64_t reciprocal_;
};

// Returns the part at `offset` of a record's panel, and advances `words` past it.
HWY_INLINE Part read_part(std::uint32_t header, std::uint32_t offset, const std::uint32_t*& words) {
  const std::uint32_t lane_bits = header >> offset & ((1U << kPartLaneCount) - 1);
  return permute_selected<true>(load_part(std::exchange(words, words + hwy::PopCount(lane_bits))),
                                lane_bits);
}

// A load is cheaper than extracting the half from a register.
HWY_INLINE std::uint16_t load_half_word(const std::uint32_t* word, std::size_t half) {
  return load_unaligned<std::uint16_t>(reinterpret_cast<const std::uint16_t*>(word) + half);
}

HWY_INLINE std::size_t load_panel_index(const std::uint32_t& header) {
  return load_half_word(&header, 1);
}

// Calls consume(word_offset, part) for each part of a record's panel, and advances `words` past it.
HWY_INLINE void read_panel(const std::uint32_t& header, const std::uint32_t*& words,
                           const auto& consume) {
  const LaneBits word_bits = load_half_word(&header, 0);
  visit_parts([&](std::uint32_t offset)
                  HWY_ATTR { consume(offset, read_part(word_bits, offset, words)); });
}

HWY_INLINE std::uint8_t* get_bytes(WordArray& array) {
  return reinterpret_cast<std::uint8_t*>(array.get_words());
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
