#define HWY_WANT_AVX3_DL

#include "search/matrices/record_codec.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "search/matrices/gap_codec.h"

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

// Reads the arrays of a payload, without an access beyond its end.
class ArrayReader {
 public:
  explicit ArrayReader(std::string_view arrays)
      : next_(reinterpret_cast<const std::uint8_t*>(arrays.data())),
        end_(next_ + arrays.size()),
        tail_(end_ - std::min(arrays.size(), kPanelByteCount)) {
    std::memcpy(padded_tail_.data(), tail_, end_ - tail_);
  }

  [[nodiscard]] std::size_t get_unread_size() const { return end_ - next_; }

  // Precondition of read_values. Throws CorruptDataError.
  void require_bitmap(std::size_t value_count) const {
    if (get_bitmap_size(value_count) > get_unread_size())
      throw CorruptDataError(fmt::format("a matrix record cannot have {} values", value_count));
  }

  // Calls consume(index, part) for the `count` values of the next array, and for the zeros that
  // complete their last panel. Throws CorruptDataError.
  HWY_INLINE void read_values(std::size_t count, const auto& consume) {
    const std::uint8_t* bitmap = next_;
    const std::uint8_t* bytes = bitmap + get_bitmap_size(count);
    std::size_t index = 0;
    const auto read_next_panel = [&](const std::uint8_t* input, ByteBits bits) HWY_ATTR {
      read_nonzero_bytes(input, bits, [&](std::uint32_t offset, Part part) HWY_ATTR {
        consume(index + offset, part);
      });
      __builtin_prefetch(bytes + kPrefetchDistance);
      bytes += hwy::PopCount(bits);
      bitmap += sizeof(ByteBits);
      index += kPanelWordCount;
    };
    for (const std::uint8_t* const tail = tail_;
         index < (count & -std::size_t{kPanelWordCount}) && bytes < tail;)
      read_next_panel(bytes, load_unaligned<ByteBits>(bitmap));
    while (index < count) {
      const std::size_t value_count = std::min<std::size_t>(count - index, kPanelWordCount);
      const ByteBits bits = load_unaligned<ByteBits>(find_readable_bytes(bitmap)) &
                            (~ByteBits{0} >> (4 * (kPanelWordCount - value_count)));
      if (std::cmp_greater(hwy::PopCount(bits), end_ - bytes))
        throw CorruptDataError("a matrix record is truncated");
      read_next_panel(find_readable_bytes(bytes), bits);
    }
    next_ = bytes;
  }

 private:
  static constexpr std::size_t kPrefetchDistance = 1024;

  // Returns `bytes` or a copy of them, at which a whole panel can be read.
  [[nodiscard]] HWY_INLINE const std::uint8_t* find_readable_bytes(
      const std::uint8_t* bytes) const {
    return bytes < tail_ ? bytes : padded_tail_.data() + (bytes - tail_);
  }

  const std::uint8_t* next_;
  const std::uint8_t* end_;
  const std::uint8_t* tail_;
  std::array<std::uint8_t, 2 * kPanelByteCount> padded_tail_{};
};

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

PanelRecord unpack_arrays(std::size_t panel_count, std::string_view arrays, PanelRange range,
                          RecordBuffer& buffer) {
  ArrayReader reader(arrays);
  reader.require_bitmap(panel_count);
  std::uint32_t* const headers = buffer.headers.reserve_words(panel_count);
  const Part lane_mask = broadcast_word(kHeaderUnit - 1);
  const Part first_index = broadcast_word(range.first * kHeaderUnit);
  Part last_index = broadcast_word(0);
  Part max_offset = last_index;
  Part word_counts = last_index;
  reader.read_values(panel_count, [&](std::size_t index, Part part) HWY_ATTR {
    const Part lanes = hn::And(part, lane_mask);
    const Part indices = add_prefix_sums(hn::Xor(part, lanes), last_index);
    store_part(hn::Or(indices, lanes), headers + index);
    max_offset = hn::Max(max_offset, hn::Sub(indices, first_index));
    word_counts = hn::Add(word_counts, count_part_bits(lanes));
  });
  const std::uint32_t offset = hn::GetLane(hn::MaxOfLanes(PartTag(), max_offset)) / kHeaderUnit;
  const std::size_t word_count = hn::GetLane(hn::SumOfLanes(PartTag(), word_counts));
  if (offset >= range.end - range.first) {
    throw CorruptDataError(
        fmt::format("panel_index={} is outside its matrix", (range.first + offset) % kHeaderUnit));
  }
  if (word_count < panel_count) throw CorruptDataError("a matrix record has an empty panel");
  reader.require_bitmap(word_count);
  std::uint32_t* const words = buffer.words.reserve_words(word_count);
  reader.read_values(word_count, [words](std::size_t index, Part part)
                                     HWY_ATTR { store_part(part, words + index); });
  if (reader.get_unread_size() > 0)
    throw CorruptDataError("the arrays of a matrix record do not fill it exactly");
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

// The first value of a payload: its panel count * kMatricesPerBand, plus its index in its band,
// plus any kArrivalFlag. With kGapFlag, it counts positions instead of panels.
using RecordTag = std::uint32_t;
constexpr RecordTag kGapFlag = 1U << 30;

RecordTag create_record_tag(MatrixIndex matrix, std::size_t count) {
  return (count * kMatricesPerBand) + (matrix % kMatricesPerBand) + (matrix & kArrivalFlag);
}

std::size_t get_tag_count(RecordTag tag) { return tag % kGapFlag / kMatricesPerBand; }

RecordTag read_record_tag(std::string_view payload) {
  const RecordTag tag =
      payload.size() > sizeof(RecordTag) ? load_unaligned<RecordTag>(payload.data()) : 0;
  if (get_tag_count(tag) == 0)
    throw CorruptDataError(fmt::format("a record of {} bytes has no panel", payload.size()));
  return tag;
}

}  // namespace

MatrixIndex read_index_in_band(std::string_view payload) {
  return read_record_tag(payload) % kMatricesPerBand;
}

bool has_arrival_flag(std::string_view payload) {
  return (read_record_tag(payload) & kArrivalFlag) != 0;
}

std::string_view pack_record(MatrixIndex matrix, const PanelRecord& record, WordArray& buffer) {
  const std::size_t value_count = record.headers.size() + record.words.size();
  std::uint32_t* const tag = buffer.reserve_words(value_count + (value_count / 8));
  *tag = create_record_tag(matrix, record.headers.size());
  const std::uint8_t* const end =
      HWY_DYNAMIC_DISPATCH(pack_arrays)(record, reinterpret_cast<std::uint8_t*>(tag + 1));
  return {reinterpret_cast<const char*>(tag), reinterpret_cast<const char*>(end)};
}

std::string_view pack_sent_record(MatrixIndex matrix, const PanelRecord& record,
                                  WordArray& buffer) {
  // Gaps cost time per position, and the reader's buffer has two words for each.
  constexpr std::size_t kMaxPositionsPerWord = 6;
  constexpr std::size_t kMaxPositionCount = 1 << 19;
  const std::size_t position_count = count_record_positions(record);
  if (position_count > std::min(kMaxPositionsPerWord * record.words.size(), kMaxPositionCount))
    return pack_record(matrix, record, buffer);
  std::uint32_t* const tag = buffer.reserve_words(1 + bound_gap_words(record, position_count));
  *tag = create_record_tag(matrix, position_count) + kGapFlag;
  const std::uint8_t* const end = write_gaps(record, position_count, tag + 1);
  return {reinterpret_cast<const char*>(tag), reinterpret_cast<const char*>(end)};
}

PanelRecord unpack_record(std::string_view payload, RecordBuffer& buffer, PanelRange range) {
  const RecordTag tag = read_record_tag(payload);
  payload.remove_prefix(sizeof(tag));
  if ((tag & kGapFlag) != 0) return read_gaps(payload, get_tag_count(tag), range, buffer);
  return HWY_DYNAMIC_DISPATCH(unpack_arrays)(get_tag_count(tag), payload, range, buffer);
}

}  // namespace neroli
#endif
