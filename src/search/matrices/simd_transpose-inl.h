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

inline constexpr std::size_t kHalfWordCount = kPanelWordCount / 2;

// Returns a bit per byte.
template <typename Tag>
HWY_INLINE std::uint64_t find_nonzero_bytes(Tag tag, hn::Vec<Tag> bytes) {
  std::array<std::uint8_t, 8> bits{};
  hn::StoreMaskBits(tag, hn::Not(hn::Eq(bytes, hn::Zero(tag))), bits.data());
  return load_unaligned<std::uint64_t>(bits.data());
}

// Four or eight panels in registers.
template <std::size_t kSize>
class PanelGroup {
 public:
  // Calls visit(part, panel, word offset) for each part, with constant indices.
  HWY_INLINE void visit_all(const auto& visit) {
    [&]<std::size_t... kIndices>(std::index_sequence<kIndices...>) HWY_ATTR {
      (visit(parts_[kIndices], kIndices / kPartCount, kIndices % kPartCount * kPartLaneCount), ...);
    }(std::make_index_sequence<kSize * kPartCount>());
  }

  // Transposes each square of kSize by kSize units of kUnitSize bits.
  template <std::size_t kUnitSize>
  HWY_INLINE void transpose_units() {
    exchange_units<kUnitSize, 1>();
    exchange_units<2 * kUnitSize, 2>();
    if constexpr (kSize > 4) exchange_units<4 * kUnitSize, 4>();
  }

  // Exchanges the odd nibbles of each panel's first half with the even nibbles of its second.
  HWY_INLINE void exchange_nibbles() {
    visit_all([&](Part& part, [[maybe_unused]] std::size_t panel,
                  [[maybe_unused]] std::size_t offset) HWY_ATTR {
#if HWY_TARGET <= HWY_AVX3
      Part second_half = hn::ConcatUpperUpper(PartTag(), part, part);
      exchange_parts<4>(part, second_half);
      part = hn::ConcatLowerLower(PartTag(), second_half, part);
#else
      if (offset < kHalfWordCount)
        exchange_parts<4>(
            part, parts_[(panel * kPartCount) + ((offset | kHalfWordCount) / kPartLaneCount)]);
#endif
    });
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

  // Returns bit i if a panel can have a bit in the i-th byte of any 64 bits.
  HWY_INLINE std::uint32_t find_nonzero_byte_offsets() {
#if HWY_TARGET == HWY_SCALAR
    return 0xFF;
#else
    const hn::Repartition<std::uint8_t, PartTag> tag;
    Part all = broadcast_word(0);
    visit_all([&](Part& part, std::size_t /*panel*/, std::size_t /*offset*/)
                  HWY_ATTR { all = hn::Or(all, part); });
    std::uint64_t bits = find_nonzero_bytes(tag, hn::BitCast(tag, all));
    for (std::size_t shift = hn::MaxLanes(tag) / 2; shift >= 8; shift /= 2) bits |= bits >> shift;
    return bits & 0xFF;
#endif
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
// Returns a bit for each panel that can be nonzero afterwards.
HWY_INLINE std::uint32_t transpose_tile(PanelGroup<8>& tile) {
  const std::uint32_t panel_bits = tile.find_nonzero_byte_offsets();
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
  return panel_bits;
}

// Up to 512 lines' panels at one offset, in groups of 8, with a bit per panel that can be nonzero.
struct PanelSquare {
  std::uint32_t* words = nullptr;
  std::uint8_t* bits = nullptr;
  std::size_t group_count = 0;

  // Returns the halves of a panel of the other side that these lines take.
  [[nodiscard]] std::size_t count_halves() const { return (group_count + 31) / 32; }
};

HWY_INLINE std::uint64_t find_nonzero_groups(PanelSquare square) {
  const hn::CappedTag<std::uint8_t, 64> tag;
  std::uint64_t groups = 0;
  for (std::size_t first = 0; first < 64; first += hn::MaxLanes(tag))
    groups |= find_nonzero_bytes(tag, hn::LoadU(tag, square.bits + first)) << first;
  return groups & (~std::uint64_t{0} >> (64 - square.group_count));
}

// An odd pitch spreads the tiles over the cache's sets.
inline constexpr std::size_t kTilePitch = std::size_t{65} * kPanelWordCount;
inline constexpr std::size_t kGroupWordCount = std::size_t{8} * kPanelWordCount;
inline constexpr std::size_t kAllTilesWordCount = 8 * kTilePitch;

// A paired panel is the half of a panel at `words`, and the same half of the line 4 after it. Most
// matrices end inside a panel, so each half of a group of lines is transposed separately.
inline constexpr std::size_t kPairDistance = kGroupWordCount / 2;

template <bool kClearsSource>
HWY_INLINE Part load_paired_part(std::uint32_t* words, std::size_t offset) {
  const hn::CappedTag<std::uint32_t, kHalfWordCount> tag;
  const auto load_half = [&](std::uint32_t* half) HWY_ATTR {
    const auto vector = hn::Load(tag, half + (offset % kHalfWordCount));
    if constexpr (kClearsSource) hn::Store(hn::Zero(tag), tag, half + (offset % kHalfWordCount));
    return vector;
  };
#if HWY_TARGET <= HWY_AVX3
  return hn::Combine(PartTag(), load_half(words + kPairDistance), load_half(words));
#else
  return load_half(words + (offset / kHalfWordCount * kPairDistance));
#endif
}

template <bool kMerges>
HWY_INLINE void store_paired_part(Part part, std::uint32_t* words, std::size_t offset) {
  const hn::CappedTag<std::uint32_t, kHalfWordCount> tag;
  const auto store_half = [&](hn::Vec<decltype(tag)> vector, std::uint32_t* half) HWY_ATTR {
    if constexpr (kMerges) vector = hn::Or(vector, hn::Load(tag, half + (offset % kHalfWordCount)));
    hn::Store(vector, tag, half + (offset % kHalfWordCount));
  };
#if HWY_TARGET <= HWY_AVX3
  store_half(hn::LowerHalf(tag, part), words);
  store_half(hn::UpperHalf(tag, part), words + kPairDistance);
#else
  store_half(part, words + (offset / kHalfWordCount * kPairDistance));
#endif
}

// Copies the first `half_count` halves of the panels of `source` into `tiles`. Returns bit 8 * i +
// j if the tile of the source lines from 64 * i and the target lines from 64 * j is nonzero.
template <bool kClearsSource>
HWY_INLINE std::uint64_t fill_tiles(PanelSquare source, std::size_t half_count,
                                    std::uint32_t* tiles, PrefetchQueue& prefetches) {
  std::uint64_t tile_bits = 0;
  for (std::uint64_t groups = find_nonzero_groups(source); groups != 0; groups &= groups - 1) {
    const std::size_t group = hwy::Num0BitsBelowLS1Bit_Nonzero64(groups);
    for (std::size_t half = 0; half < half_count; ++half) {
      PanelGroup<4> panels;
      std::uint32_t* const words =
          source.words + (group * kGroupWordCount) + (half * kHalfWordCount);
      std::uint32_t* const tile = tiles + (4 * half * kTilePitch) + (group * kPanelWordCount);
      panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset) HWY_ATTR {
        part = load_paired_part<kClearsSource>(words + (panel * kPanelWordCount), offset);
      });
      const std::uint64_t unit_bits = panels.find_nonzero_units();
      tile_bits |= ((unit_bits | (unit_bits >> 4)) & 0xF) << ((group & 56) + (4 * half));
      if constexpr (!kHasBitTransposition) {
        panels.transpose_units<1>();
        panels.exchange_nibbles();
      }
      panels.transpose_units<64>();
      panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset)
                           HWY_ATTR { store_part(part, tile + (panel * kTilePitch) + offset); });
    }
    prefetches.prefetch_lines();
  }
  return tile_bits;
}

// Moves the transposed `tiles` into the `groups` of `target`.
template <bool kMerges>
HWY_INLINE void drain_tiles(PanelSquare target, std::uint64_t groups, std::size_t half_count,
                            std::uint32_t* tiles, PrefetchQueue& prefetches) {
  for (; groups != 0; groups &= groups - 1) {
    const std::size_t group = hwy::Num0BitsBelowLS1Bit_Nonzero64(groups);
    std::uint32_t line_bits = 0;
    for (std::size_t half = 0; half < half_count; ++half) {
      PanelGroup<4> panels;
      std::uint32_t* const words =
          target.words + (group * kGroupWordCount) + (half * kHalfWordCount);
      std::uint32_t* const tile = tiles + (group / 8 * kTilePitch) + (4 * half * kGroupWordCount) +
                                  (group % 8 * kPanelWordCount);
      panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset) HWY_ATTR {
        part = take_part(tile + (panel * kGroupWordCount) + offset);
      });
      line_bits |= panels.find_nonzero_units();
      panels.transpose_units<64>();
      panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset) HWY_ATTR {
        store_paired_part<kMerges>(part, words + (panel * kPanelWordCount), offset);
      });
    }
    target.bits[group] |= line_bits;
    prefetches.prefetch_lines();
  }
}

// ORs the transposition of `source` into `target`, in three passes over tiles of 64 by 64 bits that
// skip what is zero. With kClearsSource, it leaves zeros in `source`; otherwise `target` must be
// zero. `tiles` are zero before and after.
template <bool kClearsSource>
HWY_NOINLINE HWY_FLATTEN void transpose_square(PanelSquare source, PanelSquare target,
                                               std::uint32_t* tiles, PrefetchQueue& prefetches) {
  std::uint64_t target_groups = 0;
  for (std::uint64_t tile_bits =
           fill_tiles<kClearsSource>(source, target.count_halves(), tiles, prefetches);
       tile_bits != 0; tile_bits &= tile_bits - 1) {
    const std::size_t index = hwy::Num0BitsBelowLS1Bit_Nonzero64(tile_bits);
    std::uint32_t* const tile = tiles + (index % 8 * kTilePitch) + (index / 8 * kGroupWordCount);
    prefetches.prefetch_lines();
    PanelGroup<8> panels;
    panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset)
                         HWY_ATTR { part = load_part(tile + (panel * kPanelWordCount) + offset); });
    target_groups |= std::uint64_t{transpose_tile(panels)} << (index % 8 * 8);
    panels.visit_all([&](Part& part, std::size_t panel, std::size_t offset)
                         HWY_ATTR { store_part(part, tile + (panel * kPanelWordCount) + offset); });
  }
  target_groups &= ~std::uint64_t{0} >> (64 - target.group_count);
  drain_tiles<kClearsSource>(target, target_groups, source.count_halves(), tiles, prefetches);
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
