// A sorting network over a matrix whose rows are vectors. A bitonic sort orders every column
// without any shuffle. Then one balanced merge (Dowd, Perl, Rudolph and Saks, 1989) per lane bit
// merges interleaved columns, which leaves the matrix in row-major order. Every comparator moves
// the minimum to the lower index, so rows past the end act as infinity and are never stored.
// journal/block-sort.md compares it with VQSort.

// Included once per Highway target.
#if defined(NEROLI_SEARCH_SORTING_NETWORK_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SORTING_NETWORK_INL_H
#undef NEROLI_SEARCH_SORTING_NETWORK_INL_H
#else
#define NEROLI_SEARCH_SORTING_NETWORK_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <bit>
#include <limits>

#include "search/keys/simd_compress-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

template <typename Lane>
class SortingNetwork {
 public:
  static constexpr hn::CappedTag<Lane, 64 / sizeof(Lane)> kTag{};
  static constexpr std::size_t kLaneCount = hn::MaxLanes(kTag);
  static constexpr int kTileStageCount = HWY_TARGET <= HWY_AVX3 ? 4 : 3;
  static constexpr std::size_t kTileRowCount = 1 << kTileStageCount;

  // Precondition: `lanes` is aligned, and row_count is a positive multiple of kTileRowCount.
  static void sort_rows(Lane* lanes, std::size_t row_count) {
    const std::size_t size = std::bit_ceil(row_count);
    sort_columns({lanes, row_count}, size);
    merge_columns<kLaneCount / 2>({lanes, row_count}, size);
  }

 private:
  using Vector = hn::Vec<decltype(kTag)>;
  static constexpr std::size_t kCacheRowCount = 256;

  struct Rows {
    Lane* lanes;
    std::size_t count;

    [[nodiscard]] Rows get_part(std::size_t first, std::size_t size) const {
      return {lanes + (first * kLaneCount), std::min(size, count - first)};
    }
  };

  // Which stages of a merge compare an index with its mirror image instead of at a fixed distance.
  enum class Mirror { kNone, kFirstStage, kEveryStage };

  static HWY_INLINE void order_pair(Vector& low, Vector& high) {
    const Vector minimum = hn::Min(low, high);
    high = hn::Max(low, high);
    low = minimum;
  }

  // Moves lane i to lane i ^ kMask.
  template <std::size_t kMask>
  static HWY_INLINE Vector swap_lanes(Vector row) {
    return permute_lanes(row, [](std::size_t lane) { return lane ^ kMask; });
  }

  // Runs the stages of a balanced merge that stay inside one row.
  template <std::size_t kMask>
  static HWY_INLINE Vector merge_lanes(Vector row) {
    if constexpr (kMask == 0) {
      return row;
    } else {
      constexpr std::size_t kTopBit = std::bit_floor(kMask);
      Vector high = swap_lanes<kMask>(row);
      order_pair(row, high);
      return merge_lanes<kMask - kTopBit>(shuffle_lanes(row, high, [](std::size_t lane) {
        return (lane & kTopBit) == 0 ? lane : lane + kLaneCount;
      }));
    }
  }

  template <Mirror kMirror, int kStageCount, std::size_t kRowCount>
  static HWY_INLINE void merge_registers(Vector (&rows)[kRowCount]) {
    constexpr std::size_t kBit = 1 << (kStageCount - 1);
    constexpr std::size_t kMask = kMirror == Mirror::kNone ? kBit : (2 * kBit) - 1;
#pragma GCC unroll 16
    for (std::size_t index = 0; index < kRowCount; ++index) {
      if ((index & kBit) == 0) order_pair(rows[index], rows[index ^ kMask]);
    }
    if constexpr (kStageCount > 1) {
      merge_registers<get_later_mirror(kMirror), kStageCount - 1>(rows);
    }
  }

  static constexpr Mirror get_later_mirror(Mirror mirror) {
    return mirror == Mirror::kEveryStage ? mirror : Mirror::kNone;
  }

  // Runs the first kStageCount stages of a merge of 2^kStageCount * stride rows, for the rows at
  // `offset` within each stride.
  template <Mirror kMirror, std::size_t kLaneMask, int kStageCount, bool kIsFull, bool kIsLast>
  static HWY_INLINE void merge_strided_rows(Rows rows, std::size_t stride, std::size_t offset) {
    constexpr std::size_t kRowCount = 1 << kStageCount;
    constexpr std::size_t kMirrorBit =
        kMirror == Mirror::kNone ? 0 : (kMirror == Mirror::kFirstStage ? kRowCount / 2 : 1);
    Vector registers[kRowCount];
#pragma GCC unroll 16
    for (std::size_t index = 0; index < kRowCount; ++index) {
      const bool is_mirrored = (index & kMirrorBit) != 0;
      const std::size_t row = (index * stride) + (is_mirrored ? stride - 1 - offset : offset);
      const Vector value = kIsFull || row < rows.count
                               ? hn::Load(kTag, rows.lanes + (row * kLaneCount))
                               : hn::Set(kTag, std::numeric_limits<Lane>::max());
      registers[index] = is_mirrored ? swap_lanes<kLaneMask>(value) : value;
    }
    merge_registers<kMirror, kStageCount>(registers);
#pragma GCC unroll 16
    for (std::size_t index = 0; index < kRowCount; ++index) {
      const bool is_mirrored = (index & kMirrorBit) != 0;
      const std::size_t row = (index * stride) + (is_mirrored ? stride - 1 - offset : offset);
      Vector value = is_mirrored ? swap_lanes<kLaneMask>(registers[index]) : registers[index];
      if constexpr (kIsLast) value = merge_lanes<kLaneMask>(value);
      if (kIsFull || row < rows.count) hn::Store(value, kTag, rows.lanes + (row * kLaneCount));
    }
  }

  template <Mirror kMirror, std::size_t kLaneMask, int kStageCount>
  static void merge_in_passes(Rows rows, std::size_t size) {
    const std::size_t stride = size >> kStageCount;
    for (std::size_t first = 0; first < rows.count; first += size) {
      const Rows group = rows.get_part(first, size);
      if (group.count == size) {
        for (std::size_t offset = 0; offset < stride; ++offset) {
          merge_strided_rows<kMirror, kLaneMask, kStageCount, true, false>(group, stride, offset);
        }
      } else {
        for (std::size_t offset = 0; offset < stride; ++offset) {
          merge_strided_rows<kMirror, kLaneMask, kStageCount, false, false>(group, stride, offset);
        }
      }
    }
    const std::size_t part_size = std::max(stride, kCacheRowCount);
    for (std::size_t first = 0; first < rows.count; first += part_size) {
      merge_groups<get_later_mirror(kMirror), kLaneMask>(rows.get_part(first, part_size), stride);
    }
  }

  // Merges each group of `size` rows.
  template <Mirror kMirror, std::size_t kLaneMask>
  static HWY_NOINLINE void merge_groups(Rows rows, std::size_t size) {
    if (size == kTileRowCount) {
      for (std::size_t first = 0; first < rows.count; first += kTileRowCount) {
        merge_strided_rows<kMirror, kLaneMask, kTileStageCount, true, true>(
            rows.get_part(first, kTileRowCount), 1, 0);
      }
    } else if (size == 2 * kTileRowCount) {
      merge_in_passes<kMirror, kLaneMask, 1>(rows, size);
    } else if (size == 4 * kTileRowCount) {
      merge_in_passes<kMirror, kLaneMask, 2>(rows, size);
    } else if (size == 16 * kTileRowCount) {
      merge_in_passes<kMirror, kLaneMask, kTileStageCount>(rows, size);
    } else {
      merge_in_passes<kMirror, kLaneMask, 3>(rows, size);
    }
  }

  static HWY_INLINE void sort_tile_columns(Lane* lanes) {
    Vector registers[kTileRowCount];
#pragma GCC unroll 16
    for (std::size_t row = 0; row < kTileRowCount; ++row) {
      registers[row] = hn::Load(kTag, lanes + (row * kLaneCount));
    }
    merge_registers<Mirror::kFirstStage, 1>(registers);
    merge_registers<Mirror::kFirstStage, 2>(registers);
    merge_registers<Mirror::kFirstStage, 3>(registers);
    if constexpr (kTileStageCount == 4) merge_registers<Mirror::kFirstStage, 4>(registers);
#pragma GCC unroll 16
    for (std::size_t row = 0; row < kTileRowCount; ++row) {
      hn::Store(registers[row], kTag, lanes + (row * kLaneCount));
    }
  }

  static void sort_columns(Rows rows, std::size_t size) {
    if (size > kCacheRowCount) {
      sort_columns(rows.get_part(0, size / 2), size / 2);
      if (rows.count <= size / 2) return;
      sort_columns(rows.get_part(size / 2, size / 2), size / 2);
      merge_groups<Mirror::kFirstStage, 0>(rows, size);
      return;
    }
    for (std::size_t first = 0; first < rows.count; first += kTileRowCount) {
      sort_tile_columns(rows.lanes + (first * kLaneCount));
    }
    for (std::size_t sorted_size = kTileRowCount; sorted_size < rows.count; sorted_size *= 2) {
      merge_groups<Mirror::kFirstStage, 0>(rows, 2 * sorted_size);
    }
  }

  // Merges the sequences that differ in lane bit kLaneBit, then those of each lower bit.
  template <std::size_t kLaneBit>
  static void merge_columns(Rows rows, std::size_t size) {
    if constexpr (kLaneBit > 0) {
      merge_groups<Mirror::kEveryStage, kLaneCount - kLaneBit>(rows, size);
      merge_columns<kLaneBit / 2>(rows, size);
    }
  }
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
