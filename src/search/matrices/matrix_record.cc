#include "search/matrices/matrix_record.h"
#include <fmt/core.h>
#include <algorithm>
#include "base/errors.h"

namespace neroli {

RecordWords get_record_words(std::string_view payload) {
  return {reinterpret_cast<const std::uint32_t*>(payload.data()),
          payload.size() / sizeof(std::uint32_t)};
}

std::string_view get_record_payload(RecordWords words) {
  return {reinterpret_cast<const char*>(words.data()), words.size_bytes()};
}

PanelRecord::PanelRecord(std::string_view payload, std::uint32_t panel_count) {
  const RecordWords all_words = get_record_words(payload);
  if (all_words.size() > kPanelRecordOverhead && all_words.back() < all_words.size()) {
    headers = all_words.last(all_words.back() + 1).first(all_words.back());
    words = all_words.data();
  }
  if (headers.empty() || headers.back() / kPanelBitCount >= panel_count) {
    throw CorruptDataError(fmt::format("a record of {} bytes does not fit a matrix of {} panels",
                                       payload.size(), panel_count));
  }
}

std::string_view finish_panel_record(std::span<std::uint32_t> buffer, std::size_t word_count,
                                     RecordWords headers) {
  const std::size_t trailer_size = std::max<std::size_t>(headers.size() + 1, kPanelRecordOverhead);
  const auto trailer = buffer.subspan(word_count, trailer_size);
  std::ranges::fill(trailer.first<kPanelRecordOverhead>(), 0);
  std::ranges::copy(headers, trailer.last(headers.size() + 1).begin());
  trailer.back() = headers.size();
  return get_record_payload(buffer.first(word_count + trailer_size));
}

std::string_view encode_panel_record(RecordWords addresses, std::vector<std::uint32_t>& buffer) {
  std::vector<std::uint32_t> headers;
  buffer.clear();
  for (const std::uint32_t address : addresses) {
    if (headers.empty() || (headers.back() ^ address) >= kPanelBitCount)
      headers.push_back(address & -kPanelBitCount);
    const std::uint32_t lane_bit = 1U << (address % kPanelBitCount / 32);
    if ((headers.back() & lane_bit) == 0) buffer.push_back(0);
    headers.back() |= lane_bit;
    buffer.back() |= 1U << (address % 32);
  }
  const std::size_t word_count = buffer.size();
  buffer.resize(word_count + headers.size() + kPanelRecordOverhead);
  return finish_panel_record(buffer, word_count, headers);
}

}  // namespace neroli
