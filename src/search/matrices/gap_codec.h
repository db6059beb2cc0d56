#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "search/matrices/matrix_record.h"

// The gap form of a record's payload, after its tag: about a byte per position, which compresses
// better than arrays of sparse words. docs/bit-matrices.md specifies it.
namespace neroli {

std::size_t count_record_positions(const PanelRecord& record);

// Returns the words of `byte_count` bytes that a vector store can exceed.
inline std::size_t count_padded_words(std::size_t byte_count) {
  return (byte_count / 4) + kPanelWordCount;
}

// Returns the most words that write_gaps overwrites. Only the first gap of a word can be medium,
// and that of a panel long.
inline std::size_t bound_gap_words(const PanelRecord& record, std::size_t position_count) {
  return count_padded_words(position_count) + count_padded_words(record.words.size()) +
         record.headers.size() + kPanelWordCount;
}

// Returns the end of the output. Precondition: `position_count` is that of `record`, which has no
// empty panel.
std::uint8_t* write_gaps(const PanelRecord& record, std::size_t position_count,
                         std::uint32_t* output);

// Returns the same positions in `buffer`. Is memory-safe for any `gaps`. Throws CorruptDataError,
// also if a panel's index is outside `range`. Precondition: `position_count` is positive.
PanelRecord read_gaps(std::string_view gaps, std::size_t position_count, PanelRange range,
                      RecordBuffer& buffer);

}  // namespace neroli
