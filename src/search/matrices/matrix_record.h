#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "search/matrices/block_tables.h"
#include "search/runs/record_run.h"

namespace neroli {

using RecordWords = std::span<const std::uint32_t>;

// A panel's header is its index in its matrix times this, plus a bit per nonzero word.
inline constexpr std::uint32_t kHeaderUnit = 1U << kPanelWordCount;

// A set of positions of one matrix, as specified in docs/bit-matrices.md: the nonzero words of its
// nonzero panels. Those of a complete depth are ascending. Candidates can repeat, in any order.
struct PanelRecord {
  // Throws CorruptDataError.
  explicit PanelRecord(std::string_view payload);

  // Includes the padding of a record of few panels.
  [[nodiscard]] std::size_t count_words() const { return headers.data() - words; }

  // Calls visit(address of the word's first bit, word) for each nonzero word.
  void visit_words(const auto& visit) const {
    const std::uint32_t* word = words;
    for (const std::uint32_t header : headers) {
      for (std::uint32_t lanes = header % kHeaderUnit; lanes != 0; lanes &= lanes - 1) {
        visit((header / kHeaderUnit * kPanelBitCount) + (32 * std::countr_zero(lanes)), *word++);
      }
    }
  }

  MatrixIndex index_in_band = 0;
  RecordWords headers;
  const std::uint32_t* words = nullptr;  // A whole panel can be read at any of them.
};

// The words that finish_panel_record adds, at most, besides the headers.
inline constexpr std::uint32_t kPanelRecordOverhead = kPanelWordCount;

// Where the next panel of a PanelRecord is written.
struct PanelOutput {
  std::uint32_t* header = nullptr;
  std::uint32_t* word = nullptr;
};

// Completes the record of the panels from `first` to `end`, in the array of their words.
std::string_view finish_panel_record(MatrixIndex matrix, PanelOutput first, PanelOutput end);

// Returns the record of the ascending `addresses`, which is valid until `buffer` changes.
std::string_view encode_panel_record(MatrixIndex matrix, RecordWords addresses,
                                     std::vector<std::uint32_t>& buffer);

// Replaces `smallest` with any smaller position of `record`.
void keep_smallest_position(const MatrixPlan& plan, const RecordView& record,
                            std::optional<Position>& smallest);

}  // namespace neroli
