// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_SQUARE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_SQUARE_INL_H
#undef NEROLI_SEARCH_SIMD_SQUARE_INL_H
#else
#define NEROLI_SEARCH_SIMD_SQUARE_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "search/matrices/prefetch_queue.h"
#include "search/matrices/simd_bytes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// A square is one panel of each of 512 consecutive lines. It has 4 strips of 16 groups of 8 lines.
// A strip becomes one block of 128 bits in each line of the other side.
inline constexpr std::uint32_t kGroupLineCount = 8;
inline constexpr std::uint32_t kStripLineCount = 128;
inline constexpr std::uint32_t kStripGroupCount = kStripLineCount / kGroupLineCount;
inline constexpr std::uint32_t kStripCount = kPanelBitCount / kStripLineCount;
inline constexpr std::uint32_t kBlockWordCount = kStripLineCount / 32;
inline constexpr std::size_t kGroupWordCount = std::size_t{kGroupLineCount} * kPanelWordCount;
// One more panel spreads the blocks of a line over the cache's sets.
inline constexpr std::size_t kStripPitch = std::size_t{kStripLineCount + 1} * kPanelWordCount;

// Without vectors, a matrix is transposed bit by bit.
inline constexpr bool kCanTransposeSquares = kPartLaneCount >= kBlockWordCount;

// Exchanges the odd units of kUnitSize bits of each part with the even units of the part kUnitSize
// after it.
template <std::size_t kUnitSize>
HWY_INLINE void exchange_bits(std::array<Part, kGroupLineCount>& parts) {
  const Part even_units = broadcast_word(0xFFFFFFFF / ((1U << kUnitSize) + 1));
  visit_indices<kGroupLineCount>([&](std::size_t index) HWY_ATTR {
    if ((index & kUnitSize) != 0) return;
    const Part upper = parts[index];
    Part& lower = parts[index | kUnitSize];
#if HWY_TARGET <= HWY_AVX3
    parts[index] = hn::IfVecThenElse(even_units, upper, hn::ShiftLeft<kUnitSize>(lower));
    lower = hn::IfVecThenElse(even_units, hn::ShiftRight<kUnitSize>(upper), lower);
#else
    const Part difference = hn::And(hn::Xor(hn::ShiftRight<kUnitSize>(upper), lower), even_units);
    parts[index] = hn::Xor(upper, hn::ShiftLeft<kUnitSize>(difference));
    lower = hn::Xor(lower, difference);
#endif
  });
}

// In each block, interleaves the Units of parts 2 * i and 2 * i + 1 into parts i and i + 8.
template <typename Unit>
HWY_INLINE void interleave_units([[maybe_unused]] std::array<Part, kStripGroupCount>& parts) {
#if HWY_TARGET != HWY_SCALAR
  const hn::Repartition<Unit, PartTag> tag;
  const std::array<Part, kStripGroupCount> sources = parts;
  visit_indices<kStripGroupCount / 2>([&](std::size_t index) HWY_ATTR {
    const auto even = hn::BitCast(tag, sources[2 * index]);
    const auto odd = hn::BitCast(tag, sources[(2 * index) + 1]);
    parts[index] = hn::BitCast(PartTag(), hn::InterleaveLower(tag, even, odd));
    parts[index + (kStripGroupCount / 2)] =
        hn::BitCast(PartTag(), hn::InterleaveUpper(tag, even, odd));
  });
#endif
}

// Transposes one square, without any shuffle across the blocks of a vector: the processor has the
// fewest units for those. Its passes transpose the bits of each group and the bytes of each strip.
// The blocks of a transposed line are joined only when it is read.
class SquareTransposer {
 public:
  // `target_count` is the number of bits of a source panel that can be set.
  HWY_INLINE SquareTransposer(WordArray& strips, std::uint32_t target_count)
      : strips_(strips.reserve_words((kStripCount + 1) * kStripPitch)),
        word_count_(kPartLaneCount == kPanelWordCount
                        ? kPanelWordCount
                        : (std::min(target_count, kPanelBitCount) + 31) / 32) {
    // The last strip is never written, so it stays zero.
    sources_.fill(strips_ + (kStripCount * kStripPitch));
  }

  // Returns 128 zero panels, which add_strip can then take as its `source`.
  HWY_INLINE std::uint32_t* clear_strip(std::size_t strip) {
    for (std::uint32_t offset = 0; offset < word_count_; offset += kPartLaneCount)
      clear_groups(get_strip(strip) + offset, kAllGroups);
    return get_strip(strip);
  }

  // `source` has the strip's panels, which are zero outside its `groups`.
  template <bool kClearsSource>
  HWY_NOINLINE HWY_FLATTEN void add_strip(std::size_t strip, std::uint32_t* source,
                                          std::uint32_t groups, PrefetchQueue& prefetches) {
    std::uint32_t* const panels = get_strip(strip);
    sources_[strip] = panels;
    for (std::uint32_t offset = 0; offset < word_count_; offset += kPartLaneCount) {
      if (source != panels) clear_groups(panels + offset, groups ^ kAllGroups);
      merge_part(transpose_groups<kClearsSource>(source + offset, panels + offset, groups),
                 line_bits_.data() + offset);
      for (std::size_t line = 0; line < kGroupLineCount; ++line) {
        transpose_bytes(panels + (line * kPanelWordCount) + offset);
        prefetches.prefetch_lines(4);
      }
    }
  }

  // Returns a bit for each nonzero line of the transposed square.
  [[nodiscard]] HWY_INLINE const std::uint8_t* get_line_bits() const {
    return reinterpret_cast<const std::uint8_t*>(line_bits_.data());
  }

  // Returns a function of a nonzero line and a word offset, which returns that part of the line.
  [[nodiscard]] HWY_INLINE auto create_line_reader() const {
    return [sources = sources_](std::size_t line, std::uint32_t offset) HWY_ATTR {
      const std::size_t word = kLineOffsets[line];
      return join_blocks(PartTag(), [&](std::size_t block) HWY_ATTR {
        return sources[(offset / kBlockWordCount) + block] + word;
      });
    };
  }

 private:
  // By transposed line, the offset of its block in each strip.
  static constexpr auto kLineOffsets = [] {
    std::array<std::uint16_t, kPanelBitCount> offsets{};
    for (std::size_t line = 0; line < offsets.size(); ++line)
      offsets[line] =
          (line % kStripLineCount * kPanelWordCount) + (line / kStripLineCount * kBlockWordCount);
    return offsets;
  }();
  static constexpr std::uint32_t kAllGroups = (1U << kStripGroupCount) - 1;

  [[nodiscard]] HWY_INLINE std::uint32_t* get_strip(std::size_t strip) const {
    return strips_ + (strip * kStripPitch);
  }

  static HWY_INLINE void clear_groups(std::uint32_t* panels, std::uint32_t groups) {
    for (; groups != 0; groups &= groups - 1) {
      std::uint32_t* const group = panels + (std::countr_zero(groups) * kGroupWordCount);
      visit_indices<kGroupLineCount>([&](std::size_t line) HWY_ATTR {
        store_part(broadcast_word(0), group + (line * kPanelWordCount));
      });
    }
  }

  // Transposes each 8 by 8 bits of one part of the groups. Returns the OR of that part's lines.
  template <bool kClearsSource>
  static HWY_INLINE Part transpose_groups(std::uint32_t* source, std::uint32_t* target,
                                          std::uint32_t groups) {
    Part all_bits = broadcast_word(0);
    for (; groups != 0; groups &= groups - 1) {
      const std::size_t first_word = std::countr_zero(groups) * kGroupWordCount;
      std::array<Part, kGroupLineCount> parts;
      visit_indices<kGroupLineCount>([&](std::size_t line) HWY_ATTR {
        std::uint32_t* const words = source + first_word + (line * kPanelWordCount);
        parts[line] = kClearsSource ? take_part(words) : load_part(words);
      });
      all_bits =
          hn::Or3(hn::Or3(all_bits, parts[0], parts[1]), hn::Or3(parts[2], parts[3], parts[4]),
                  hn::Or3(parts[5], parts[6], parts[7]));
      exchange_bits<1>(parts);
      exchange_bits<2>(parts);
      exchange_bits<4>(parts);
      visit_indices<kGroupLineCount>([&](std::size_t line) HWY_ATTR {
        store_part(parts[line], target + first_word + (line * kPanelWordCount));
      });
    }
    return all_bits;
  }

  // Transposes each 16 by 16 bytes of the parts at `words` in all groups of a strip.
  static HWY_INLINE void transpose_bytes(std::uint32_t* words) {
    // The interleaving reverses the bits of a part's index.
    constexpr std::array<std::size_t, kStripGroupCount> kGroups{0, 8, 4, 12, 2, 10, 6, 14,
                                                                1, 9, 5, 13, 3, 11, 7, 15};
    std::array<Part, kStripGroupCount> parts;
    visit_indices<kStripGroupCount>([&](std::size_t group) HWY_ATTR {
      parts[group] = load_part(words + (group * kGroupWordCount));
    });
    interleave_units<std::uint8_t>(parts);
    interleave_units<std::uint16_t>(parts);
    interleave_units<std::uint32_t>(parts);
    interleave_units<std::uint64_t>(parts);
    visit_indices<kStripGroupCount>([&](std::size_t index) HWY_ATTR {
      store_part(parts[index], words + (kGroups[index] * kGroupWordCount));
    });
  }

  // Returns the vector of the blocks at get_block(first), get_block(first + 1), and so on.
  template <typename Tag>
  static HWY_INLINE hn::Vec<Tag> join_blocks(Tag tag, const auto& get_block) {
#if HWY_TARGET <= HWY_AVX3
    auto part = hn::LoadDup128(tag, get_block(0));
    for (std::size_t block = 1; block < kStripCount; ++block) {
      part.raw =
          _mm512_mask_broadcast_i32x4(part.raw, 0xF << (kBlockWordCount * block),
                                      hn::Load(hn::Full128<std::uint32_t>(), get_block(block)).raw);
    }
    return part;
#elif HWY_TARGET == HWY_AVX2
    const hn::Half<Tag> block_tag;
    return hn::Combine(tag, hn::Load(block_tag, get_block(1)), hn::Load(block_tag, get_block(0)));
#else
    return hn::Load(tag, get_block(0));
#endif
  }

  std::uint32_t* strips_;
  std::uint32_t word_count_;
  std::array<const std::uint32_t*, kStripCount> sources_{};
  alignas(64) std::array<std::uint32_t, kPanelWordCount> line_bits_{};
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
