#include "search/matrices/matrix_record.h"

#include <utility>

namespace neroli {

PanelRecord collect_addresses(RecordWords addresses, RecordBuffer& buffer) {
  const PanelOutput first{buffer.headers.reserve_words(addresses.size()),
                          buffer.words.reserve_words(addresses.size())};
  PanelOutput end = first;
  for (const std::uint32_t address : addresses) {
    const std::uint32_t panel = address / kPanelBitCount;
    if (end.header == first.header || end.header[-1] / kHeaderUnit != panel)
      *end.header++ = panel * kHeaderUnit;
    const std::uint32_t lane_bit = 1U << (address % kPanelBitCount / 32);
    if ((end.header[-1] & lane_bit) == 0) *end.word++ = 0;
    end.header[-1] |= lane_bit;
    end.word[-1] |= 1U << (address % 32);
  }
  return end.get_record(first);
}

void keep_smallest_position(const MatrixPlan& plan, MatrixIndex matrix, const PanelRecord& record,
                            std::optional<Position>& smallest) {
  record.visit_words([&](std::uint32_t first_address, std::uint32_t word) {
    for (; word != 0; word &= word - 1) {
      Position position = plan.decode_position({matrix, first_address + std::countr_zero(word)});
      if (!smallest || position < *smallest) smallest = std::move(position);
    }
  });
}

}  // namespace neroli
