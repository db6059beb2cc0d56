#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "search/matrices/band_tables.h"
#include "search/matrices/word_array.h"

namespace neroli {

using RecordWords = std::span<const std::uint32_t>;

// A panel's header is its index in its matrix times this, plus a bit per nonzero word.
inline constexpr std::uint32_t kHeaderUnit = 1U << kPanelWordCount;

// A set of positions of one matrix, as the nonzero words of its nonzero panels. Those of a complete
// depth are ascending, and of the stored side. Candidates can be of either side, and repeat in any
// order.
struct PanelRecord {
  // Calls visit(address of the word's first bit, word) for each word.
  void visit_words(const auto& visit) const {
    const std::uint32_t* word = words.data();
    for (const std::uint32_t header : headers) {
      for (std::uint32_t lanes = header % kHeaderUnit; lanes != 0; lanes &= lanes - 1) {
        visit((header / kHeaderUnit * kPanelBitCount) + (32 * std::countr_zero(lanes)), *word++);
      }
    }
  }

  RecordWords headers;
  RecordWords words;  // Both are in a WordArray, so a whole panel can be read at any element.
};

// Where the next panel of a PanelRecord is written.
struct PanelOutput {
  // Returns the panels from `first` up to this output.
  [[nodiscard]] PanelRecord get_record(PanelOutput first) const {
    return {{first.header, header}, {first.word, word}};
  }

  std::uint32_t* header = nullptr;
  std::uint32_t* word = nullptr;
};

// The memory of one PanelRecord.
struct RecordBuffer {
  PanelOutput reserve_panels(std::size_t panel_count) {
    return {headers.reserve_words(panel_count), words.reserve_words(panel_count * kPanelWordCount)};
  }
  [[nodiscard]] std::size_t get_byte_count() const {
    return headers.get_byte_count() + words.get_byte_count();
  }

  WordArray headers;
  WordArray words;
};

// Returns the record of the ascending `addresses`, which is in `buffer`.
PanelRecord collect_addresses(RecordWords addresses, RecordBuffer& buffer);

// Replaces `smallest` with any smaller position of `record`. Throws CorruptDataError.
void keep_smallest_position(const MatrixPlan& plan, MatrixIndex matrix, const PanelRecord& record,
                            std::optional<Position>& smallest);

}  // namespace neroli
