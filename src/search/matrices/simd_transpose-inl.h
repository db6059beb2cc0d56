// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_TRANSPOSE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_TRANSPOSE_INL_H
#undef NEROLI_SEARCH_SIMD_TRANSPOSE_INL_H
#else
#define NEROLI_SEARCH_SIMD_TRANSPOSE_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <utility>

#include "search/keys/simd_compress-inl.h"
#include "search/matrices/prefetch_queue.h"
#include "search/matrices/simd_panel-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Eight panels in registers.
class PanelGroup {
 public:
  static constexpr std::size_t kSize = 8;

  // Calls visit(part, panel, word offset) for each part, with constant indices.
  HWY_INLINE void visit_all(const auto& visit) {
    [&]<std::size_t... kIndices>(std::index_sequence<kIndices...>) HWY_ATTR {
      (visit(parts_[kIndices], kIndices / kPartCount, kIndices % kPartCount * kPartLaneCount), ...);
    }(std::make_index_sequence<kSize * kPartCount>());
  }

  // Transposes each square of 8 by 8 units of kUnitSize bits.
  template <std::size_t kUnitSize>
  HWY_INLINE void transpose_units() {
    exchange_units<kUnitSize, 1>();
    exchange_units<2 * kUnitSize, 2>();
    exchange_units<4 * kUnitSize, 4>();
  }

  // Returns bit i if any panel has a bit in its i-th 64.
  HWY_INLINE std::uint32_t find_nonzero_units() {
    std::uint32_t bits = 0;
    for (std::size_t first = 0; first < kPartCount; ++first) {
      Part all = parts_[first];
      for (std::size_t panel = 1; panel < kSize; ++panel)
        all = hn::Or(all, parts_[(panel * kPartCount) + first]);
#if HWY_TARGET == HWY_SCALAR
      bits |= find_nonzero_lanes(all) << (first / 2);
#else
      bits |= get_mask_bits(hn::Ne(hn::BitCast(WordTag(), all), hn::Zero(WordTag())))
              << (first * kWordLaneCount);
#endif
    }
    return bits;
  }

 private:
  static constexpr std::size_t kPartCount = kPanelWordCount / kPartLaneCount;

  // Exchanges the odd units of each panel with the even units of the panel kDistance after it.
  template <std::size_t kUnitSize, std::size_t kDistance>
  HWY_INLINE void exchange_units() {
    constexpr std::size_t kLanes = kUnitSize / 32;
    visit_all([&](Part& upper, std::size_t panel, std::size_t offset) HWY_ATTR {
      if ((panel & kDistance) != 0) return;
      const std::size_t lower_index =
          ((panel | kDistance) * kPartCount) + (offset / kPartLaneCount);
      if constexpr (kLanes >= kPartLaneCount) {
        if ((offset & kLanes) != 0)
          std::swap(upper, parts_[lower_index ^ (kLanes / kPartLaneCount)]);
      } else {
        exchange_parts<kUnitSize>(upper, parts_[lower_index]);
      }
    });
  }

  template <std::size_t kUnitSize>
  static HWY_INLINE void exchange_parts(Part& upper, Part& lower) {
    constexpr std::size_t kLanes = kUnitSize / 32;
    const Part old_upper = upper;
    if constexpr (kLanes > 0) {
      upper = shuffle_lanes(old_upper, lower, [](std::size_t lane) {
        return (lane & kLanes) == 0 ? lane : kPartLaneCount + lane - kLanes;
      });
      lower = shuffle_lanes(old_upper, lower, [](std::size_t lane) {
        return (lane & kLanes) == 0 ? lane + kLanes : kPartLaneCount + lane;
      });
    } else {
      const Part even_units = broadcast_word(0xFFFFFFFF / ((1U << kUnitSize) + 1));
#if HWY_TARGET <= HWY_AVX3
      upper = hn::IfVecThenElse(even_units, old_upper, hn::ShiftLeft<kUnitSize>(lower));
      lower = hn::IfVecThenElse(even_units, hn::ShiftRight<kUnitSize>(old_upper), lower);
#else
      const Part difference =
          hn::And(hn::Xor(hn::ShiftRight<kUnitSize>(old_upper), lower), even_units);
      upper = hn::Xor(old_upper, hn::ShiftLeft<kUnitSize>(difference));
      lower = hn::Xor(lower, difference);
#endif
    }
  }

  std::array<Part, kSize * kPartCount> parts_;
};

inline constexpr bool kHasBitTransposition = HWY_TARGET == HWY_AVX3_DL;

// Transposes 64 by 64 bits. Without kHasBitTransposition, each 8 by 8 must already be transposed.
HWY_INLINE void transpose_tile(PanelGroup& tile) {
#if HWY_TARGET == HWY_AVX3_DL
  const hn::Repartition<std::uint8_t, PartTag> byte_tag;
  const auto unit_matrix = hn::Set(WordTag(), 0x8040201008040201);
  tile.visit_all([&](Part& part, std::size_t /*panel*/, std::size_t /*offset*/) HWY_ATTR {
    auto bytes = permute_lanes(hn::BitCast(byte_tag, part), [](std::size_t lane) {
      return ((7 - (lane % 8)) * 8) + (lane / 8);
    });
    // Every processor of this target has GFNI, but Highway 1.0 does not enable its intrinsics.
    asm("vgf2p8affineqb $0, %0, %1, %0" : "+v"(bytes.raw) : "v"(unit_matrix.raw));
    part = hn::BitCast(PartTag(), bytes);
  });
  tile.transpose_units<64>();
  tile.visit_all([&](Part& part, std::size_t /*panel*/, std::size_t /*offset*/) HWY_ATTR {
    part = hn::BitCast(PartTag(), permute_lanes(hn::BitCast(byte_tag, part), [](std::size_t lane) {
                         return (lane % 8 * 8) + (lane / 8);
                       }));
  });
#else
  tile.transpose_units<8>();
#endif
}

// Up to 512 lines' panels at one offset, in groups of 8, with a bit per panel that can be nonzero.
struct PanelSquare {
  std::uint32_t* words = nullptr;
  std::uint8_t* bits = nullptr;
  std::size_t group_count = 0;
};

// An odd pitch spreads the tiles over the cache's sets.
inline constexpr std::size_t kTilePitch = std::size_t{65} * kPanelWordCount;
inline constexpr std::size_t kGroupWordCount = PanelGroup::kSize * kPanelWordCount;
inline constexpr std::size_t kAllTilesWordCount = 8 * kTilePitch;

// ORs the transposition of `source` into `target`, in three passes over tiles of 64 by 64 bits that
// skip what is zero. With kClearsSource, it leaves zeros in `source`; otherwise `target` must be
// zero. `tiles` are zero before and after.
template <bool kClearsSource>
HWY_NOINLINE HWY_FLATTEN void transpose_square(PanelSquare source, PanelSquare target,
                                               std::uint32_t* tiles, PrefetchQueue& prefetches) {
  PanelGroup panels;
  std::uint64_t tile_bits =
      0;  // Bit 8 * i + j is for source lines 64 * i and target lines 64 * j on.
  for (std::size_t group = 0; group < source.group_count; ++group) {
    if (source.bits[group] == 0) continue;
    panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset) HWY_ATTR {
      std::uint32_t* const words =
          source.words + (group * kGroupWordCount) + (panel * kPanelWordCount) + offset;
      part = kClearsSource ? take_part(words) : load_part(words);
    });
    tile_bits |= std::uint64_t{panels.find_nonzero_units()} << (group & 56);
    if constexpr (!kHasBitTransposition) panels.transpose_units<1>();
    panels.transpose_units<64>();
    panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset) HWY_ATTR {
      store_part(part, tiles + (panel * kTilePitch) + (group * kPanelWordCount) + offset);
    });
    prefetches.prefetch_lines();
  }
  std::uint64_t target_bits = 0;  // A bit per group.
  for (; tile_bits != 0; tile_bits &= tile_bits - 1) {
    const std::size_t index = hwy::Num0BitsBelowLS1Bit_Nonzero64(tile_bits);
    std::uint32_t* const tile = tiles + (index % 8 * kTilePitch) + (index / 8 * kGroupWordCount);
    panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset)
                         HWY_ATTR { part = load_part(tile + (panel * kPanelWordCount) + offset); });
    transpose_tile(panels);
    panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset)
                         HWY_ATTR { store_part(part, tile + (panel * kPanelWordCount) + offset); });
    target_bits |= std::uint64_t{0xFF} << (index % 8 * 8);
  }
  for (target_bits &= ~std::uint64_t{0} >> (64 - target.group_count); target_bits != 0;
       target_bits &= target_bits - 1) {
    const std::size_t group = hwy::Num0BitsBelowLS1Bit_Nonzero64(target_bits);
    panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset) HWY_ATTR {
      part = take_part(tiles + (group / 8 * kTilePitch) + (panel * kGroupWordCount) +
                       (group % 8 * kPanelWordCount) + offset);
    });
    prefetches.prefetch_lines();
    const std::uint32_t line_bits = panels.find_nonzero_units();
    if (line_bits == 0) continue;
    target.bits[group] |= line_bits;
    panels.transpose_units<64>();
    panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset) HWY_ATTR {
      std::uint32_t* const words =
          target.words + (group * kGroupWordCount) + (panel * kPanelWordCount) + offset;
      kClearsSource ? merge_part(part, words) : store_part(part, words);
    });
  }
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
