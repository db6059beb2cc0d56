// Vector operations on one byte per key. Highway includes this file once per target.

#if defined(NEROLI_SEARCH_LANE_BYTES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_LANE_BYTES_INL_H
#undef NEROLI_SEARCH_LANE_BYTES_INL_H
#else
#define NEROLI_SEARCH_LANE_BYTES_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cstdint>

#include "search/moves/lane/lane_layout.h"
#include "search/moves/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

inline constexpr std::size_t kMaxColumnKeyCount = 1024;

// A byte vector describes a block of eight vectors of keys: byte b of lane l belongs to the key in
// lane l of vector b. So converting between bytes and words moves no data between lanes.
inline constexpr std::size_t kBlockKeyCount = 8 * kWordLaneCount;

// A byte column has one byte per key of the batch.
inline constexpr std::size_t kColumnWordCount = kMaxColumnKeyCount / 8;

// By key index: the offset of its byte in a byte column.
inline constexpr auto kByteOffsets = [] {
  static_assert(std::endian::native == std::endian::little);
  std::array<std::uint16_t, kMaxColumnKeyCount> offsets{};
  for (std::size_t index = 0; index < kMaxColumnKeyCount; ++index) {
    const std::size_t row = index % kBlockKeyCount;
    offsets[index] = index - row + (row % kWordLaneCount * 8) + (row / kWordLaneCount);
  }
  return offsets;
}();

HWY_INLINE WordVector look_up_states(const StateTable& table, WordVector states) {
#if HWY_TARGET == HWY_SCALAR
  KeyWord bytes = 0;
  for (int shift = 0; shift < 64; shift += 8) {
    bytes |= KeyWord{table.bytes[(hn::GetLane(states) >> shift) % kMaxStateCount]} << shift;
  }
  return broadcast_word(bytes);
#else
  const hn::Repartition<std::uint8_t, WordTag> byte_tag;
  return hn::BitCast(kWordTag, hn::TableLookupBytes(hn::LoadDup128(byte_tag, table.bytes.data()),
                                                    hn::BitCast(byte_tag, states)));
#endif
}

// Returns 0xFF for each byte that is not 0.
HWY_INLINE WordVector find_nonzero_bytes(WordVector bytes) {
#if HWY_TARGET == HWY_SCALAR
  const WordVector low_bits = broadcast_word(0x7F7F7F7F7F7F7F7F);
  const WordVector top_bits = hn::AndNot(low_bits, ((bytes & low_bits) + low_bits) | bytes);
  return top_bits | (top_bits - hn::ShiftRight<7>(top_bits));
#else
  const hn::Repartition<std::uint8_t, WordTag> byte_tag;
  return hn::BitCast(kWordTag, hn::VecFromMask(byte_tag, hn::Ne(hn::BitCast(byte_tag, bytes),
                                                                hn::Zero(byte_tag))));
#endif
}

HWY_INLINE WordVector broadcast_byte(KeyWord byte) {
  return broadcast_word((byte & 0xFF) * 0x0101010101010101);
}

// Writes byte b of one block of `words` as a byte vector to column b of `byte_columns`.
HWY_INLINE void split_bytes(const KeyWord* words, KeyWord* byte_columns) {
  transpose_elements<8>(words, kWordLaneCount, byte_columns, kColumnWordCount);
}

// Returns 0xFF for the first `key_count` keys of a block. Precondition: it has more keys.
HWY_INLINE WordVector select_first_bytes(std::size_t key_count) {
  const KeyWord full_bytes = (KeyWord{1} << (key_count / kWordLaneCount * 8)) - 1;
  return hn::IfThenElse(hn::FirstN(kWordTag, key_count % kWordLaneCount),
                        broadcast_word((full_bytes << 8) | 0xFF), broadcast_word(full_bytes));
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
