#define HWY_WANT_AVX3_DL

#include "search/matrices/record_codec.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/bytes.h"
#include "base/errors.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/matrices/record_codec.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/matrices/simd_bytes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

// An array of values is a bit for each of their bytes, followed by the nonzero bytes.
constexpr std::size_t get_bitmap_size(std::size_t value_count) { return (value_count + 1) / 2; }

// Writes the array of the values get_part(index), and returns its end.
HWY_INLINE std::uint8_t* pack_values(std::size_t count, std::uint8_t* bitmap,
                                     const auto& get_part) {
  std::uint8_t* const first_byte = bitmap + get_bitmap_size(count);
  std::uint8_t* bytes = first_byte;
  std::size_t index = 0;
  for (; count - index > kPanelWordCount; index += kPanelWordCount, bitmap += sizeof(ByteBits)) {
    const ByteBits bits = write_nonzero_bytes(
        bytes, [&](std::uint32_t offset) HWY_ATTR { return get_part(index + offset); });
    std::memcpy(bitmap, &bits, sizeof(bits));
  }
  const ByteBits bits = write_nonzero_bytes(bytes, [&](std::uint32_t offset) HWY_ATTR {
    return keep_first_words(get_part(index + offset), offset, count - index);
  });
  // The last bits can overlap the first bytes.
  const auto first_bytes = load_unaligned<std::uint64_t>(first_byte);
  std::memcpy(bitmap, &bits, sizeof(bits));
  std::memcpy(first_byte, &first_bytes, sizeof(first_bytes));
  return bytes;
}

// Calls consume(index, part) for the `count` values of the array at `bitmap`, and for the zeros
// that complete their last panel. Returns the array's end. Precondition: count > 0, and two panels
// are readable at `end`.
HWY_INLINE const std::uint8_t* unpack_values(std::size_t count, const std::uint8_t* bitmap,
                                             const std::uint8_t* end, const auto& consume) {
  const std::uint8_t* bytes = bitmap + get_bitmap_size(count);
  for (std::size_t index = 0; index < count; index += kPanelWordCount, bitmap += sizeof(ByteBits)) {
    if (bytes > end) [[unlikely]]
      throw CorruptDataError("a matrix record is truncated");
    const std::size_t unused_count = kPanelWordCount - std::min<std::size_t>(count - index, 16);
    read_nonzero_bytes(bytes, load_unaligned<ByteBits>(bitmap) & (~ByteBits{0} >> 4 * unused_count),
                       [&](std::uint32_t offset, Part part)
                           HWY_ATTR { consume(index + offset, part); });
  }
  return bytes;
}

std::uint8_t* pack_arrays(const PanelRecord& record, std::uint8_t* output) {
  const std::uint32_t* const headers = record.headers.data();
  Part last_part = broadcast_word(0);
  output = pack_values(record.headers.size(), output, [&](std::size_t index) HWY_ATTR {
    const Part part = load_part(headers + index);
    const Part predecessors = shift_lanes_in<1>(part, std::exchange(last_part, part));
    return hn::Sub(part, hn::And(predecessors, broadcast_word(-kHeaderUnit)));
  });
  return pack_values(record.words.size(), output,
                     [words = record.words.data()](std::size_t index)
                         HWY_ATTR { return load_part(words + index); });
}

PanelRecord unpack_arrays(std::size_t panel_count, const std::uint8_t* input,
                          const std::uint8_t* end, std::uint32_t end_index, RecordBuffer& buffer) {
  std::uint32_t* const headers = buffer.headers.reserve_words(panel_count);
  const Part lane_mask = broadcast_word(kHeaderUnit - 1);
  Part last_index = broadcast_word(0);
  Part max_index = last_index;
  Part word_counts = last_index;
  input = unpack_values(panel_count, input, end, [&](std::size_t index, Part part) HWY_ATTR {
    const Part lanes = hn::And(part, lane_mask);
    const Part indices = add_prefix_sums(hn::Xor(part, lanes), last_index);
    store_part(hn::Or(indices, lanes), headers + index);
    max_index = hn::Max(max_index, indices);
    word_counts = hn::Add(word_counts, hn::PopulationCount(lanes));
  });
  const std::uint32_t panel_index = hn::GetLane(hn::MaxOfLanes(PartTag(), max_index)) / kHeaderUnit;
  const std::size_t word_count = hn::GetLane(hn::SumOfLanes(PartTag(), word_counts));
  if (panel_index >= end_index)
    throw CorruptDataError(fmt::format("panel_index={} is outside its matrix", panel_index));
  if (word_count < panel_count || static_cast<std::ptrdiff_t>(word_count / 2) > end - input)
    throw CorruptDataError(fmt::format("a matrix record cannot have word_count={}", word_count));
  std::uint32_t* const words = buffer.words.reserve_words(word_count);
  input = unpack_values(word_count, input, end, [words](std::size_t index, Part part) HWY_ATTR {
    store_part(part, words + index);
  });
  if (input != end) throw CorruptDataError("the arrays of a matrix record do not fill it exactly");
  return {{headers, panel_count}, {words, word_count}};
}

}  // namespace
}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(pack_arrays);
HWY_EXPORT(unpack_arrays);

namespace {

// The first value of a payload: its panel count * kMatricesPerBand, plus its index in its band.
using RecordTag = std::uint32_t;

RecordTag read_record_tag(std::string_view payload) {
  const RecordTag tag =
      payload.size() > sizeof(RecordTag) ? load_unaligned<RecordTag>(payload.data()) : 0;
  const std::size_t panel_count = tag / kMatricesPerBand;
  if (panel_count == 0 || panel_count > payload.size()) {
    throw CorruptDataError(
        fmt::format("a record of {} bytes has panel_count={}", payload.size(), panel_count));
  }
  return tag;
}

}  // namespace

MatrixIndex RecordCodec::read_index_in_band(std::string_view payload) {
  return read_record_tag(payload) % kMatricesPerBand;
}

std::string_view RecordCodec::pack_record(MatrixIndex matrix, const PanelRecord& record) {
  const std::size_t value_count = record.headers.size() + record.words.size();
  std::uint32_t* const tag = bytes_.reserve_words(value_count + (value_count / 8));
  *tag = (record.headers.size() * kMatricesPerBand) + (matrix % kMatricesPerBand);
  const std::uint8_t* const end =
      HWY_DYNAMIC_DISPATCH(pack_arrays)(record, reinterpret_cast<std::uint8_t*>(tag + 1));
  return {reinterpret_cast<const char*>(tag), reinterpret_cast<const char*>(end)};
}

PanelRecord RecordCodec::unpack_record(std::string_view payload, RecordBuffer& buffer,
                                       std::uint32_t end_index) {
  const std::size_t panel_count = read_record_tag(payload) / kMatricesPerBand;
  auto* const bytes = reinterpret_cast<std::uint8_t*>(bytes_.reserve_words(payload.size() / 4));
  std::memcpy(bytes, payload.data(), payload.size());
  return HWY_DYNAMIC_DISPATCH(unpack_arrays)(panel_count, bytes + sizeof(RecordTag),
                                             bytes + payload.size(), end_index, buffer);
}

}  // namespace neroli
#endif
