#include "search/matrices/matrix_record.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"

namespace neroli {

PanelRecord::PanelRecord(std::string_view payload) {
  const RecordWords all_words(reinterpret_cast<const std::uint32_t*>(payload.data()),
                              payload.size() / sizeof(std::uint32_t));
  const std::size_t panel_count =
      all_words.size() > kPanelRecordOverhead ? all_words.back() / kMatricesPerBand : 0;
  if (panel_count == 0 || panel_count >= all_words.size()) {
    throw CorruptDataError(
        fmt::format("a record of {} bytes has panel_count={}", payload.size(), panel_count));
  }
  index_in_band = all_words.back() % kMatricesPerBand;
  headers = all_words.last(panel_count + 1).first(panel_count);
  words = all_words.data();
}

std::string_view finish_panel_record(MatrixIndex matrix, PanelOutput first, PanelOutput end) {
  const std::size_t panel_count = end.header - first.header;
  const std::span trailer(end.word, std::max<std::size_t>(panel_count + 1, kPanelRecordOverhead));
  std::ranges::fill(trailer.first<kPanelRecordOverhead>(), 0);
  std::copy(first.header, end.header, trailer.last(panel_count + 1).begin());
  trailer.back() = (panel_count * kMatricesPerBand) + (matrix % kMatricesPerBand);
  return {reinterpret_cast<const char*>(first.word),
          (end.word - first.word + trailer.size()) * sizeof(std::uint32_t)};
}

std::string_view encode_panel_record(MatrixIndex matrix, RecordWords addresses,
                                     std::vector<std::uint32_t>& buffer) {
  std::vector<std::uint32_t> headers;
  buffer.clear();
  for (const std::uint32_t address : addresses) {
    const std::uint32_t panel = address / kPanelBitCount;
    if (headers.empty() || headers.back() / kHeaderUnit != panel)
      headers.push_back(panel * kHeaderUnit);
    const std::uint32_t lane_bit = 1U << (address % kPanelBitCount / 32);
    if ((headers.back() & lane_bit) == 0) buffer.push_back(0);
    headers.back() |= lane_bit;
    buffer.back() |= 1U << (address % 32);
  }
  const std::size_t word_count = buffer.size();
  buffer.resize(word_count + headers.size() + kPanelRecordOverhead);
  return finish_panel_record(matrix, {headers.data(), buffer.data()},
                             {headers.data() + headers.size(), &buffer[word_count]});
}

void keep_smallest_position(const MatrixPlan& plan, const RecordView& record,
                            std::optional<Position>& smallest) {
  const PanelRecord panels(record.payload);
  const MatrixIndex matrix = (record.prefix * kMatricesPerBand) + panels.index_in_band;
  panels.visit_words([&](std::uint32_t first_address, std::uint32_t word) {
    for (; word != 0; word &= word - 1) {
      Position position = plan.decode_position({matrix, first_address + std::countr_zero(word)});
      if (!smallest || position < *smallest) smallest = std::move(position);
    }
  });
}

}  // namespace neroli
