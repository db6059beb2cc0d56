#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>
#include "search/matrices/block_tables.h"

namespace neroli {

// The payloads of a matrix's records, as specified in docs/bit-matrices.md. Both kinds are arrays
// of little-endian 32-bit words. A candidate or goal record lists addresses, in any order.
using RecordWords = std::span<const std::uint32_t>;

RecordWords get_record_words(std::string_view payload);
std::string_view get_record_payload(RecordWords words);

// A record of the positions of one depth: the nonzero words of the nonzero panels.
struct PanelRecord {
  // Throws CorruptDataError unless every panel's index is below `panel_count`.
  PanelRecord(std::string_view payload, std::uint32_t panel_count);

  // Calls visit(address of the word's first bit, word) for each nonzero word, in ascending order.
  void visit_words(const auto& visit) const {
    const std::uint32_t* word = words;
    for (const std::uint32_t header : headers) {
      for (std::uint32_t lanes = header & 0xFF; lanes != 0; lanes &= lanes - 1) {
        visit((header & ~0xFFU) + (32 * std::countr_zero(lanes)), *word++);
      }
    }
  }

  RecordWords headers;  // Ascending: a panel's first address, plus a bit per nonzero word.
  const std::uint32_t* words = nullptr;  // A whole panel can be read at any of them.
};

// The words that finish_panel_record adds, at most, besides the headers.
inline constexpr std::uint32_t kPanelRecordOverhead = kPanelWordCount;

// Completes a record whose first `word_count` words are in `buffer`.
std::string_view finish_panel_record(std::span<std::uint32_t> buffer, std::size_t word_count,
                                     RecordWords headers);

// Returns the record of the ascending `addresses`, which is valid until `buffer` changes.
std::string_view encode_panel_record(RecordWords addresses, std::vector<std::uint32_t>& buffer);

}  // namespace neroli
