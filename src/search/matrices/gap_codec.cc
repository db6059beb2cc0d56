#define HWY_WANT_AVX3_DL

#include "search/matrices/gap_codec.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/matrices/gap_codec.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/matrices/simd_bytes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

using ByteTag = hn::Rebind<std::uint8_t, PartTag>;

// A gap is the difference of two addresses, minus 1, modulo this.
constexpr std::uint32_t kAddressCount = kHeaderUnit * kPanelBitCount;
// A smaller gap is its own code. The others continue in a byte or, with kLongCode, in a word.
constexpr std::uint32_t kFirstMediumCode = 192;
constexpr std::uint32_t kLongCode = 255;
// The arrays of one pass stay in the first-level cache.
constexpr std::size_t kPassWordCount = 128;

// The next elements of the three arrays of a payload.
struct GapArrays {
  std::uint8_t* codes = nullptr;
  std::uint8_t* low_bytes = nullptr;
  std::uint32_t* long_gaps = nullptr;
};

HWY_INLINE Part load_widened_bytes(const std::uint8_t* bytes) {
  return hn::PromoteTo(PartTag(), hn::LoadU(ByteTag(), bytes));
}

// Precondition: the lanes are below 256. With AVX3_DL, TruncateTo is wrong in Highway 1.0.3.
HWY_INLINE void store_narrowed_bytes(Part part, std::uint8_t* bytes) {
  hn::StoreU(hn::DemoteTo(ByteTag(), hn::BitCast(hn::RebindToSigned<PartTag>(), part)), ByteTag(),
             bytes);
}

// Returns the lanes of the medium codes, and those of the long ones.
HWY_INLINE std::array<LaneBits, 2> find_continued_codes(Part codes) {
  const auto find_codes_from = [&](std::uint32_t first_code) HWY_ATTR {
    return find_nonzero_lanes(hn::ShiftRight<8>(hn::Add(codes, broadcast_word(256 - first_code))));
  };
  const LaneBits long_lanes = find_codes_from(kLongCode);
  return {static_cast<LaneBits>(find_codes_from(kFirstMediumCode) ^ long_lanes), long_lanes};
}

std::size_t count_word_bits(RecordWords words) {
  Part counts = broadcast_word(0);
  for (std::uint32_t index = 0; index < words.size(); index += kPartLaneCount) {
    counts = hn::Add(
        counts, count_part_bits(keep_first_words(load_part(&words[index]), index, words.size())));
  }
  return hn::GetLane(hn::SumOfLanes(PartTag(), counts));
}

// Takes panels from the front of `headers`, and returns the address of each of their words.
HWY_INLINE RecordWords take_word_addresses(RecordWords& headers, std::uint32_t* output) {
  const Part offsets = hn::ShiftLeft<5>(hn::Iota(PartTag(), 0));
  std::size_t count = 0;
  for (; !headers.empty() && count < kPassWordCount; headers = headers.subspan(1)) {
    const std::uint32_t header = headers[0];
    visit_parts([&](std::uint32_t offset) HWY_ATTR {
      const LaneBits lane_bits = header >> offset & ((1U << kPartLaneCount) - 1);
      const Part first = broadcast_word((header / kHeaderUnit * kPanelBitCount) + (32 * offset));
      store_part(permute_selected<false>(hn::Add(offsets, first), lane_bits), output + count);
      count += hwy::PopCount(lane_bits);
    });
  }
  return {output, count};
}

// Returns the address of each bit, and advances `words`. Few words have more bits than one step.
HWY_INLINE RecordWords list_bit_addresses(RecordWords word_addresses, const std::uint32_t*& words,
                                          std::uint32_t* output) {
  constexpr std::size_t kStepSize = 4;
  std::uint32_t* end = output;
  for (const std::uint32_t address : word_addresses) {
    std::uint32_t word = *words++;
    std::uint32_t* next = std::exchange(end, end + hwy::PopCount(word));
    do {
      visit_indices<kStepSize>([&](std::size_t /*index*/) HWY_ATTR {
        // The top bit avoids a branch for a zero word.
        *next++ = address + hwy::Num0BitsBelowLS1Bit_Nonzero32(word | (1U << 31));
        word &= word - 1;
      });
    } while (word != 0);
  }
  return {output, end};
}

// It can overwrite a part after each array.
HWY_INLINE void append_gaps(std::uint32_t last_address, RecordWords addresses, GapArrays& arrays) {
  Part last_part = broadcast_word(last_address);
  for (std::uint32_t index = 0; index < addresses.size(); index += kPartLaneCount) {
    const Part part = load_part(&addresses[index]);
    const Part predecessors = shift_lanes_in<1>(part, std::exchange(last_part, part));
    const Part gaps = keep_first_words(
        hn::And(hn::Add(part, hn::Not(predecessors)), broadcast_word(kAddressCount - 1)), index,
        addresses.size());
    const Part heads = hn::Min(gaps, broadcast_word(kFirstMediumCode));
    const Part excesses = hn::Sub(gaps, heads);
    const Part codes =
        hn::Min(hn::Add(heads, hn::ShiftRight<8>(excesses)), broadcast_word(kLongCode));
    const auto [medium_lanes, long_lanes] = find_continued_codes(codes);
    store_narrowed_bytes(codes, arrays.codes + index);
    store_narrowed_bytes(
        permute_selected<false>(hn::And(excesses, broadcast_word(255)), medium_lanes),
        arrays.low_bytes);
    store_part(permute_selected<false>(gaps, long_lanes), arrays.long_gaps);
    arrays.low_bytes += hwy::PopCount(medium_lanes);
    arrays.long_gaps += hwy::PopCount(long_lanes);
  }
  arrays.codes += addresses.size();
}

std::uint8_t* write_gap_arrays(const PanelRecord& record, std::size_t position_count,
                               std::uint32_t* output) {
  constexpr std::size_t kMaxWordCount = kPassWordCount + (2 * kPanelWordCount);
  std::array<std::uint32_t, kMaxWordCount> word_addresses;
  std::array<std::uint32_t, 32 * kMaxWordCount> addresses;
  std::uint32_t* const low_bytes = output + count_padded_words(position_count);
  const GapArrays first{reinterpret_cast<std::uint8_t*>(output),
                        reinterpret_cast<std::uint8_t*>(low_bytes),
                        low_bytes + count_padded_words(record.words.size())};
  GapArrays end = first;
  std::uint32_t last_address = kAddressCount - 1;
  const std::uint32_t* words = record.words.data();
  for (RecordWords headers = record.headers; !headers.empty();) {
    const RecordWords pass = list_bit_addresses(take_word_addresses(headers, word_addresses.data()),
                                                words, addresses.data());
    append_gaps(std::exchange(last_address, pass.back()), pass, end);
  }
  return std::copy(reinterpret_cast<std::uint8_t*>(first.long_gaps),
                   reinterpret_cast<std::uint8_t*>(end.long_gaps),
                   std::copy(first.low_bytes, end.low_bytes, end.codes));
}

// Copies the arrays to `output`, where a part can be read at any element. Throws CorruptDataError.
HWY_INLINE GapArrays copy_gap_arrays(std::string_view bytes, std::size_t position_count,
                                     std::uint32_t* output) {
  std::uint32_t continued_count = 0;
  std::uint32_t long_count = 0;
  for (const std::uint8_t code : bytes.substr(0, position_count)) {
    continued_count += code >= kFirstMediumCode ? 1 : 0;
    long_count += code == kLongCode ? 1 : 0;
  }
  const std::size_t long_offset = position_count + continued_count - long_count;
  if (long_offset + (sizeof(std::uint32_t) * long_count) != bytes.size())
    throw CorruptDataError("the gaps of a matrix record do not fill it exactly");
  // The long gaps are then aligned.
  std::uint8_t* const codes = reinterpret_cast<std::uint8_t*>(output) + (-long_offset % 4);
  std::memcpy(codes, bytes.data(), bytes.size());
  return {codes, codes + position_count, output + ((long_offset + 3) / 4)};
}

HWY_INLINE Part take_gaps(GapArrays& arrays, Part codes) {
  const auto [medium_lanes, long_lanes] = find_continued_codes(codes);
  const Part heads = hn::Min(codes, broadcast_word(kFirstMediumCode));
  const Part gaps =
      hn::Add(hn::Add(heads, hn::ShiftLeft<8>(hn::Sub(codes, heads))),
              permute_selected<true>(load_widened_bytes(arrays.low_bytes), medium_lanes));
  const Part long_gaps = permute_selected<true>(load_part(arrays.long_gaps), long_lanes);
  arrays.low_bytes += hwy::PopCount(medium_lanes);
  arrays.long_gaps += hwy::PopCount(long_lanes);
  return hn::And(hn::IfThenElse(hn::Eq(codes, broadcast_word(kLongCode)), long_gaps, gaps),
                 broadcast_word(kAddressCount - 1));
}

// Marks the address of a word that starts a panel.
constexpr std::uint32_t kPanelStartFlag = 1U << 31;

// Writes the words to output.word, and their addresses to output.header, and returns their number.
// The bits of a word are distinct, so it is the difference of two prefix sums.
HWY_INLINE std::size_t read_words(GapArrays arrays, std::size_t position_count,
                                  PanelOutput output) {
  const Part one = broadcast_word(1);
  const Part address_mask = broadcast_word(kAddressCount - 1);
  Part last_address = address_mask;
  Part bit_sum = broadcast_word(0);
  std::size_t count = 0;
  for (std::uint32_t index = 0; index < position_count; index += kPartLaneCount) {
    const auto keep_positions = [&](Part part) HWY_ATTR {
      return keep_first_words(part, index, position_count);
    };
    const Part gaps = take_gaps(arrays, keep_positions(load_widened_bytes(arrays.codes + index)));
    const Part differences = hn::Add(gaps, one);
    const Part addresses = add_prefix_sums(differences, last_address);
    // An address that does not ascend has a huge gap, and starts a panel.
    const Part changes = keep_positions(
        hn::Or(gaps, hn::And(hn::Xor(addresses, hn::Sub(addresses, differences)), address_mask)));
    const LaneBits first_lanes = find_nonzero_lanes(hn::ShiftRight<5>(changes));
    const Part flags = hn::And(hn::Add(changes, broadcast_word(kPanelStartFlag - kPanelBitCount)),
                               broadcast_word(kPanelStartFlag));
    const Part bits = keep_positions(hn::Shl(one, hn::And(addresses, broadcast_word(31))));
    store_part(permute_selected<false>(hn::Sub(add_prefix_sums(bits, bit_sum), bits), first_lanes),
               output.word + count);
    store_part(
        permute_selected<false>(hn::Or(hn::And(addresses, address_mask), flags), first_lanes),
        output.header + count);
    count += hwy::PopCount(first_lanes);
  }
  output.word[count] = hn::GetLane(bit_sum);
  for (std::uint32_t* word = output.word; word < output.word + count; word += kPartLaneCount)
    store_part(hn::Sub(load_part(word + 1), load_part(word)), word);
  return count;
}

// Replaces the addresses of `word_count` words with the headers, in the same way, and returns their
// number.
HWY_INLINE std::size_t collect_headers(std::uint32_t* headers, std::size_t word_count) {
  const Part lane_mask = broadcast_word(kHeaderUnit - 1);
  Part lane_sum = broadcast_word(0);
  std::size_t count = 0;
  for (std::uint32_t index = 0; index < word_count; index += kPartLaneCount) {
    const Part addresses = keep_first_words(load_part(headers + index), index, word_count);
    const Part ranks = hn::And(hn::ShiftRight<5>(addresses), broadcast_word(kPanelWordCount - 1));
    const Part lanes = keep_first_words(hn::Shl(broadcast_word(1), ranks), index, word_count);
    const Part sums = hn::And(hn::Sub(add_prefix_sums(lanes, lane_sum), lanes), lane_mask);
    const Part indices = hn::AndNot(lane_mask, hn::ShiftLeft<7>(addresses));
    static_assert(kPanelBitCount << 7 == kHeaderUnit);
    const LaneBits first_lanes = find_nonzero_lanes(hn::ShiftRight<31>(addresses));
    store_part(permute_selected<false>(hn::Or(indices, sums), first_lanes), headers + count);
    count += hwy::PopCount(first_lanes);
  }
  headers[count] = hn::GetLane(lane_sum);
  for (std::uint32_t* header = headers; header < headers + count; header += kPartLaneCount) {
    const Part part = load_part(header);
    store_part(hn::Or(hn::AndNot(lane_mask, part),
                      hn::And(hn::Sub(load_part(header + 1), part), lane_mask)),
               header);
  }
  return count;
}

PanelRecord read_gap_arrays(std::string_view bytes, std::size_t position_count, PanelRange range,
                            RecordBuffer& buffer) {
  // A corrupt count must not allocate much.
  const std::size_t array_size = std::min(position_count, bytes.size()) + (2 * kPanelWordCount);
  const PanelOutput output{buffer.headers.reserve_words(array_size),
                           buffer.words.reserve_words(array_size + (bytes.size() / 4))};
  const std::size_t word_count = read_words(
      copy_gap_arrays(bytes, position_count, output.word + array_size), position_count, output);
  const RecordWords headers(output.header, collect_headers(output.header, word_count));
  std::uint32_t max_offset = 0;
  for (const std::uint32_t header : headers)
    max_offset = std::max(max_offset, (header / kHeaderUnit) - range.first);
  if (max_offset >= range.end - range.first) {
    throw CorruptDataError(
        fmt::format("panel_index={} is outside its matrix", range.first + max_offset));
  }
  return {headers, {output.word, word_count}};
}

}  // namespace
}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(count_word_bits);
HWY_EXPORT(write_gap_arrays);
HWY_EXPORT(read_gap_arrays);

std::size_t count_record_positions(const PanelRecord& record) {
  return HWY_DYNAMIC_DISPATCH(count_word_bits)(record.words);
}

std::uint8_t* write_gaps(const PanelRecord& record, std::size_t position_count,
                         std::uint32_t* output) {
  return HWY_DYNAMIC_DISPATCH(write_gap_arrays)(record, position_count, output);
}

PanelRecord read_gaps(std::string_view gaps, std::size_t position_count, PanelRange range,
                      RecordBuffer& buffer) {
  return HWY_DYNAMIC_DISPATCH(read_gap_arrays)(gaps, position_count, range, buffer);
}

}  // namespace neroli
#endif
