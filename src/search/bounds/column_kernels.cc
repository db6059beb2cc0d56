#include "search/bounds/column_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/bounds/column_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

void map_values(const std::uint16_t* values, std::span<const std::uint16_t> images,
                std::size_t row_count, std::uint16_t* output) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX3
  // Highway has no table lookup for 16-bit lanes.
  if (images.size() <= 64) {
    const std::uint64_t mask = _bzhi_u64(UINT64_MAX, images.size());
    const __m512i low = _mm512_maskz_loadu_epi16(mask, images.data());
    const __m512i high =
        images.size() > 32 ? _mm512_maskz_loadu_epi16(mask >> 32, &images[32]) : low;
    for (std::size_t row = 0; row < row_count; row += 32) {
      _mm512_storeu_si512(output + row,
                          _mm512_permutex2var_epi16(low, _mm512_loadu_si512(values + row), high));
    }
    return;
  }
#endif
  HWY_UNROLL(4)
  for (std::size_t row = 0; row < row_count; ++row) output[row] = images[values[row]];
}

void add_smaller_lane_counts(std::span<const BatchColumn<Slot>> others,
                             const BatchColumn<Slot>& column, std::uint16_t weight,
                             BatchColumn<std::uint16_t>& sums) {
  const hn::ScalableTag<Slot> slot_tag;
  const hn::ScalableTag<std::uint16_t> sum_tag;
  for (std::size_t row = 0; row < kDecoderBatchSize; row += hn::Lanes(slot_tag)) {
    const auto slots = hn::LoadU(slot_tag, &column[row]);
    auto counts = hn::Zero(slot_tag);
    for (const BatchColumn<Slot>& other : others)
      counts -= hn::VecFromMask(slot_tag, hn::Lt(hn::LoadU(slot_tag, &other[row]), slots));
    const auto terms = hn::Mul(hn::BitCast(sum_tag, counts), hn::Set(sum_tag, weight));
    hn::StoreU(hn::Add(hn::LoadU(sum_tag, &sums[row]), terms), sum_tag, &sums[row]);
  }
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(map_values);
HWY_EXPORT(add_smaller_lane_counts);

void map_column(const BatchColumn<CellIndex>& cells, std::span<const CellIndex> images,
                std::size_t row_count, BatchColumn<CellIndex>& output) {
  HWY_DYNAMIC_DISPATCH(map_values)(cells.data(), images, row_count, output.data());
}

void map_column(const BatchColumn<CellIndex>& cells, std::span<const Slot> images,
                std::size_t row_count, BatchColumn<Slot>& output) {
  HWY_DYNAMIC_DISPATCH(map_values)
  (cells.data(), {reinterpret_cast<const std::uint16_t*>(images.data()), images.size()}, row_count,
   reinterpret_cast<std::uint16_t*>(output.data()));
}

void add_smaller_counts(std::span<const BatchColumn<Slot>> others, const BatchColumn<Slot>& column,
                        std::uint16_t weight, BatchColumn<std::uint16_t>& sums) {
  HWY_DYNAMIC_DISPATCH(add_smaller_lane_counts)(others, column, weight, sums);
}

}  // namespace neroli
#endif
