// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_GROUP_BITMAP_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_GROUP_BITMAP_INL_H
#undef NEROLI_SEARCH_GROUP_BITMAP_INL_H
#else
#define NEROLI_SEARCH_GROUP_BITMAP_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstdint>
#include <span>

#include "base/bits.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::labels::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// A group is 16 values of 32 bits, in one or more vectors. A bitmap has one bit per value, so that
// a scalar loop can visit the few that vector code has selected, with one misprediction per word.
inline constexpr std::size_t kGroupSize = 16;
inline constexpr std::size_t kGroupsPerWord = 64 / kGroupSize;

using GroupTag = hn::CappedTag<std::uint32_t, kGroupSize>;
using GroupVector = hn::Vec<GroupTag>;
inline constexpr std::size_t kGroupLaneCount = hn::MaxLanes(GroupTag());

HWY_INLINE void set_group_bits(std::uint64_t* bitmap, std::size_t group, std::size_t first_index,
                               hn::Mask<GroupTag> mask) {
  std::array<std::uint8_t, 8> bytes{};
  hn::StoreMaskBits(GroupTag(), mask, bytes.data());
  const std::uint64_t bits = bytes[0] | (bytes[1] << 8);
  bitmap[group / kGroupsPerWord] |= bits << ((group % kGroupsPerWord * kGroupSize) + first_index);
}

// Calls visit(group, index in the group) for each set bit.
HWY_INLINE void visit_bitmap(std::span<const std::uint64_t> bitmap, const auto& visit) {
  visit_bits(bitmap, [&](std::size_t bit) HWY_ATTR { visit(bit / kGroupSize, bit % kGroupSize); });
}

}  // namespace neroli::labels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
