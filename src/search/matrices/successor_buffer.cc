#include "search/matrices/successor_buffer.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bits.h"

namespace neroli {

namespace {

// Copies whole cache lines, which saves most batches a branch. Advances `size`.
void append_words(RecordWords source, WordArray& array, std::size_t& size) {
  std::uint32_t* const destination = array.reserve_words(size + source.size()) + size;
  constexpr std::size_t kStepWordCount = 32;
  std::size_t offset = 0;
  do {
    std::memcpy(destination + offset, source.data() + offset,
                kStepWordCount * sizeof(std::uint32_t));
    offset += kStepWordCount;
  } while (offset < source.size());
  size += source.size();
}

}  // namespace

std::string_view SuccessorBuffer::join_batches(MatrixIndex matrix) {
  std::size_t header_count = 0;
  std::size_t word_count = 0;
  for (std::uint32_t index = std::exchange(last_batches_[matrix], 0); index != 0;
       index = batches_[index].earlier_batch) {
    const Batch& before = batches_[index - 1];
    const Batch& next = batches_[std::max(batches_[index].earlier_batch, 1U) - 1];
    __builtin_prefetch(headers_.get_words() + next.header_end);
    for (std::size_t line = 0; line < 4; ++line)
      __builtin_prefetch(words_.get_words() + next.word_end + (line * kPanelWordCount));
    append_words({headers_.get_words() + before.header_end,
                  headers_.get_words() + batches_[index].header_end},
                 joined_.headers, header_count);
    append_words(
        {words_.get_words() + before.word_end, words_.get_words() + batches_[index].word_end},
        joined_.words, word_count);
  }
  return codec_.pack_record(matrix, {{joined_.headers.get_words(), header_count},
                                     {joined_.words.get_words(), word_count}});
}

std::size_t SuccessorBuffer::write_records(RecordWriter& writer) {
  std::size_t byte_count = 0;
  visit_bits(used_flags_, [&](MatrixIndex matrix) {
    const std::string_view payload = join_batches(matrix);
    writer.append_record(matrix / kMatricesPerBand, payload);
    byte_count += payload.size();
  });
  std::ranges::fill(used_flags_, 0);
  batches_.resize(1);
  writer.finish_runs();
  return byte_count;
}

}  // namespace neroli
